# A forced drain discarded the answer to a lock request

**Found by** an independent tester (a model) of the fixes of durable handles.

**Symptom.** After a drain, a reconnected handle held a lock whose grant its client had not received. The repeated request failed, and the client never
released that lock. It hit up to 47% of the unanswered requests of busy clients.

**Cause.** The drain reset each connection. That discarded the responses in the node's queue, in the kernel's, and in unfinished compounds.

**Fix.** The drain sends all of those and ends its output. It resets the connection only if the client has not closed it after 1 s. Until then the
address stays, and a stop does not exit. Later grants were already undone.

**Rejected.** Answering a repetition of the last request with success. Without a sequence number it cannot be told from a second request, which
another thread may send through the same handle, and which must be refused.

**Limit.** A client that receives nothing during that second has lost its connection, after which any unanswered request may have taken effect.

**Cost.** A forced drain takes 1 s longer if a client does not read its connection.

**Tests.** `test_queued_grant_is_delivered` and `test_grant_of_an_unfinished_compound_is_delivered` in tests/integration/smb/test_forced_drain.py.
