# A write waited 35 s behind another client's break

**Found by** an independent tester (a model) of the [fix](write-during-handle-break.md) that introduced the wait.

**Symptom.** While a break from RH to R was unacknowledged, another client's write waited for it, and nothing could end that wait.

- Two holders that each wrote before they acknowledged waited for each other until the timeout.
- The writer's session kept all its locks for that time after its connection had closed.
- SIGTERM could not move the writer's session, which was lost with its locks.

**Cause.** The break of read caching was sent only after the acknowledgement of the earlier break.

**Fix.** After 1 s, a second notification supersedes the first, and ends all caching. The client can acknowledge either or both, and the
first one's timeout stays. A client that answers within that second sees one break at a time, as before.

**Rejected.** A cancellable wait leaves the deadlock. Acknowledging the write without a notification, as Windows does, lets the holder read stale data.

**Cost.** Windows sends no second notification during a break, and no Windows client was tested with one. A lease whose client acknowledges only
once gets no caching again until its last handle closes.

**Tests.** Three in tests/integration/smb/test_break_delivery.py, and `FileLeaseTest.SupersededBreakAcceptsBothAcknowledgements`.
