# A drain with one blocked file stopped all writes

- **Found by:** an independent tester (a model) of storage and durability.
- **Symptom:** With 70 unsynced handles of a file whose syncs blocked, a drain stopped the node's writes to other
  volumes.
- **Cause:** Writers waited while any 64 descriptors were being synced for eviction.
- **Fix:** That limit counts distinct files, per volume, and not the syncs of a drain.
- **Test:** `tests/storage/test_blocked_volumes.py`: `test_drain_with_a_blocked_file_delays_no_other_write`.
- **Unexplained:** The tester's script later failed once on a loaded host, without logs, and passed over 200 further runs.
