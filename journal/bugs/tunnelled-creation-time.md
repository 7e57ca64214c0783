# A new file got the creation time of a file in another directory

**Found by** an independent tester (a model) of file semantics, on ext4, where a new directory gets the inode number of a deleted one.

**Cause.** The key of `TunnelCache` had only the directory's inode number.

**Fix.** It also has the directory's birth time, or its path on storage without birth times.

**Test.** `test_creation_time_does_not_pass_to_other_directory` in `tests/integration/test_stale_names.py`.
