# A stop beside two silent nodes loses its sessions (open)

**Found by** an independent tester (a model) of the withdrawal of requests: with a failing agent, the stop took 30 s and all 27 sessions
failed.

**Cause.** Not traced. Probably a move needs buckets that nobody serves until one of the two is fenced.

**Fix.** None was tried.

**Test.** `test_session_moves_while_two_masters_are_silent`, an expected failure.
