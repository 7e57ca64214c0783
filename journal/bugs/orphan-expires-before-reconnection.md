# A crashed node's handles expired while their clients could not reconnect

**Found by** an independent tester (a model) of the limits.

**Symptom.** A storage outage of 75 s that began just after a crash ended all 40 of that node's durable handles. With 50,000 handles and 20 ms per storage call, the reconnections took 79 s, and 6,786 handles expired.

**Cause.** An orphan's timeout ran in real time.

**Fix.** It runs on the [serving clock](../serving-clock.md), and a master lets no orphan expire within 10 s after it has restored one. An orphan that is not enforced delays nobody, and the enforcement stays in real time.

**Cost.** An orphan can outlast its timeout for as long as other reconnections continue.

**Tests.** `RestorationTest.OrphanOutlastsAStorageOutage` and `OrphansExpireOnlyAfterTheReconnectionsHaveEnded`.
