# A share moved to the directory below its mount point

**Found by:** an independent tester (a model) of storage faults.

**Symptom:** A network volume with a share of its own was entered through an enclosing share, and unmounted for 3 s.
Saves then went to the host's disk, also after the remount.

**Cause:** Both trees had one root, whose address the nested tree replaced by one without a volume ID. The check of
every second then took the directory below for a remount.

**Fix:** A nested volume has a volume ID, an address with one is never replaced by one without, and a root follows a
remount only to the same inode.

**Test:** `test_open_directories_never_move_below_a_nested_mount` in tests/storage/test_file_system_ids.py.
