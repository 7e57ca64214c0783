# A marker delays a connect beside a silent node

**Found by** an independent tester (a model) of [the marker of a change of a file system ID](client-connects-during-change-of-id.md), which caused it.

**Symptom.** The adopting node hangs after its marker. A connect to that share through another node takes 3 s instead of 0.3 s.

**Cause.** The connecting node removes the marker with a commit, which waits for the silent node.

**Fix.** A timeout for that commit would be unsafe, because the silent node can resume and commit the new ID. [A guard](../share-volumes.md#a-guard-instead-of-the-marker) has replaced the marker.

**Test.** `test_a_node_that_hangs_during_a_change_of_the_id_delays_no_connect`.
