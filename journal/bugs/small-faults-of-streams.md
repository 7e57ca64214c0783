# Four wrong answers of streams and extended attributes

**Found by** independent testers (models), of streams and of recorded histories. The tests are in tests/integration/smb/test_stream_conflicts.py.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `SET_ZERO_DATA` undid a concurrent truncation of a stream | It read the size outside the attribute lock, and then wrote zeros | One change under the lock | `test_zeroing_does_not_undo_a_truncation_of_a_stream` |
| A refused list of extended attributes was applied in part | Each was its own job | One job, which restores the previous values | `test_attribute_that_the_storage_refuses_changes_nothing` |
| Creating a delete-pending stream gave `OBJECT_NAME_COLLISION` | Only the storage was asked | The record is probed | `test_creation_of_a_deleted_stream_gives_delete_pending` |
| A stream's open met the handle of a disconnected client | Only opens of files awaited abandoned handles | Those of streams do too | `test_open_of_a_stream_waits_for_the_close_of_a_disconnected_handle` |
