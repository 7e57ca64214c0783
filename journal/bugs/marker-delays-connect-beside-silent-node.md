# A marker delays a connect beside a silent node (open)

**Found by** an independent tester (a model) of [the marker of a change of a file system ID](client-connects-during-change-of-id.md), which caused it.

**Symptom.** The adopting node hangs after its marker. A connect to that share through another node takes 3 s instead of 0.3 s.

**Cause.** The connecting node removes the marker with a commit, which waits for the silent node.

**Open.** No fix was built. A timeout for that commit would be unsafe, because the silent node can resume and commit the new ID. [The check for a failed adoption](failed-adoption-leaves-marker.md) does not apply, because this one has not failed.
The marker stays, since it prevents a double grant.

**Test.** `test_a_node_that_hangs_during_a_change_of_the_id_delays_no_connect`, an expected failure.
