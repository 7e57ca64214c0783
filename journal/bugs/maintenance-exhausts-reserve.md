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

**Cost.** 80 KiB per member. Once the first reserve is empty, other changes still wait for space.

**Tests.** `test_changes_of_mode_on_a_full_volume_leave_room_for_a_failover`, which was an expected failure, and `ClusterLogTest.OnlyStopsAndFailoversUseTheFailoverReserve`.

## A stop then lost its sessions

**Found by** a developer (a model) of the fix above.

**Cause.** A handover needs a view that marks the node as stopping. That had no reserved file, and waited behind any other pending change of mode.

**Fix.** That view, and the move of the node's last address, also occur once per incarnation, so they use the second reserve, which has a sixth file per
member. A stop replaces a pending change, whose requester repeats it. Its view admits no node, or repeated restarts would exhaust that reserve.

**Second fix.** An independent tester (a model) showed that the address still stayed for 30 s if a session kept it through the first round of release requests, so
SMB clients lost their retained locks. The entry that ends a round has no reserved file. On a full volume, the master now repeats its requests to a stopping member within one round.

**Cost.** 16 KiB more per member.

**Test.** `test_stop_keeps_locks_after_the_reserve_is_exhausted`, which was an expected failure.

## A drained node's stop still did

**Found by** a developer (a model), whose expected failure showed it.

**Symptom.** With no enabled node and an empty first reserve, the stop of a drained node that served lost its sessions' locks.

**Cause.** Such a node keeps its mode, and its stop's view marks it as unlinked instead. The second reserve, the priority of a stop and the repeated release requests recognized only the mode `kStopping`.

**Fix.** All three use src/cluster_log/stop_mode.h, which also recognizes a drained member that is unlinked.

**Cost.** A drained member's loss of its link takes the file of its stop, which then needs none. A flapping link takes no more, because its return
has no reserved file, unless a view of a failover records that return.

**Tests.** `test_stop_of_a_drained_node_keeps_locks_without_a_reserve`, which was an expected failure, and `ClusterLogTest.FlappingLinkOfADrainedMemberUsesOneFileOfTheFailoverReserve`.
