# A removed share stayed connected

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** After `share remove`, a directory above the share could not be renamed, nor its volume unmounted, until
every session that had used it ended.

**Cause:** A session kept the tree, and with it the root's descriptor.

**Fix:** Each change of the shares releases the trees whose path no share has. Open handles keep their own.

**Test:** `test_a_removed_share_releases_its_directory` in tests/storage/test_share_roots.py.
