# A node that was killed during a write kept its locks for 28 s

**Found by** the [sweep of faults at a node's limits](../limits-under-faults.md), under `process` fencing on FUSE with 5,000 handles and 5 ms per call, in one of three kills.

**Cause.** [The early proof of death is withdrawn during each write](killed-node-flushes-after-its-proof.md), in case the FUSE server buffers it. A busy node nearly always has a write in progress, so
its peers waited for a `FLUSH` of each descriptor.

**Fix.** A write does not withdraw the proof where the nodes have seen each other's writes without a flush. Writers of shared files already rely on that test.

**Cost.** None.

**Limit.** The delay remains under `process` fencing if the FUSE server buffers writes, or if the node is killed during a write of its intent log or audit log. The kernel closes the descriptors in
ascending order, so a duplicate at a reserved low number would be flushed first. But removing that duplicate costs each write a further `FLUSH`, so that was not built.

**Test.** `test_locks_are_released_while_a_killed_node_closes_its_files[writing]`.
