# An unfenced node blocked the unlocks, breaks and moves of other nodes' durable handles

**Found by** an independent tester (a model) of maintenance. A stop then lost those handles.

**Cause.** A change of a handle waited until each node with a copy had answered or was dead. An evicted node can never restore its copies.

**Fix.** The wait ends with that node's lease, and so does a reconnection's search.

**Cost.** None measured.

**Test.** `test_unlock_does_not_wait_for_the_node_with_the_backup` and `test_handles_survive_a_stop`.
