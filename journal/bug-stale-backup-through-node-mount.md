# A program that reads through a node's ceph-fuse mount gets stale data (open)

- **Found by:** a developer, and then reproduced from the manual's caveat.
- **Symptom:** A program reads a file through the node's own mount, a client that shares writing overwrites it, and the
  program reads the old data again. Clients are not affected.
- **Cause:** A direct write neither updates nor invalidates ceph-fuse's own cache.
- **Fix:** None. Such a program needs its own mount.
- **Failed attempts:** The mount option `client_oc=false` removes the stale data, as tried on Ceph 16.2, but a node
  cannot set it on a mount that it is given, and it ends all caching of saves. Descriptors that write through that cache
  also read from it, which a fenced client still serves; see [close-to-open-storage.md](close-to-open-storage.md). After a direct
  write, `posix_fadvise`, `fsync`, `ftruncate` and `futimens` all leave the stale data. A buffered write with `O_DSYNC` updates
  the cache, but on a fenced mount it blocks until the unmount, whereas a direct write fails at once. A second attempt found no effect of `setxattr`, `chmod`,
  locks, a link, a rename, `syncfs`, a hole beyond the data, or an extension and its reversal either.
- **Test:** `tests/storage/test_data_coherence.py`: `test_a_program_that_reads_through_a_nodes_mount_sees_its_writes`.
