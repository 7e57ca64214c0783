# A break's timeout cut a write-back off

**Found by** an independent test of file data and its caches, and one at scale.

**Symptom.** A holder answered a break at once, but a rate limit, its queued writes to another file, or a storage outage of 40 s delayed its cached
writes. The lease expired, the opener read a mixture, and the remaining writes failed.

**Cause.** The 35 s were real time from the notification.

**Fix.** They run on the [serving clock](../serving-clock.md), restart with each write under the lease, and stop while the node holds the client's
frames or executes its cached writes. During a break, the client's frames are exempt from its user's rate limit, for up to 60 s of service time at
once and a tenth in the long run.

**Rejected.** Charging exempt frames as debt, which would block the user's next request for up to a client's timeout.

**Cost.** A holder that keeps writing to the file delays the opener for as long, as a handle that denies sharing could. Held frames and a blocked write stop the time for at most 300 s
since the last write. The first version had no such limit, and an independent test showed a silent holder whose rate-limited writes to another file kept an opener waiting. Each break has a timer per second.

**Tests.** `test_only_a_silent_holder_loses_its_lease`, `test_rate_limit_delays_no_acknowledgement`, `ServingClockTest`,
`DelayOfABreakEndsUnlessItsClientWrites`.
