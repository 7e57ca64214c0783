# A node could not be added after another was retired

**Found by** an independent tester (a model) of the operator's tools, who deleted a removed node's `[[nodes]]` table as the manual says.

**Cause.** `cluster add-node` checked and extended the retired node's file too, and always copied node 0's.

**Fix.** It omits the nodes whose table was deleted, and copies the settings and secrets of the first other one.

**Test.** `test_node_is_added_after_another_was_retired` in `tests/integration/test_secret_replacement.py`.
