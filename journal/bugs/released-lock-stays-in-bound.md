# A released lock stayed in its node's bound

**Found.** By an independent tester (a model) of the lock state. A lock that a node had released 25 s before it paused
delayed others until its death.

**Cause.** A master narrowed only the registrations that it had widened, and any use of the file kept the whole scope.

**Fix.** Each idle check reduces a registration to the claims and to what was used since the previous check. It still
skips a file on which that node has a pending request.

**Test.** `test_lock_that_was_released_10_s_before_the_silence_delays_nothing`.
