# A handle that had made its file read-only could not reconnect

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** Through another node it got `OBJECT_NAME_NOT_FOUND`, and lost its cached writes.

**Cause.** That node opens the file again, and the attribute refused write access.

**Fix.** A reconnection ignores the attribute, as an open handle does. The permissions still apply.

**Test.** `test_handle_that_made_its_file_read_only_can_still_write` in tests/integration/smb/test_durable_state.py.
