# A drain closed a connection before its last unlock was answered

**Found by** `test_client_that_cannot_reconnect_completes_its_transaction`, once, under AddressSanitizer on a loaded host.

**Cause.** A stop or forced drain polls every 20 ms until no handle that it will close has a lock. An unlock removes its
claim first, and then awaits the file's master. A poll in between closed the connection, so a client whose transaction
was complete got a reset instead of its answer.

**Fix.** A handle counts as locked until its unlock has a result.

**Tests.** `SessionTest.DrainAwaitsTheAnswerToTheLastUnlock`.
