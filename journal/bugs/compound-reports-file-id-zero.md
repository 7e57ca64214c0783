# A compound without a handle reported the file ID 0

**Found by** an independent tester (a model) of the SMB front end, in the `QFid` context.

**Cause.** The answer that needs no handle did not fill in that field, and its test compared no contexts.

**Fix.** It does.

**Cost.** None measured.

**Test.** `test_file_id_context_equals_that_of_a_handle`.
