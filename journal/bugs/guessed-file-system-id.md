# A new share got another volume's file system ID

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** After `share add` on a new volume while another share's directory was missing, a deletion in the new
share removed the file with the same inode number in a share of the first volume. Two concurrent `share add` could
also get one ID.

**Cause:** The ID of any share that could not be opened was preferred to a new one, and the devices were read before
the transaction without a check that the shares were still the same.

**Fix:** Every share is *registered* (src/identity/volume_registry.h): it gets an ID only from a directory that is
proven to be on its device, and the commit fails if any share has changed meanwhile. A failed call refuses the request
if its answer could matter. The mount table says which shares could matter, so an unrelated volume is not touched.
Records of 0.2.0 are registered at the first start. Two IDs of one device are merged then, since no file is open. One
ID on two devices is refused until `--adopt-directory`, unless a probe proves a second mount: 0.2.0 did not record
whether `--file-system-id` had been given.

**Cost:** New fields in the share and allocator records. A second mount that the probe cannot prove needs one command
after the upgrade.

**Test:** `test_a_missing_directory_lends_its_id_to_no_other_volume` and `test_concurrent_additions_get_different_ids`
in tests/storage/test_file_system_ids.py; tests/storage/test_stored_volumes.py opens a cluster that 0.2.0 wrote with
both kinds of collision.
