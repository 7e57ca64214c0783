# A crash or a power loss undid a stream's deletion

**Found by** an independent tester (a model) of the fixes of renames and deletions.

**Symptom.** A deleted stream was back after a crash of all nodes while it was open, and after a power loss that followed its last close.

**Cause.** Only deletions of files had got an intent and a sync.

**Fix.** A stream's deletion has an intent under the same rules, and its removal is synced before the intent's. An open of the stream waits
for the restoration, also through another hard link.

**Cost.** One sync for each deleted stream, and three more if the deletion is acknowledged before its last close.

**Tests.** The first three in `tests/integration/smb/test_stream_deletions.py`, and `test_restored_deletion_precedes_open_through_other_link`.
