# A crash ends some durable handles without a conflict

**Found by** a review (a model) of the manual and the journal.

**Symptom.** A durable handle and its locks do not survive a crash if it has over 256 locks, another client has renamed its file,
or it changed in the last 3 s and its backup's node fails too or is silent.

**Cause.** A backup holds at most 256 locks, and names its file by a path that another node's rename outdates. Further copies
follow only after 3 s without a change. Without a test: a deny-all handle with unsynced writes, and a failure during the
restoration.

**Open.** [Most other causes](../guard-validation.md) are fixed. Copies of every change would cost two more messages each.

**Expected failures.** `test_handle_with_300_locks_survives_a_crash`, `test_handle_survives_a_crash_after_another_clients_rename`,
`test_new_handles_survive_two_simultaneous_crashes`.
