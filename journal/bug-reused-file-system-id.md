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
