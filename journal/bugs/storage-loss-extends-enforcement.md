# A node without storage kept a persistent lock for 17.5 s

**Found by** an independent test of the core. P3 allows 15 s.

**Cause.** The enforcement counted from heartbeats that the node sent until its eviction.

**Fix.** Each backup message says for how long the lease renewal is overdue, and counts as that much earlier.

**Test.** `EnforcementCountsFromTheFailureOfTheLeaseRenewal`.
