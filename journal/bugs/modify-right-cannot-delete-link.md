# The right `modify` did not delete a colleague's symbolic link

**Found by** an independent test of access control (a model), after `acl set --recursive`. Older files without a descriptor were affected too.

**Cause.** Without `delete-child`, only its owner deleted an entry without a descriptor.

**Fix.** A user who can add files and would inherit `delete` on them can too, which is also when the directory has no sticky bit. No cost.

**Test.** `test_right_to_delete_new_files_covers_those_without_a_descriptor`.
