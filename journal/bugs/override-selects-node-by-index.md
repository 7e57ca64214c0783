# `--set nodes.ID` selected a table by its index

**Found by** an independent tester (a model) of the operator's tools: after a node's `[[nodes]]` table was deleted, the manual's
`cluster add-node --set nodes.ID.fence_parameters=...` failed. For an earlier ID it changed another node's parameters, and `--set ID:KEY=VALUE` refused the highest ID.

**Cause.** The number was an array index.

**Fix.** It is compared with each table's `id`. The two are equal until a node is retired.

**Test.** `test_overrides_select_nodes_by_id_after_a_retirement`.
