# A directory's deletion and a create in it both succeeded

**Found by** an independent tester (a model) of file semantics, in 132 of 300 concurrent attempts. The last close then dropped the deletion.

**Cause.** A creator only probed its directory's state, and the deletion checked emptiness before it set that.

**Fix.** The deletion checks emptiness and sets delete-pending under a lock that additions share.

**Failed attempt.** The barrier of a directory rename made it [wait for every node](directory-deletion-waits-for-silent-node.md).

**Test.** `test_directory_deletion_waits_for_new_entry` in `tests/integration/test_durable_deletions.py`.
