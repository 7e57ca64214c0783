# A time that was set after one beyond 2106 reverted on CephFS

**Found by** an independent tester (a model) of the fixes of names, after the eviction of the writer's node.

**Cause.** The [record of a set time](cephfs-reverts-saved-time.md) had the value from before it was clamped, so the next change took
the difference for a write.

**Fix.** It has the value that the storage reports.

**Test.** `test_saved_time_survives_the_eviction_of_its_writer`.
