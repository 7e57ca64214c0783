# A killed node's write landed after the next holder's

**Found by** an independent test of the fix for [serial exits](exit-is-serial-in-open-files.md), which had introduced it. No release had it.

**Cause.** A node flushes each write on FUSE in a second call. If it was killed between the two, the FUSE server kept the data until the exit closed that file. `ExitMarker` proved the death before
that, so the close overwrote what the lock's next holder had written. One mount namespace does not imply one cache: a server can buffer per open file, and the proof is published to all nodes.

**Fix.** The marker is withdrawn while any thread is between a write and its flush. The peers of a node that is killed then wait for the lock of its lease file.

**Cost.** Up to two `fcntl` calls per write on FUSE. The locks of a node that is killed during a write there remain until the kernel has closed all its files, as in 0.4.0.

**Test.** `test_killed_nodes_unpublished_write_precedes_the_next_holders`.
