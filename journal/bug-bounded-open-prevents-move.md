# An open that waits for a silent node costs its session in a restart

**Found.** By an independent tester (a model) of membership and fencing. Beside an unfenced node, SIGTERM ends a session
whose open waits for that node, and its other locks are lost. This is open.

**Cause.** A session moves only without requests in progress, and such an open cannot be interrupted.

**Fix.** None.

**Failed attempts.** A master answered a leaving node's open at a bound with the retryable status, and the move
interrupted it between attempts. The session still did not move, for a reason that was not traced, so that was removed.

**Test.** `test_session_moves_although_its_open_waits_for_a_silent_node`, which is expected to fail.
