# Open files outlived their share's file system ID

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** After `share remove`, a share on another volume got the same ID, with its cached names and records, and a
deletion hit the old volume. A share that was added again could get another ID, so two clients held one exclusive
lock. `db restore --with-identities` did the same.

**Cause:** The ID was the lowest that no present share had, but handles outlive their share.

**Fix:** The allocator, which no restore replaces, lists every ID ever issued. If some belong to no present share, the
selection asks all nodes whether clients still use one on the new share's device, and takes that. A restore that
undoes a registration invalidates all of them, and they are repeated by the same rules. Remembering the removed
shares' paths instead was rejected, because a directory can be renamed while its files are open.

**Cost:** Once a volume's last share has been removed, `share add` waits for a node that is silent and not yet dead. A
share that nobody has open can get a new ID, which SMB clients see as the volume's serial number.

**Test:** `test_the_id_of_a_removed_share_is_not_reused`, `test_a_share_that_is_added_again_keeps_its_locks` and
`test_a_restore_keeps_the_ids_of_open_files` in tests/storage/test_file_system_ids.py.

## A restore with an ID that was never issued

Just after the restore of an old backup, `share list` shows its stored IDs, which can differ for one volume. That is harmless, because a share is not served before its
registration. But the registration took an ID that the cluster had never issued as the sign of an upgrade, at which no file is open, and asked no node. With a
file open under the volume's present ID, a second exclusive open then succeeded.

Every registration without a registered neighbor on its device now asks all nodes. So by induction, all IDs in use on one device are equal. At a real upgrade the first volume asks nobody,
because no ID is issued yet. The test is `test_open_file_keeps_its_share_mode_if_a_restore_has_an_unused_id`.
