# A lock request during a break left a handle without a backup

**Found by** an independent test of known issues. The handle was lost in a crash while its blocking lock waited.

**Cause.** The answered locks were recorded only if the handle was restorable at the request's start.

**Fix.** They are recorded unless they are too many.

**Test.** `test_handle_that_locks_during_a_break_survives_a_crash`.
