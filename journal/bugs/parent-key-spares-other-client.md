# A parent key spared another client's lease

**Found by** an independent test of the protocol's specifications.

**Symptom.** Two clients chose one key for a directory. One's change did not break the other's lease.

**Cause.** The tag of the spared lease was a hash of the key without the client's GUID.

**Fix.** It covers both.

**Cost.** Beside a node of 0.4.0, a client can get a break for its own change.

**Tests.** `test_parent_key_spares_no_lease_of_another_client`.
