# A disconnected directory handle ended without a conflict

**Found by** an independent test of recorded histories, as the cause of 138 of 503 such losses.

**Cause.** A directory's lease is broken when it expires, and at each change of the cluster. Any break closes a disconnected handle.

**Fix.** Such a lease keeps only handle caching, without a break, so a conflict still closes the handle. The reconnection returns no caching.

**Test.** `test_disconnected_handle_outlasts_its_lease_until_a_conflict`.
