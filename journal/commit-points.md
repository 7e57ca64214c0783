# A request's commit point

**Problem.** Each kind of request had its own check that its session still existed: a flag in the lease breaker for opens and renames, a timer for writes, and none for attributes or permissions.
Whether a wait could be withdrawn depended on a null pointer that its caller passed, and on whether a node was evicted.

**Design.** A request is waiting until `BeginEffect()`, which fails if its session is abandoned, and committed from then on. No wait of a committed request is withdrawn. A job that reports `kRetry` has had no effect,
so its request is waiting again. The functions that change a file's data, attributes or names take the `EffectToken` that this call returns.

A move or an abandonment now withdraws a waiting request without any eviction, because a write can [wait for another node's storage](write-order.md). The first version left the simulator's rule that only an unfenced node
justifies a withdrawal, and 9 of 6,000 seeds reported withdrawn requests as lost. A logoff no longer cancels a creation or rename in progress: its client awaits the answer.

## What does not fit yet

| Case | Why | What it would take |
|---|---|---|
| The compiler does not enforce the token | Every job gets the whole `FileSystem`, which the cluster log and recoveries use too | A read-only interface for jobs without a token |
| A creation | It learns its record only from its job, so it waits for a peer after its commit, and withdraws by removing its entry | A handle that exists from that job on |
| A deletion | Its effect is an update of the record, which stays withdrawable until the master executes it. It still checks the lease breaker's flag | The commit at that update's result |
| The last close of a deleted file | It releases its locks, then learns whether it is the last, then takes the name's lock | A closing handle that can move |

For that close, the common case now waits before its first effect: the handle has no lock, and a node is already absent. Keeping a lock during that wait would delay its waiters until the fence.
An update of several fields [moves between its steps](bugs/stop-fails-started-request.md). The other cases still need `AwaitUnlessUrgent`, and fail with `UNEXPECTED_IO_ERROR` in a stop.
