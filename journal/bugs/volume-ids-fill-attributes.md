# Volume IDs filled a directory's attribute space

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** The 80th `share add` of one directory on ext4 failed with `No space left on device`.

**Cause:** Each addition or adoption stored another attribute, and none was removed.

**Fix:** These commands remove the IDs that no record has, once there are 16. A removal at `share remove` would have
kept that share's open handles from moving to another node.

**Cost:** A share from a backup older than such a clean-up needs `--adopt-directory`.

**Test:** `test_removed_shares_leave_few_volume_ids` in tests/storage/test_share_roots.py.

## A backup from before a clean-up

Another independent tester (a model) restored a backup after 34 adoptions, and every node refused the share. No data is lost, and `status` names the remedy.
Three fixes were considered and rejected without being built:

- An adoption keeps the volume ID that the directory has. A copy of the volume has that attribute too, and only a new ID separates it from the original.
- A restore accepts a directory with any volume ID. It would then serve another share's volume that is mounted at the path.
- A higher limit only postpones the refusal, and takes the space of the directory's ACL.

**Fix.** The registration that causes a clean-up stores, for each removed ID, the new ID of that directory as its successor. No restore replaces those records, and a restored share follows them.
The attributes are removed after that commit. Only the directory that had the old ID has its successor, so the set of accepted directories gains nothing.

**Cost.** About 110 bytes of persistent data per removed ID, for good. A directory whose attribute space a release before 0.3.0 has filled needs `setfattr -x` before its next `share add`.

**Test:** `test_restored_share_is_served_after_many_adoptions`, across one and two clean-ups.
