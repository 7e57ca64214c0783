# A write of an ended session replaced a later save

**Found by** a reviewer (a model) of the tests, from an independent tester's lead, on real nodes.

**Symptom.** A write waited in its node behind a blocked read, and its connection was lost. The client wrote and closed the file through another node.
The first write then replaced that data. A delayed truncation emptied the file.

**Cause.** A logon waits only 2 s for its previous session, and [the check for an ended session](bug-late-request-of-ended-session.md) covered no change of data.

**Fix.** From 1 s after a session has lost its client or was replaced, it starts no write or truncation of a file or stream. The check directly precedes the storage job.

**Rejected.** Cancelling at once, or in a logoff: a program that does not await its last writes would lose them without any fault.

**Still open.** A call that is queued for the storage, or is in it, cannot be recalled. Excluding its late effect would make every writer of the file wait for one
node's blocked call. A forced close, as in a forced drain, sets no such deadline, because its client can still get answers.

**Cost.** An unanswered write that has not begun by then is dropped.

**Tests.** `test_late_change_of_data_does_not_replace_a_later_save`, whose four cases failed before, and `test_logoff_completes_a_delayed_write`. No test
delays a stream's write. `test_blocked_write_does_not_replace_a_later_save` is an expected failure.
