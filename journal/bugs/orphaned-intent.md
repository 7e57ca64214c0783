# An orphaned intent deleted a later file

**Found by** an independent tester (a model) of the fixes of renames and deletions. Intents had introduced the bug.

**Symptom.** A saved document was deleted when any node joined or died, however long after an earlier crash. The
name had to refer to the old inode number again, through a hard link or on storage without birth times.

**Cause.** A deletion's intent is stored under one name, and the last close removes only those of the link's
candidate names. Two interrupted changes left an intent under a name that the link then lost:

- A node died after it had renamed over a deleted, still open file. The recovery kept only the hidden name.
- A node died between the link and the unlink of a rename. A deletion got the lock of the old name before the
  recovery did, and stored its intent under that name.

**Fix.** The recovery removes the intents of the names that it discards, before the link stops claiming them. A
deletion of a link with several candidate names waits for the recovery, and so stores the final name.

**Cost.** Only that wait.

**Tests.** `test_interrupted_replacement_of_deleted_file_leaves_no_intent` and
`test_deletion_during_interrupted_rename_has_intent_of_final_name` in `test_interrupted_renames.py`.
