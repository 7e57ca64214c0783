# A moved handle lost its user's groups

**Found by** an independent tester (a model) of permissions: after a drain, a directory handle listed a symbolic link to a subdirectory as a file.

**Cause and fix.** The handover sent only the UID and GID of a handle's tree. It now sends the whole token.

**Test.** `test_moved_handle_keeps_the_groups_of_its_user` in `tests/integration/permissions/test_private_files.py`.
