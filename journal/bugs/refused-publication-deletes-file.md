# A refused publication deleted a saved file

**Found by** an independent tester (a model) of the clients and commands: after `Publish("draft")` and a refused `Publish("final")`, the close deleted `draft`.
A read-only temporary file remained after a refusal.

**Cause.** After a failure, `PublishFile` set delete-pending as a client does, whether or not it had been set before.

**Fix.** It restores the previous state, also of a read-only file. A second publication of a handle is refused while the first is in progress.

**Tests.** `tests/integration/protocol/test_publication.py`.
