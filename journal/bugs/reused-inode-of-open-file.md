# A new file inherited the locks of a directly removed one

**Found by** an independent tester (a model) of file semantics. A file was removed directly while a handle without a descriptor had it open, and ext4 gave
its inode number to the next new file. That create failed after 30 s, or the file was bound by the old handle's share mode and locks.

**Cause.** A record's key has no birth time.

**Fix.** A creator that finds another handle in its new file's record creates the file again, and keeps the first one open meanwhile, so it gets
another number. A new directory can already have handles without access, so it is created again only if a probe finds one with data or delete
access, and only while it is empty. A birth time in the key was rejected: hosts whose kernels report it differently would have two lock tables for one file.

**Tests.** `test_handle_of_removed_file_does_not_refuse_new_file`, `test_handle_of_removed_file_does_not_bind_new_directory` and `test_lock_of_removed_file_does_not_bind_new_file` in `tests/integration/test_stale_names.py`.

The simulator then showed that a watch could list the directory between the removal and the second creation, and miss the file. That creation is now reported too.
