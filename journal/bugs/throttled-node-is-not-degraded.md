# A throttled node is never degraded

**Found by** an independent test (a model) of failovers.

**Symptom.** A node that lacks processor time is not found [degraded](../../docs/overload.md#a-degraded-node), and slows the files
that it manages.

**Cause.** A node measures only its own probes, which it sends and gets answered while it runs. Neither its timer's lateness nor
its peers' measurements count.

**Open.** Not attempted.

**Expected failure.** `test_throttled_node_is_degraded`.
