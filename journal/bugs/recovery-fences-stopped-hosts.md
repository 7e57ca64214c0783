# The recovery from a rollback powered off cleanly stopped hosts

**Found by** an independent tester (a model) of the operator's tools, who followed the manual's procedure under `command` fencing. Two of three
hosts were powered off and the third waited for a `.dead` file. A cluster of one did not start.

**Cause.** The reverted view had members whose proofs of death were reverted too. With a snapshot of the stopped cluster, a node took over before it had
compared its replica with the log, and then exited as a member without a proof.

**Fix.** `DeathHistory` lists a node's dead incarnations in its state directory, and each start publishes the missing `.dead` files. It adds
an incarnation after its own proof is published, or when its successor is admitted, so it is no new kind of evidence. The last exit alone would
not do, because a snapshot can be several restarts old. It publishes nothing if the last admitted incarnation has crashed: the reverted log may lack
that one, and then only the fence of its predecessor stops its writes.

A node that refuses to serve now exits cleanly, and under `command` it evicts nobody without a proof until it has verified its replica.

Declaring the reverted members dead in `--recover-from-rollback` was rejected, because that command cannot tell whether their hosts still write.

**Cost.** Two small local files. A takeover under `command` waits for a replica that loads for over 4 s. A blocked local disk delays a stop by 1.5 s, after the proof.

**Tests.** `test_recovery_fences_no_stopped_host` and `test_recovery_fences_a_crashed_host` in `tests/integration/test_lost_log.py`;
`FencingTest.NodeThatHasNotVerifiedItsReplicaPowersOffNoHost`.
