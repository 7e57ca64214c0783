# Sessions with slow writes were lost in a planned stop

**Found by** an independent tester (a model) of the fixes to the clients. With 80 sessions whose writes took 7.5
to 10 s, 6 or 7 lost their locks at the stop's 30 s.

**Cause.** An earlier fix ended a round 0.5 s after its start once any session was idle. The others continued
and started their next write, so the doubling of the timeout had no effect.

**Fix.** The idle sessions move in batches, and the busy ones stay quiesced until the round's whole timeout.

**Cost.** Requests that take more than about 12 s each can still outlast a stop.

**Tests.** `test_busy_session_stays_quiesced_while_another_moves` in `tests/integration/test_waiting_opens.py`.
