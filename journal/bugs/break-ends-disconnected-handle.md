# A break ends a disconnected handle without a conflict

**Found by** an independent test (a model) of durable handles.

**Symptom.** A break ends a disconnected durable handle without a conflict: a directory's if it is unanswered at the
disconnection, and a reader's when another client's locked handle is restored.

**Cause.** Not traced. Presumably the break takes the handle's caching, and a client without a connection cannot answer it.

**Open.** Not attempted.

**Expected failures.** `test_directory_handle_survives_an_unanswered_break`, `test_reader_survives_the_restoration_of_a_lock`.
