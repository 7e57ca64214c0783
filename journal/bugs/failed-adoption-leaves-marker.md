# A failed adoption on a full volume made the share unavailable

**Found by** an independent tester (a model) of [the marker of a change of a file system ID](client-connects-during-change-of-id.md), which caused it.

**Symptom.** The marker took the cluster volume's last free space. The adoption failed with "nothing was changed", and every node then answered `BAD_NETWORK_NAME` for the share.

**Cause.** Only a commit removes the marker, and no node opened a new root of a marked ID without that.

**Fix.** The marker names each adoption's directory and the volume ID that it stored there. A failed adoption removes that volume ID, which needs no space. A node that cannot remove the marker serves the root if all those volume IDs are gone.

**Rejected.** Ignoring the marker whenever the volume is full: space can become free before a running adoption commits, which brings the double grant back.

**Cost.** One record per adoption while the marker exists. Until there is space, each verification of a marked ID makes one commit attempt and reads those directories.

**Test.** `test_a_share_is_served_after_a_change_of_its_id_has_filled_the_cluster_volume`, which failed before.

**Later.** The share was still refused if the adopting node had died. [A guard](../share-volumes.md#a-guard-instead-of-the-marker) has replaced the marker and this fix.
