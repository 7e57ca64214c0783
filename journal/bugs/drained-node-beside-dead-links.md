# A drained node did not serve while all others had dead links

**Found by** an independent tester (a model) of the fixes of failover.

**Symptom.** One of two nodes was drained, and the other lost its carrier. The addresses stayed on the dead link, and the sessions were lost.

**Cause.** A dead link was only the mode `unhealthy`, which precedes `drained`. A drained node could not report its link at all.

**Fix.** The view lists the members without a link apart from their modes. They serve only if all others are stopping.

**Cost.** A drained node's link also costs a view change when it fails or returns.

**Test.** `test_drained_node_serves_when_the_links_of_all_others_are_dead`.
