# `status` and `doctor` hid a retired node whose locks remained

**Found by** an independent tester (a model) of the operator's tools. A host failed with its power switch, and its `[[nodes]]` table was deleted.
Its files stayed locked, while `status` showed only active nodes and `doctor` passed.

**Cause.** The status listed only the configured nodes.

**Fix.** It also lists every evicted node until that is declared dead.

**Test.** `test_retired_node_is_reported_until_it_is_fenced`.
