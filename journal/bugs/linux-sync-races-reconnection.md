# A Linux call that races a reconnection gets EBADF

**Found by** an independent test (a model) of Linux's clients, in 11 of 61 resets.

**Symptom.** On Linux, an `fsync` or `flock` during a reconnection can fail with `EBADF`.

**Cause.** The request is sent on the new session with the previous session's file ID. Release 0.4.0 has it too.

**Open.** Not attempted.

**Expected failure.** `test_sync_during_a_reconnection_keeps_its_descriptor`.
