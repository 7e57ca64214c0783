# A removed directory got a stopping node fenced

**Found by** an independent test of recorded histories.

**Symptom.** On FUSE storage that reuses inode numbers, SIGTERM ended with "cannot sync the open files", and the fence agent
powered the host off.

**Cause.** The node cached a descriptor of a directory that another host had removed. Once its inode number was reused, the
kernel failed `statx` on it, and the last sync took that for a write that could still land.

**Fix.** Only a descriptor that is open for writing can fail that sync by its `statx`.

**Test.** `test_stop_needs_no_fence_after_a_directorys_inode_is_reused` in tests/integration/test_network_storage.py.
