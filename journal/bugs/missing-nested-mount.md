# A save went to the directory below a missing nested mount

**Found by:** a model that reproduced the manual's stated limits on the real programs.

**Symptom:** On a host without the mount, a confirmed save was hidden once the volume was mounted again.

**Cause:** Nothing recorded that the directory is a mount point.

**Fix:** Nodes register the mounts inside shares at their start, after a change of a share, in `doctor` and when a
client enters one. A recorded mount point is never cached or served as an ordinary directory, and needs its volume ID.

**Cost:** Removing or replacing a nested volume needs `share set --adopt-directory`. A mount is unknown until one of
those events on a host that has it.

**Test:** `test_the_directory_below_a_missing_nested_mount_is_not_served` and
`test_a_replaced_nested_volume_is_served_once_it_is_adopted` in tests/storage/test_file_system_ids.py.
