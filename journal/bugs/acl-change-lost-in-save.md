# A save discarded an acknowledged change of permissions

**Found by** an independent tester (a model) of permissions: 7 to 9 of 100 `acl set` commands were lost beside a loop of saves by rename.

**Cause.** The save reads the target's permissions under its name lock, and the change took only the attribute lock. It could follow that read, or apply to a file
that had already been replaced.

**Fix.** The change takes the name lock too. If its file was replaced, a request by path starts again, and one by handle fails.

**Cost.** One more lock per change of a file's descriptor.

**Test.** `test_acknowledged_change_survives_concurrent_saves` and `test_change_of_a_replaced_file_is_not_acknowledged` in `tests/integration/permissions/test_private_files.py`.
