# A stream was overwritten outside its share

**Found by** an independent tester (a model) of the fixes of renames and deletions.

**Symptom.** After a directory was moved out of the share directly, a client could still overwrite, create and delete the streams of its files.

**Cause.** Only an open that can modify verifies its directory's path, and a stream's handle opens its file without such access.

**Fix.** The open of the file is told that its stream can be changed.

**Test.** `test_change_does_not_follow_directory_out_of_share` in `tests/integration/smb/test_stream_deletions.py`.
