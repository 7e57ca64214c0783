# An exit took a storage call per open file

**Found by** an independent test of a node with 5,000 handles at 5 ms per call. After a signal its host was fenced, and after a kill its locks remained for 27 s.

**Cause.** The exit synced every writable descriptor in sequence. After a kill, the only proof of death was a lock that the kernel releases after a `FLUSH` of each descriptor.

**Fix.** The exit skips clean descriptors and closes its files concurrently, and `ExitMarker` gives an earlier proof. See [the design](../load-and-the-node-lease.md).

**Cost.** An atomic increment per write.

**Test.** `test_many_open_files.py`.
