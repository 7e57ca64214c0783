# Linux 6.12's old descriptor overwrote a replacement

**Found by** an independent test of clients and connectors.

**Symptom.** Another client saved by rename between a failed reconnection and the open that follows. The old descriptor then wrote into the new file.

**Cause.** The node reset the connection, and the client replayed that open on the next one, which had no record of the lost handle.

**Fix.** The open is refused instead, and a replay after any other loss is recognized by a probe. See [the client's
defects](../linux-client-defects.md).

**Cost.** A refused replay delays that client's other reconnections by 5 s.

**Tests.** `test_path_that_changes_after_the_reconnection_refuses_each_matching_open`, `test_open_of_an_unreconnected_file_is_refused`.
