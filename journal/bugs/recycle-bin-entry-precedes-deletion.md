# The recycle bin missed deleted files, and had entries for live ones

**Found by** independent tests of names and of known issues.

- After a cancelled deletion, the bin had a second name of the live file. Its user overwrote that file, or read it below a closed directory.
- A file was destroyed if its user emptied the bin between the open and the close of a delete-on-close, or deleted it while it was being restored.
- A file was destroyed on a full volume, on an empty volume inside a full one, and below an ACL whose copy exceeded ext4's space for attributes.

**Cause.** The entry was a hard link that was made before the deletion was decided, and `DISK_FULL` counted as success.

**Fix.** The removal of the name is a rename into the bin; see [the design](../recycle-bin.md). A deletion that cannot do that fails. An entry
with another link cannot be written, which also covers those that 0.4.0 has left.

**Cost.** On a full volume, a user without the day's directory cannot delete until somebody frees a few blocks. Until the upgrade is finalized, a cancelled
deletion still leaves its link.

**Test.** `tests/integration/permissions/test_recycle_bin_entries.py` and `tests/storage/test_recycle_failures.py`.
