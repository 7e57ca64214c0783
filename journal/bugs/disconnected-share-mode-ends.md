# A short disconnection costs a handle its share mode

**Found by** the independent check of 0.4.0.

**Symptom.** A conflicting open closes a disconnected durable handle without a lock at once, as on Windows.

**Cause.** The open breaks handle caching, and a client without a connection cannot answer that.

**Open.** A grace period for a handle that writes and denies writing remains to be tried.

**Expected failure.** `test_share_mode_outlasts_a_short_disconnection`.
