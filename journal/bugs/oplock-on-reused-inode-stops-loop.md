# An oplock on the inode of a removed directory stopped the record loop

**Found by** an independent test with random requests against a daemon with AddressSanitizer.

**Cause.** The directory's lease registration outlived it, and its end read the lease key of the new file's oplock. A `packaged_task` swallowed the exception, so the node looked overloaded for 20 s.

**Fix.** The end skips oplocks, and an exception on the loop's thread aborts at once.

**Test.** `InlineStorageTest.ExceptionInACallbackAborts`, and `test_oplock_on_the_inode_of_a_leased_directory` in `test_overlapping_lifetimes.py`.
