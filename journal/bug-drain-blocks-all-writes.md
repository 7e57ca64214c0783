# A drain with one blocked file stopped all writes

- **Found by:** an independent tester (a model) of storage and durability.
- **Symptom:** With 70 unsynced handles of a file whose syncs blocked, a drain stopped the node's writes to other
  volumes.
- **Cause:** Writers waited while any 64 descriptors were being synced for eviction.
- **Fix:** That limit counts distinct files, per volume, and not the syncs of a drain.
- **Test:** `tests/storage/test_blocked_volumes.py`: `test_drain_with_a_blocked_file_delays_no_other_write`.
- **Still open:** The tester's script later failed 14 of about 700 concurrent runs, and then none of 350. In the one failure that was examined,
  32 threads were in the blocked `fsync`, the others and both loops were idle, and one session had been handed over. The cause is unknown.
