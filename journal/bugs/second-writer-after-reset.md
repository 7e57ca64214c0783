# A connection's reset let a second writer into an open document

**Found by** the [independent check of 0.4](../independent-check-0.4.md), in 25 of 105 resets.

**Cause.** As in Windows, the first conflicting open closed a disconnected durable handle without a lock, although its client was about to reconnect.

**Fix.** A handle that writes and denies writing is awaited for 3 s. A longer period would delay each open of a document whose editor has crashed.

**Cost.** Such an open waits for up to 3 s after the disconnection.

**Test.** `test_second_writer_waits_for_the_reconnection_of_an_editor`. The simulator now requires such a reconnection.
