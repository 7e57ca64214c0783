# A later waiter overtakes a request without an interim answer

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A later lock request is granted first if a failed link loses the earlier one or its interim answer, and the file's
master then fails.

**Cause.** Only the failed master knew the order. By reading, a waiter also loses its position if it moves from a node whose lease
then ends.

**Open.** A fix [costs a round trip](../limits-of-failover.md).

**Expected failure.** `test_earlier_request_keeps_its_position_beside_a_failed_link`.
