# A throttled node is never degraded

**Found by** an independent test (a model) of failovers.

**Symptom.** A node that lacks processor time is not found [degraded](../../docs/overload.md#a-degraded-node), and slows the files
that it manages.

**Cause.** A node measures only its own probes, which it sends and gets answered while it runs. Neither its timer's lateness nor
its peers' measurements count.

**Fix.** A probe tells its recipient if that was late in the prober's previous period while another peer was prompt. Two such probers make a period count against the node.

**Rejected.** The timer's lateness: under a quota the timer falls into step with the intervals of running, and a loaded host makes all of its nodes late.

**Failed attempt.** Counting every accusation. One follows a period that the node has counted itself, so outages of 2 s in every 6 s degraded it.

**Cost.** One bit per probe.

**Test.** `OnlyTheThrottledNodeIsDegraded`.
