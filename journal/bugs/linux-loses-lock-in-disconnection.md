# Linux lost a lock unnoticed in a disconnection

**Found by** an independent test of clients and connectors.

**Symptom.** A Kerberos ticket expired, and another client opened the file. The holder disconnected instead of sending its lock and pages, and both
clients then held the lock. Any lost handle could end the same way.

**Cause.** A disconnected handle without known locks ended at the first break, but Linux keeps its locks to itself under write caching. It ignores the
refusal when it sends them again.

**Fix.** Such a break waits 3 s for the reconnection. A refused lock that follows the replacement of a handle closes that handle, so the descriptor
fails. See [the client's defects](../linux-client-defects.md).

**Cost.** An open waits up to 3 s after a Linux client's disconnection.

**Tests.** `test_break_awaits_a_client_that_disconnects`, `test_refusal_of_a_lost_lock_fails_its_descriptor`.
