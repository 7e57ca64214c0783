# Two failures end a durable handle that has just changed

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A durable handle and its locks do not survive a crash if it changed in the last 3 s, and its backup's node fails too or is silent.

**Cause.** Further copies follow only after 3 s without a change. Without a test: a deny-all handle with unsynced writes, and a failure during the restoration.

**Open.** [Renames](another-nodes-rename-loses-handle.md), [many locks](many-locks-lose-durable-handle.md), [joins](crash-after-join-loses-handles.md) and [most other causes](../guard-validation.md) are fixed.
Copies of every change would cost each open and lock four more messages, and each close three round trips, because anchors are removed in order.

**Expected failure.** `test_new_handles_survive_two_simultaneous_crashes`.
