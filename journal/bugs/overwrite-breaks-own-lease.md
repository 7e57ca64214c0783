# An overwrite broke its own lease

**Found by** an independent tester (a model) of the SMB front end.

**Symptom.** An overwrite with the key of the client's own lease broke that lease, and waited for the acknowledgement. If the connection was lost
meanwhile, the session's end waited 35 s for that break, with all its locks, and its other durable handles could not reconnect.

**Cause.** The truncation precedes the grant of the handle's lease, so its break of read caching knew no own key.

**Fix.** The lease table keeps the requested key of a truncating open until its grant. It has no cost.

**Test.** `test_overwrite_does_not_break_its_own_lease`.
