# A restore took a log entry for an empty backup

**Found by** an independent tester (a model) of the operator's tools: `db restore log/2` exited with 0 and erased all databases.

**Cause.** Entries and backups have one envelope, and an entry whose previous state has index 1 parses as a batch of version 1 without data.

**Fix.** A backup or snapshot has no unknown field and no `erase_from`; every entry has one of them when it is read as a batch. A new type field
would not have covered the files that exist.

**Test.** `test_restore_refuses_every_log_entry` in `tests/integration/test_lost_log.py`.
