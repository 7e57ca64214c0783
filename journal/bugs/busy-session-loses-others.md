# One waiting open made a node's stop lose other sessions

**Found by** an independent tester (a model) of the clients and commands. The node exited after 30 s, and 30
of 40 idle sessions lost their locks.

**Cause.** Each round of moves was filled from the start of the session table, so a large session that could
not move filled all of them.

**Fix.** A round takes the sessions with the fewest failures. From its second round, a session's open that
waits for a lease break gets a retryable error, so that session moves too.

**Cost.** A client without retries sees that error.

**Tests.** `test_stop_moves_all_sessions` in `tests/integration/test_waiting_opens.py`.
