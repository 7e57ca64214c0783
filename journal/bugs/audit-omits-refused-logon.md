# A refused logon with the right password was not audited

**Found by** an independent tester (a model) of permissions, with an SMB 2.1 client under `smb.encryption = "required"`.

**Cause.** Only a failed authentication was reported.

**Fix.** So are the refusals after it: no encryption, another user in a reauthentication, too many sessions, and a user who was disabled meanwhile.

**Test.** `test_refused_logon_with_the_right_password_is_recorded` in `tests/integration/test_audit_queries.py`.
