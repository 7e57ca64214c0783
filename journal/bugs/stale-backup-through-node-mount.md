# A program that reads through a node's ceph-fuse mount gets stale data

- **Found by:** a developer, and then reproduced from the manual's caveat.
- **Symptom:** A program reads a file through the node's own mount, a client that shares writing overwrites it, and the
  program reads the old data again. Clients are not affected.
- **Cause:** A direct write neither updates nor invalidates ceph-fuse's own cache.
- **Fix:** The mount that the systemd unit makes before each start gets `client_oc=false`. Both objections below have lapsed: `godwitd --remount` makes that mount, and
  [writers no longer use any cache](failed-write-stays-dirty.md). Readers keep the kernel's.
- **Cost:** None that shows on a loaded machine. Three runs each on two nodes, in seconds, with and then without the cache: writing 64 MiB 0.73-0.92 and 0.70-0.75; its first read on the other node
  0.49-0.67 and 0.54-0.65; later reads 0.31-0.46 and 0.40-0.51; 100 saves 0.95-1.16 and 1.02-1.12. The drop-in file was tested with a stand-in for `systemctl`, not under systemd.
- **Rejected:** A private mount for the daemon. The host's other programs would then need a second client, which no fence covers, and whose silence [blocks the cluster for 60 s](silent-cephfs-reader.md).
  Refusing a mount with that cache would stop every node under another supervisor at the upgrade, although no client is affected.
- **Failed attempts:** The mount option `client_oc=false` removes the stale data, as tried on Ceph 16.2, but a node
  cannot set it on a mount that it is given, and it ends all caching of saves. Descriptors that write through that cache
  also read from it, which a fenced client still serves; see [close-to-open-storage.md](../close-to-open-storage.md). After a direct
  write, `posix_fadvise`, `fsync`, `ftruncate` and `futimens` all leave the stale data. A buffered write with `O_DSYNC` updates
  the cache, but on a fenced mount it blocks until the unmount, whereas a direct write fails at once. A second attempt found no effect of `setxattr`, `chmod`,
  locks, a link, a rename, `syncfs`, a hole beyond the data, or an extension and its reversal either.
- **Test:** `tests/storage/test_data_coherence.py`: `test_a_program_that_reads_through_a_nodes_mount_sees_its_writes`.
