# A power loss undid a deletion

**Found by** an independent tester (a model) who reproduced the manual's limits, on ext4.

**Cause.** No sync followed the unlink.

**Fix.** The last close syncs the directory, also if the name was already absent, since a dead node may have unlinked it. This replaces
the background sync on CephFS. **Cost:** one directory sync for each deletion; concurrent ones share it.

**Test.** `test_deletion_survives_power_loss` in `tests/integration/test_durable_deletions.py`.
