# Changes of mode used up the reserve of a full volume

**Found by** a review (a model) of the manual, and reproduced with real processes.

**Symptom.** On a full volume, after 16 drains and enables, a killed node's locks were never released.

**Cause.** Every view took one of 32 reserved files, whatever its purpose and the cluster's size.

**Fix.** A second reserve has five files for each member. A state can use it only if it evicts a member, ends its lease, declares it dead or moves
its address. Each of those occurs once per incarnation, so no other change can use it up. The first reserve works as before.

**Failed attempt.** Admissions and changes of mode left four of the 32 files for each member. An independent tester (a model) showed that a
waiting change then hid a stop, that a dead link lost its sessions, and that address moves still used up the rest, so it was undone. Those scripts now
pass, except that the third fails in the runs in which its lock's holder has moved to a surviving node, where the lock must remain.

**Not tried.** Reusing the files of superseded views would remove the limit on other changes too. But readers, and the caches of network storage, rely on immutable entries.

**Cost.** 80 KiB per member. Once the first reserve is empty, other changes still wait for space, including a stop's handover.

**Tests.** `test_changes_of_mode_on_a_full_volume_leave_room_for_a_failover`, which was an expected failure, and `ClusterLogTest.OnlyFailoversUseTheFailoverReserve`.
