# A user gave a file to Everyone

**Found by** an independent tester (a model) of permissions: `acl set --owner Everyone` succeeded, after which any user could rewrite the entries.

**Cause and fix.** Any SID of the token was accepted as the owner. Now only the user's own SID and that of its UID are, except from an administrator. smbtorture's
`SDFLAGSVSCHOWN` gives a file to Everyone, so the suite now requires it to fail for a user and to pass for an administrator.

**Test.** `test_user_cannot_give_a_file_to_its_group` in `tests/integration/permissions/test_private_files.py`.
