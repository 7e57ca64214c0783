# The clean-up after a failed save deleted the document

**Found by** the fault tests, whose checker was then taught to accept it, and again by an independent tester (a model) who reproduced the manual's limits.

**Cause.** A rename that took effect, but whose directory sync failed, answered with an error. The client then deleted its temporary file through
the handle, which by then had the document's name.

**Fix.** The error stays, since a repeated sync proves nothing. But a handle whose failed rename may have taken effect cannot delete its file, also not on close.

**Test.** `test_cleanup_after_failed_save_keeps_document` in `tests/integration/test_interrupted_renames.py`. The checker's allowance is removed.
