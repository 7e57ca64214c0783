# A session whose rename waited for a lease break was lost in a planned stop

**Found by** an independent tester (a model) of the fixes to the clients. So was one with a deletion or a
replacement: the break's 35 s outlast the stop's 30 s.

**Cause.** A move interrupted only the waits of opens. Those of requests by path belonged to no session.

**Fix.** All waits belong to their session, and a move cancels them. The client repeats a request that has had
no effect. A deletion, which is recorded before its wait, succeeds; the name disappears with the other client's
handle.

**Tests.** `test_stop_moves_session_with_waiting_name_change` in `tests/integration/test_waiting_opens.py`.
