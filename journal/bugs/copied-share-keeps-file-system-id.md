# A share that was copied to another volume kept its file system ID

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** One of two shares was restored with its extended attributes to a new volume. A deletion in it removed a
file of the other share, `--adopt-directory` did not help, and `doctor` passed.

**Cause:** The copied volume ID counted as proof of the same file system, and nothing compared the devices of the
shares of one ID.

**Fix:** Before a node serves a directory on a device, it checks that ID and device correspond one to one among all
shares and nested volumes. `--adopt-directory` selects the ID anew for every share of the device. A connected share
does not follow its path to another local device or inode.

**Cost:** A node cannot tell which share has moved, so it refuses new connections to both. The first connection to a
share reads the mount table, and on a local volume opens the other shares' directories.

**Test:** `test_a_copy_on_another_volume_is_refused_until_it_is_adopted` and
`test_shares_that_are_copied_to_one_volume_get_one_id` in tests/storage/test_file_system_ids.py.
