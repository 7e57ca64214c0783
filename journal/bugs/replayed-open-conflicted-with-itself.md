# A replayed open conflicted with its first execution

**Found by** an independent test of planned moves and reconnections, and one of recorded histories.

**Symptom.** A persistent `FILE_CREATE` without a lease got `OBJECT_NAME_COLLISION` after a reset. A stream's open got
`SHARING_VIOLATION` after the loss of a channel.

**Cause.** Whether an open can be replayed was a field of its lease request, and streams skipped the table of replays.

**Fix.** It is a parameter of the open, and a stream's handle enters the table without becoming durable.

**Not fixed.** If the node crashes between the file's creation and the handle's backup, the replay still collides. A fix
needs a backup of the create GUID before each creation, and a proof that the file is that creation's.

**Test.** `test_unanswered_persistent_creation_is_replayed` and `test_open_of_stream_is_replayed` in
tests/integration/smb/test_moved_handles.py.
