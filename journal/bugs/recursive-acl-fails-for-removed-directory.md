# `acl set --recursive` reported a failure for a directory that had been deleted

**Found by** an independent tester (a model) of permissions, beside a job with temporary directories.

**Cause.** The first two passes reported a listing's "not found".

**Fix.** For a subdirectory that causes another pass instead, which finds it if it was renamed.

**Test.** `test_directory_that_vanishes_before_its_listing_is_no_failure`.
