# A Linux program lost its lock to its own repetition

**Found by** an independent test (a model) of the fixes for Linux's client, before any release had the defect.

**Symptom.** After a crash of all nodes, a program with `flock` on a read-only descriptor lost that lock, and got `EBADF`. No other client had opened the file.

**Cause.** The break before the replacement's response makes the client send its cached locks with the lost handle's ID. Since [such a request awaits the
replacement](linux-sync-races-reconnection.md), it succeeds. The client then sends the same locks again, which conflicted, and a refusal of those closes the handle.

**Fix.** A lock that follows a replacement succeeds without a change if the handle has it.

**Cost.** None.

**Tests.** `test_lock_that_a_break_and_a_replacement_both_send_is_held_once`, and `test_locker_keeps_its_writes_and_locks_after_a_caching_reader` in tests/kernel.
