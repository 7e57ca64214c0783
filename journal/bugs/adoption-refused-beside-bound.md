# A durable handle's reconnection failed while an unrelated node was absent

**Found by** an independent tester (a model) of maintenance: a tenth of the handles got `OBJECT_NAME_NOT_FOUND` in a restart.

**Cause.** A lease is optional, so beside an absent node's bound its request gets nothing. That also hit the adoption of an existing lease, whose failure is final.

**Fix.** An adoption ignores the bound. A live holder's commit proves that nothing has conflicted, as in the Spin model. For a dead holder the bound counts as a conflict, as before.

**Cost.** None measured.

**Test.** `test_handles_reconnect_beside_the_silent_nodes_readers`.
