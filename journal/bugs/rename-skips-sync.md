# A rename skipped the sync of unsynced data

- **Found by:** an independent tester (a model) of storage and durability, and an independent tester (a model) who
  followed other testers' leads.
- **Symptom:** After a restart of all nodes, a save by rename and a power loss left an empty document. The truncation by
  an overwriting open without write access was not synced either.
- **Cause:** A rename synced only files that had a writer, or that the nodes remembered as released without a sync. That
  memory did not survive a restart of all nodes. A stopping node did not sync local files.
- **Fix:** Every rename and hard link syncs its file, and that memory with its messages is deleted. A stopping node also
  syncs local files. The unit test that expected no sync now expects exactly one.
- **Cost:** An open, a sync and a close per rename, in place of a request to the file's record.
- **Test:** `tests/storage/test_confirmed_saves.py`: `test_unsynced_writes_of_a_stopped_cluster`,
  `test_rename_syncs_an_overwrite_without_write_access`.
