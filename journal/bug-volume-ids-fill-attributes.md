# Volume IDs filled a directory's attribute space

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** The 80th `share add` of one directory on ext4 failed with `No space left on device`.

**Cause:** Each addition or adoption stored another attribute, and none was removed.

**Fix:** These commands remove the IDs that no record has, once there are 16. A removal at `share remove` would have
kept that share's open handles from moving to another node.

**Cost:** A share from a backup older than such a clean-up needs `--adopt-directory`.

**Test:** `test_removed_shares_leave_few_volume_ids` in tests/storage/test_share_roots.py.
