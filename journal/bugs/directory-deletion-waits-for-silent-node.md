# Every deletion of a directory waited for a silent node

**Found by** an independent tester (a model) of the fixes of renames and deletions. [An earlier fix](directory-deletion-race.md) had caused it.

**Symptom.** A paused node delayed the deletion of any directory until its lease ended. Also, the handle of a directly removed file made the
deletion of its empty directory fail with `ACCESS_DENIED`.

**Cause.** The deletion used the barrier of a directory's rename, which asks every node, and which any handle below it refuses.

**Fix.** A creation, rename or link shares a lock of its directory, which the deletion takes exclusively. A silent node's bound on that record has
only the shared mode, so it delays no other addition, and only the deletion of a directory that it has changed in the last 10 s. With a paused node,
24 deletions and 24 creations beside its entries took 0.3 s. As in 0.2.0, the final removal waits for a silent master of the parent's names.

**Cost.** Up to one more round trip for each creation, rename and link. A deletion no longer sends three rounds of messages to all nodes.

**Tests.** `DirectoryDeletionDoesNotAwaitEveryNode` and `AdditionOfAnEvictedNodeDelaysOnlyTheDeletionOfItsDirectory` in `tests/unit/files/name_recovery_test.cc`,
and `test_handle_of_removed_file_does_not_refuse_deletion_of_directory` in `tests/integration/test_durable_deletions.py`.
