# An open that waited for a silent node cost its session in a restart

**Found.** By an independent tester (a model) of membership and fencing. Beside an unfenced node, SIGTERM ended a session
whose open waited for that node, and its other locks were lost.

**Cause.** A session moves only without requests in progress, and such an open could not be interrupted.

**Fix.** From the third attempt of a forced move beside an unfenced node, the source quiesces the sessions and then
[withdraws](request-at-bound-ignores-timeout.md) their suspended opens of files and locks. Those get the retryable
status, and the clients repeat them at the destination. [One mechanism for all requests](waiting-request-costs-session.md) has since
replaced that.

**Failed attempts.** A master answered a leaving node's open at a bound with the retryable status, and the move
interrupted it between attempts. The session still did not move, for a reason that was not traced. Withdrawing reads and writes
too failed in the simulator: a write must not get the retryable status, because its repetition could follow its handle's flush.

**Cost.** Such a lock request has no queue position yet, and loses its order of arrival.

**Test.** `test_session_moves_although_its_open_waits_for_a_silent_node`.
