# A reader's close let old pages replace a save

**Found by** an independent tester (a model) of the fixes of SMB: a Linux client replaced and closed a read-only handle of a lost lease,
before it could replace its writer.

**Cause.** The close of the lease's last known handle erased the record of its loss.

**Fix.** Only the close of its last writer does.

**Test.** `test_close_of_a_reader_admits_no_cached_write`.
