# Clearing delete-pending of a file that was not deleted waited for a fence

**Found by** an independent tester (a model) of planned moves. The manual promises an answer at the end of the silent node's lease.

**Cause.** Such an update could be withdrawn, and the master suspends one of that kind until each absent node that has the file open is dead.

**Fix.** It cannot be withdrawn, like one that clears a deletion, so it passes a node whose lease has ended.

**Rejected.** Omitting the update if the node's own claim has no deletion. The master can have adopted a dead node's deletion that has not reached that claim yet.

**Cost.** A move of that session waits for the end of that lease.

**Test.** `test_clearing_an_absent_deletion_does_not_wait_for_the_fence`, which was an expected failure.
