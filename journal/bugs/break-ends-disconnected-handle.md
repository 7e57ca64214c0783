# A break ends a disconnected handle without a conflict

**Found by** an independent test (a model) of durable handles.

**Symptom.** A break ends a disconnected durable handle without a conflict: a directory's if it is unanswered at the
disconnection, and a reader's when another client's locked handle is restored.

**Cause.** Any break closes a disconnected handle that may be merely cached. But a change of a directory's entries needs only its read caching. And a
restoration breaks read caching because its backup can have a lock that the record has never had, also where that lease has coexisted with the lock.

**Fix.** In both cases the lease keeps only handle caching, [as after its expiry](disconnected-directory-handle-ends.md). A conflict still closes
the handle, and the reconnection returns no caching. A change or a new lock after the disconnection closes it as before, as on Windows.

**Tests.** `test_handle_outlasts_an_unanswered_break_until_a_conflict`, `test_reader_outlasts_the_restoration_of_a_lock_until_a_conflict`.
