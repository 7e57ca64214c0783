# The simulated storage wrote cached data back after a time was set

**Found by** a developer (a model), in a sweep of the simulator: one seed in 12,000 reported `stale_time`.

**How it showed.** On network storage, a write failed and its data stayed in the host's cache. The client set the last-write
time, and a later listing showed the time of the writeback instead.

**Cause.** The simulated storage set times without writing the host's dirty pages back. The Linux NFS client writes them back
before any change of attributes.

**Fix.** In the simulated storage only: `SetTimes` writes dirty pages back first, as `TruncateFile` does. No check has changed.

**Test.** `StorageFaultTest.EarlierCachedWriteKeepsAnExplicitModificationTime`.
