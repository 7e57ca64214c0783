# The right to delete a file was ignored in a POSIX directory

**Found by** an independent tester (a model) of permissions: a user with `full` on a file could not delete it from a directory of mode 0755 without a stored descriptor.

**Cause.** That was deliberate, since an owner can grant itself the right. But the manual promises Windows' rule, under which it can do that anywhere.

**Fix.** A stored descriptor's `delete` suffices. The unit test that asserted the exception now asserts the rule.

**Test.** `test_right_to_delete_a_file_needs_none_of_its_directory` in `tests/integration/permissions/test_private_files.py`.
