# A stream's deletion is undone if its file is renamed and its node dies (open)

**Found by** an independent tester (a model) of streams.

**Symptom.** A stream is delete-pending, another client renames its file, and the deleter's node dies before the close. The stream remains.

**Cause.** The stream's record has the file's path from the time of the deletion. The file's own record knows the new name only while it has a handle.

**Not fixed.** No fix was built. Letting such a stream deny delete access would also refuse the file's deletion. A rename could instead fail while a
stream is open, as on Windows, for one more storage call in every rename.

**Test.** `test_deleted_stream_of_a_renamed_file_disappears_with_its_node` in tests/integration/smb/test_stream_conflicts.py, expected to fail.
