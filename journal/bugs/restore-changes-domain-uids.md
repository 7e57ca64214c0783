# A restore into a new cluster directory changed the UIDs of a domain's users

**Found by** an independent tester (a model) of upgrades, backups and permissions. A user whose first logon had followed the
backup got another UID, and was denied its own files.

**Cause.** The blocks of IDs are in the allocator, which no restore replaces. The new cluster started another block.

**Fix.** A restore keeps the backup's allocator under a second key, and a first logon adopts its block. A separate record for each block would not
have helped the backups that exist. Inferring the block from a mapping could have given a user the ID of an imported neighbor.

**Test.** `test_user_keeps_its_uid_in_a_new_cluster_directory`.
