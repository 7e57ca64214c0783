# A network volume inside a mount of its type got that mount's file system ID

**Found by** an independent test of the search for second mounts: an open of `hr/file` gave `SHARING_VIOLATION` because another volume's file with the same inode number was open.

**Cause.** The probe was looked for below the outer mount, under each end of the directory's path. One of those paths is the directory itself.

**Fix.** A match counts only on another device. A volume that already has the wrong ID keeps it.

**Test.** `test_a_volume_inside_a_mount_of_its_type_is_no_second_mount`.
