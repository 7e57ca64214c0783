# An outage at the end of a stop got a healthy host fenced

**Found by** the [sweep of outages at each step](../limits-under-faults.md#an-outage-at-each-step), with SIGTERM and with `node restart`, in four of four runs.

**Cause.** An outage extended a stop only while the node had clients. After its handover the node gave up at 30 s, and its exit blocked in a sync. Its record loop then counted as stuck, so the peers ran the fence agent
when the storage returned.

**Fix.** An outage extends every stop, by at most 120 s.

**Cost.** In an outage, SIGTERM of a node without clients also takes up to 120 s longer. A longer outage still ends in a fence, because the node cannot record its own death.

**Test.** `StopWithoutSessionsOutlastsAnOutage`.
