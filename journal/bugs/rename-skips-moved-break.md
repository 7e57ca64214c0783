# A rename did not wait for a break that moved

**Found by** an independent test of the known issues.

**Symptom.** A rename waited for a break of handle caching, and succeeded without the answer when the holder's node was drained.

**Cause.** That node answered when the lease left it.

**Fix.** After a break, the rename probes the record again, for up to three rounds, since other clients can keep getting leases.

**Cost.** One probe after each rename that has broken a lease.

**Tests.** `test_rename_awaits_a_break_that_has_moved`.
