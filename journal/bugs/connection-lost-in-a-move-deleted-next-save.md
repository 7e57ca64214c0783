# A connection that was lost in a move deleted its client's next save

**Found by** an independent test of recorded histories.

**Symptom.** A durable delete-on-close handle outlived its connection by 14 s, and then deleted the file that its client
had saved anew.

**Cause.** A session that arrived without a connection counted as drained, which keeps such handles.

**Fix.** It counts as drained only if the address has not followed. A socket that cannot be restored is now a lost
connection too, because the source cannot tell that from a reset that it has not read yet.

A stop, a forced drain or a node's death during the move still keeps such a handle, with the same danger. So its file is now
delete-pending until the reconnection. That also undoes a deletion that the same handle had requested in addition; the close still
deletes the file.

**Test.** `test_handle_that_deletes_on_close_refuses_a_save_until_its_reconnection`, and `LostConnectionKeepsNoHandleThatDeletesItsFile` in tests/simulation/cluster/moved_end_test.cc.
