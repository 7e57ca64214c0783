# A reconnection through another node resets a handle's position

**Found by** `test_reconnected_clients_get_the_same_answers`, which now omits that field.

**Symptom.** `FilePositionInformation` of a durable handle is 0 after a reconnection through another node. Through its own node the
position remains. No read or write depends on it, because each names its offset. By reading, a scan of extended attributes restarts too.

**Cause.** Both are in the front end's `OpenState`, which moves with a connection, but not with a disconnected handle.

**Open.** Not attempted. `DurableHandle::ExportState` would have to include them. After a crash the position cannot be known, unless each read
updates the backup.

**Expected failure.** `test_reconnected_handle_keeps_its_position`.
