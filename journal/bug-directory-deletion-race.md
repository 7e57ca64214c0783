# A directory's deletion and a create in it both succeeded

**Found by** an independent tester (a model) of file semantics, in 132 of 300 concurrent attempts. The last close then dropped the deletion.

**Cause.** A creator only probed its directory's state, and the deletion checked emptiness before it set that.

**Fix.** The deletion checks emptiness and sets delete-pending under the barrier of a directory rename. That also refuses the
deletion of a connected share's root. A shared lock on the directory was rejected: it would cost every create a round trip, and its
record could move to a node that then falls silent.

**Cost.** Three rounds of messages to all nodes for each deleted directory, and a silent node delays it as it does a rename.

**Test.** `test_directory_deletion_waits_for_new_entry` in `tests/integration/test_durable_deletions.py`.
