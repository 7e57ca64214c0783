# A flush confirmed writes to a replaced file

**Found by** an independent tester (a model) who reproduced the manual's limits. After another client's save by rename, a handle's write, flush and close
succeeded, and the close discarded the data.

**Cause.** The handle keeps the old file under a hidden link, and nothing told its client.

**Fix.** If that link is the file's only one, writes, changes of size, flushes and a close with unflushed writes fail with `DELETE_PENDING`. Refusing the
rename instead would fail every save while any program has the file open for writing, which 0.2.0 allowed.

**Test.** `test_replaced_file_accepts_changes_only_if_it_has_a_name` in `tests/integration/test_interrupted_renames.py`.

`SET_ZERO_DATA` lacked the check at first; see `test_replaced_file_refuses_zeroing`.
