# A rename whose unlink keeps failing blocks its directory's listing (open)

**Found by** an independent tester (a model) of the fixes of names, with an injected `EBUSY`.

**Cause.** A rename by link and unlink is undone only after a denial, because others may have seen its new name. Otherwise its intent blocks
both names.

**Fix.** None was tried. The tester suggests undoing it after every definite error, now that opens wait for its name lock.

**Test.** `test_unlink_that_keeps_failing_leaves_the_directory_listable`, an expected failure.
