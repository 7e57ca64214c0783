# A fenced ceph-fuse mount confirmed a size that it had discarded

- **Found by:** an independent tester (a model) who repeated earlier cases and suites.
- **Symptom:** `cephfs-fenced` failed with `stale_size`: a node acknowledged an extension and its close just after its
  fence, and another node read the old size.
- **Cause:** ceph-fuse keeps a larger size in its own cache. When it learns of the fence it discards that, and `fsync`,
  of a file or a directory, then has nothing to do and succeeds in 0.1 ms. Shown without Godwit.
- **Fix:** On ceph-fuse each sync is followed by the read of an absent extended attribute. A client that has its
  capabilities answers that itself, and one that has lost them fails it.
- **Failed attempts:** `fstat` fails too, but with `ENOENT`, which callers take for a removed directory.
- **Cost:** One FUSE request per sync.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_fenced_mount_does_not_confirm_a_discarded_size`.

The test once hung, because a fenced ceph-fuse blocked the close instead of failing it. It now ends that client after 10 s, and demands the same status.
