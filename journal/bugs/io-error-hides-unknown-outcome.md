# A storage error did not say that its outcome is unknown

**Found by** an independent tester (a model) of the clients: `mkdir` failed with a bare `UNEXPECTED_IO_ERROR`, and the directory existed.

**Cause.** Only the manual said that this status states no outcome.

**Fix.** The command line's and Python's messages say so. The exit code stays 1, on which scripts can depend.

**Cost.** None measured.

**Test.** `test_storage_error_says_that_the_outcome_is_unknown`. It fails if either message is reverted.
