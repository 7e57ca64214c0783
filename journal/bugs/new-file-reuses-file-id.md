# A new file got the ID of a deleted one

- **Found by:** an independent tester (a model) who repeated earlier cases and suites.
- **Symptom:** 200 successive files on ext4 had one or two distinct IDs over SMB, so a synchronizing program took a new
  file for a renamed one.
- **Cause:** The ID was the inode number.
- **Fix:** The bits that the inode number leaves unused carry the birth time in milliseconds. Files that get one inode
  number within a tick of the kernel's clock, and those on storage without birth times, still share an ID. The test of
  Explorer's requests now compares the low 32 bits with the inode number, and all 64 with the queried ID.
- **Cost:** Each file's ID changes once, at the upgrade.
- **Test:** `tests/integration/smb/test_file_ids.py`.
