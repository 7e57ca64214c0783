# A Linux call that races a reconnection gets EBADF

**Found by** an independent test (a model) of Linux's clients, in 11 of 61 resets.

**Symptom.** On Linux, an `fsync` or `flock` during a reconnection can fail with `EBADF`.

**Cause.** The request is sent on the new session with the previous session's file ID. Release 0.4.0 has it too.

**Fix.** A `FLUSH` or `LOCK` of Linux with an earlier session's file ID waits while its client reconnects handles, and then uses the reconnected or replaced one. Linux 6.12 also
repeats a request whose answer it has lost, without a sequence number. So such a lock succeeds if the handle has it already, and such an unlock if the handle lacks it.

**Cost.** If the handle does not return, the error comes up to 5 s after the last reconnection, and within 30 s.

**Limit.** The client itself fails a lock with `EAGAIN`, `ECONNABORTED` or `EINVAL` at a disconnection, as in 5 calls during 100 resets.

**Tests.** `test_flush_awaits_the_reconnection_of_its_handle`, `test_repeated_lock_and_unlock_take_effect_once`, and
`test_sync_during_a_reconnection_keeps_its_descriptor` in tests/kernel.
