# A move imported a durable handle twice, and a lease break then crashed the node

**Found by** the simulator, in 1 of 12,000 seeds about moves (seed 1000000002573 of that commit).

**Symptom.** A node is importing a disconnected handle. Its client reconnects it at the old node instead, and that connection then moves to the first node. At
the lease's next break, that node ends with a segmentation fault.

**Cause.** The session's import added a second handle with the same ID, which `DurableTable` did not index. The end of the first copy then removed the ID, so
`StartCachingWithdrawal` found no handle for a lease with a backup.

**Fix.** The destination refuses a session while it has a copy of one of its handles, as it already refused a disconnected handle. The source repeats the move.

**Cost.** One lookup per moved durable handle.

**Test.** `FailbackTest.MoveAwaitsTheEndOfAHandlesEarlierCopy`.
