# A move to a node that could not write its intent log, and that node's crash, undid a deletion

**Found by** an independent test of the known issues.

**Cause.** The destination ignored the failure, and the source forgot its own intent.

**Fix.** The source keeps its closing claim, and so its intent, until all openers acknowledge that they have stored the deletion. If the destination dies first, the source's close removes the name.

Failing the adoption did not work: a move cannot be undone at that point, and the drain hung.

**Cost.** One round trip in the background for each delete-pending handle that moves.

**Test.** `test_deletion_survives_a_move_to_a_node_that_cannot_store_it`.
