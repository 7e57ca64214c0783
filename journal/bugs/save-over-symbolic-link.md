# A save over a symbolic link published a private file

**Found by** an independent tester (a model) of other testers' leads: after `put` to a link to a private file, other users could read that path.

**Cause.** The link itself is replaced, and only a regular file passed its permissions on.

**Fix.** The source takes those of the regular file to which the link resolves for that user.

**Test.** `test_save_over_a_symbolic_link_takes_the_permissions_of_its_target` in `tests/integration/permissions/test_private_files.py`.
