# A volume inside a share had two lock tables

**Found by:** an independent tester (a model) of storage faults. The second mount point was a limit that the manual
stated.

**Symptom:** Two deny-all opens of one file were granted after one failed `opendir`, with a volume at two mount
points, with a second mount of network storage, or once a share was added for a volume in use.

**Cause:** Each node inferred the ID by itself, from the shares that it could open or else from a hash of the mount
point.

**Fix:** A nested volume has a record, which is registered like a share's. A second mount of network storage is
recognized by storing a random attribute through one mount and reading it through the other.

**Cost:** A new network volume is refused while a share's mount of the same type fails or gives no answer in 5 s. Two
mounts whose paths share no ending, or that are read-only, still need `--file-system-id`.

**Test:** `test_a_failed_call_gives_a_nested_volume_no_second_id`, `test_a_volume_at_two_mount_points_has_one_id` and
`test_a_second_mount_of_network_storage_has_the_same_locks` in tests/storage/test_file_system_ids.py.
