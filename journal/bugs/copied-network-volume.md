# A copy of a network volume got the ID of the original's open files

**Found by** a review of the fix for [a copied share](copied-share-keeps-file-system-id.md), which left it open.

**How it showed.** A copy with the volume ID was mounted over the original. Another node served it under the ID with which
clients had the original's files open, so one name could be opened exclusively twice.

**Cause.** Network storage gets a new device number at every mount, so the check for a replaced volume skipped it.

**Fix.** A copy has other inode numbers, and a second mount the same. A node whose clients use the old mount compares those of
the root and of up to 16 open files, before it follows the new mount and when another node starts to serve it. A copy that
keeps all inode numbers also keeps every file's key, and is served.

**Cost.** A node's first connection to a network volume asks the other nodes, and waits up to 0.3 s for them. If a program has
directly replaced every open file, a remount is refused until those close.

**Test.** `test_a_copy_on_network_storage_does_not_get_the_id_of_open_files` in `tests/storage/test_file_system_ids.py`.
