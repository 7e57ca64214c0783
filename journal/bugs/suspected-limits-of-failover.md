# Suspected limits of P2 and P3

**Found by** a review (a model) of the manual and of this journal. A verdict that names no run or test comes from reading the code.

| Suspicion | Verdict |
|---|---|
| Each recovery master that fails in turn postpones a release by 3 s | Refuted. `MasterFailureTest.SuccessiveMasterFailuresPostponeNoDeathBeyond15Seconds` fails eight of nine nodes, 1 to 4 s apart, each the next to evict. Commits wait meanwhile, which P4 allows |
| A request whose interim answer is lost in a takeover goes behind later ones | Shown on four nodes, by dropping the packets from the master to the requester and then killing the master. [A limit](../limits-of-failover.md#request-order-counts-from-the-interim-answer). The origins' clocks could put it before a waiter that had its interim answer before the request was sent, but that excludes a fix only for requests within the clocks' error. For the others, the new master would need a position between two existing ones, which versions do not offer. Not tried |
| A delegate grants ahead of a request that its silent master has not queued | Shown with a paused master: 2,071 grants in 0.21 s, and then the request was granted. [A limit](../limits-of-failover.md). A migrated record does the same, so removing delegations would not fix it. A requester without an answer would have to ask every node to stop granting. Not tried. The takeover ends the delegation |
| An absent node's unanswered request is overtaken | No fix is possible. The others cannot know of it, and P3 forbids waiting for that node. It obtains nothing until it is active, which P1 needs |
| Two nodes that fail together, or one of two, block their buckets; a directory's rename waits for a lease's end | P4 allows these waits, and P1 needs them: nobody else knows those nodes' grants or paths. [Releases and moves](stop-beside-two-silent-nodes.md) wait only for the leases' end. With paused processes they took at most 4.0 s for two of five nodes and 3.3 s for one of two. Beside a failing agent, the rename took 3.3 s and the clearing of delete-pending 2.8 s |
| Two sides of a partition fence each other | Not reproduced. With real processes, a blocked log, blocked counters and a 3 s agent, both sides started it, 2 s apart, and the second agent ended with its daemon, for two and three nodes. Agents whose durations differ by more could still fence both; a longer wait would break P3 when the majority has really failed |
| A moved session is lost if its destination dies before the client arrives | Reproduced with a paused client. That is its node's death. The source cannot take it back, because the masters have erased the adopted entries |
| A paused client whose probe port is blocked loses its locks 10 minutes after a move | Reproduced with real processes, a stop of its node and a rule that drops the probe: another client got the lock after 662 s; without the rule it was still held after 781 s. No fix is possible. No packet distinguishes it from a vanished client, whose locks must end |
| A cycle of waiters through a third session is not detected | Shown on three nodes: all three waited for 16 s, until a cancel. No promise is broken: each waits for a live client's lock or an earlier waiter, and its timeout applies. Overtaking a waiter would break P3 |
| A silent node blocks a whole file that has over 1,024 ranges, or over 64 of one of its handles | Not shown. With 100 and 1,100 shared locks, idle for 12 or 23 s, none of 36 locks of another range waited for one paused node. A second failure was not tried |
| An SMB session that cannot end keeps a stopping node from handing the other durable handles over | True by the code, but no loss was shown. With a write blocked throughout the stop, 24 handles of another session, and in two other runs one that shares nothing, reconnected after the exit. An earlier handover was tried and dropped, because its test passed without it |
| Some failovers take 7 to 8 s | Within P3. With real processes, a node that lost only its FUSE mount had its lock released after 6.3 s |
| A silent CephFS client that is no member blocks the cluster directory | [Reproduced, and open](silent-cephfs-reader.md) |
| A paused virtual machine whose clock stops answers after it resumes | [Reproduced](paused-machine-grants-lock.md) |
