# A renamed durable handle was lost in a crash

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** A handle that had renamed its file got `INVALID_PARAMETER` when it reconnected after its node's crash.

**Cause.** A change could withdraw a backup, but never stored it again, so it kept the old path. The end of a create's replay was not
stored either.

**Fix.** A change updates the outdated backups of all handles of its lease before it is answered. The first use of a handle
sends its backup again, without waiting.

**Cost.** One round trip for each such handle in a rename, and one more message for each durable handle of version 2 that is used.

**Test.** `test_renamed_handle_survives_its_node` in tests/integration/smb/test_durable_state.py.

**Gaps** that another independent tester (a model) found: a crash also lost the handle after a rename through a handle of its lease that was not durable,
and after its deletion had been cancelled. Only a durable handle's own change updated the backups, and nothing stored one that the deletion had withdrawn. Both requests now
wait for the backups of the whole lease. Tests: `test_handle_that_a_plain_sibling_has_renamed_survives_its_node` and `test_undeleted_handle_survives_its_node`.
