# A replica that loaded for over 10 s hid a rollback

**Found by** an independent test of the operator's tools: with 60 MiB of databases and 1 ms per disk call, both nodes served a reverted cluster directory, and a removed user logged on.

**Cause.** After a timeout, the node started with an empty replica, and never compared the late one with the log.

**Fix.** The load has no timeout. After 10 s the node logs what it waits for, and how to start without that disk.

**Cost.** A node whose local disk hangs at its start does not join until an administrator gives it an empty `state_directory`. The other nodes serve meanwhile, [also after a stop of all nodes](unloaded-node-takes-over.md).

**Test.** `IsDetectedByAReplicaThatLoadsSlowly`. It replaces `ANodeWhoseReplicaNeverLoadsStartsFromTheLog`, which asserted the defect.
