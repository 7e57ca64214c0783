# A drain with one blocked file stopped all writes

- **Found by:** an independent tester (a model) of storage and durability.
- **Symptom:** With 70 unsynced handles of a file whose syncs blocked, a drain stopped the node's writes to other
  volumes.
- **Cause:** Writers waited while any 64 descriptors were being synced for eviction.
- **Fix:** That limit counts distinct files, per volume, and not the syncs of a drain.
- **Test:** `tests/storage/test_blocked_volumes.py`: `test_drain_with_a_blocked_file_delays_no_other_write`.
- **Second cause:** The tester's script later failed 14 of about 700 concurrent runs, with 32 threads in the blocked `fsync`. That is the limit for one
  file, and the other file shared it: its job key was a hash of the *sum* of the file system ID and the inode number. Inode 101 of volume 1 and
  inode 100 of volume 2 collided, and the test's volumes take their numbers from one file system. With such a pair the script fails every time.
- **Second fix:** The ID is hashed before the inode number is added. It has no cost.
- **Second test:** `ThreadPoolStorageTest.BlockedFileDelaysNoNeighboringInodeOfAnotherVolume`.
