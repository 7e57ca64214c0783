# A crash ended a durable handle with over 256 locks

**Found by** a review (a model) of the manual.

**Symptom.** The reconnection fails, and the locks are gone.

**Cause.** Each change sent all locks to the backup, so a handle with more had none.

**Fix.** Beyond 256 locks, a request sends only itself, and the backup's node appends that to the encoded backup. A whole copy follows after as many changes as the handle has locks, which bounds the
size and takes constant time on average. The handle keeps its answered locks in a sorted set between requests, and discards that if its size differs from the session's count. It needs cluster version 5.

**Cost.** Such a handle's lock now takes the round trip to its backups that smaller ones pay. A persistent handle with 4,096 locks sends one lock instead of all.

**Regression**, found by an independent tester (a model). A restoration compared each of its locks with each enforced one. With 65,000 and 16,000, the master's record loop stopped for 2.7 s, its node was suspected,
and the handle was lost. The comparison now uses a `RangeSet`.

**Limit.** A guard compares each lock with the record before each operation, so a handle with over 65,536 locks still has no backup.

**Tests.** `RestorationTest.HandleWithManyLocksIsRestoredWithExactlyThose`, `test_handle_with_300_locks_survives_a_crash`, `test_handle_with_many_locks_is_restored_beside_enforced_locks`.
