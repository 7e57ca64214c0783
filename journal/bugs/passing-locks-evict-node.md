# Locks that passed many waiters evicted their node

**Found.** By an independent tester (a model) of the lock state. A holder pipelined 2,000 locks past 50,000 waiters, and
the record loop was stuck for 7 s.

**Cause.** Each request visits every waiter that it passes, and nothing charged those steps to a portion of work.

**Fix.** The range table counts them. Above about 1 ms, the location master suspends further acquires of that record
until later iterations of the loop have charged them. A migrated record has at most 4,096 entries, and is not throttled.

**Cost.** Such requests still take time linear in the waiters.

**Test.** `test_locks_that_pass_many_waiters_do_not_block_their_node`.
