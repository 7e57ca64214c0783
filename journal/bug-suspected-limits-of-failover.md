# Suspected limits of P2 and P3

**Found by** a review (a model) of the manual and of this journal. Except for the first, these verdicts come from reading the code.

| Suspicion | Verdict |
|---|---|
| Each recovery master that fails in turn postpones a release by 3 s | Refuted. `MasterFailureTest.SuccessiveMasterFailuresPostponeNoDeathBeyond15Seconds` fails eight of nine nodes, 1 to 4 s apart, each the next to evict. Commits wait meanwhile, which P4 allows |
| A request whose interim answer is lost in a takeover goes behind later ones | No fix is possible. Only the silent master knew the order. The origins' clocks could put it before a waiter that had its interim answer before the request was sent |
| A delegate grants ahead of a request that its silent master has not queued | No fix is possible. No message from that request's node has reached the delegate, so the two are concurrent. The takeover ends the delegation |
| An absent node's unanswered request is overtaken | No fix is possible. The others cannot know of it, and P3 forbids waiting for that node. It obtains nothing until it is active, which P1 needs |
| Two nodes that fail together, or one of two, block their buckets; a directory's rename waits for a lease's end | P1 needs these waits: nobody else knows those nodes' grants or paths. They end within the 15 s |
| Two sides of a partition fence each other | Not reproduced. With real processes, a blocked log, blocked counters and a 3 s agent, both sides started it, 2 s apart, and the second agent ended with its daemon, for two and three nodes. Agents whose durations differ by more could still fence both; a longer wait would break P3 when the majority has really failed |
| A moved session is lost if its destination dies before the client arrives | That is its node's death. The source cannot take it back, because the masters have erased the adopted entries |
| A paused client whose probe port is blocked loses its locks 10 minutes after a move | No message distinguishes it from a vanished client, whose locks must end |
| A cycle of waiters through a third session is not detected | Breaking it would refuse or overtake a waiter. A timeout ends it |
| Some failovers take 7 to 8 s | Within P3 |
| A silent CephFS client that is no member blocks the cluster directory | Not changed. P1 forbids a release without a log entry, and the storage accepts none |
| A paused virtual machine whose clock stops answers after it resumes | Reproduced, and open: `test_resumed_node_without_peers_and_storage_grants_nothing`. Until a message or a storage call returns, the node sees exactly what it would without the pause. Only a storage round trip before every answer would close that interval, which ends all local grants. A fence that powers the machine off prevents it |
