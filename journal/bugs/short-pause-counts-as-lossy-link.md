# A short pause beside a lossy node got a healthy node evicted

**Found by** `EvictionSweepTest`, in 11 of 930 simulated runs.

**Symptom.** One node loses 45% of its packets, and another pauses for 0.6 s. The paused one, or a third, is evicted.

**Cause.** Of a failed link's ends, the one with more late links is evicted, and [a pause must not count](lossy-master-evicts-paused-node.md). It did in two ways. A resumed node sends
two heartbeats at once, and only the first stated the pause, so their reordering made it look like a delay of the link. And a silence counted while it lasted, before a heartbeat could explain it.

**Fix.** Both heartbeats state the pause. A silence without a further heartbeat counts from 1.5 s.

**Cost.** None.

**Limit.** In 2 of 5,760 further runs, only one link of the lossy node had been late at all. Nothing then distinguishes its ends, and the healthy one was evicted.
With real processes on a heavily loaded host, a lossy master still evicted a healthy node in 1 of over 100 rounds. That round kept no logs, and 96 further ones with logs did not repeat it.

**Test.** `EvictionSweepTest`: each failed link and each lossy node among three to five members, beside a join or a pause of each member at five times.
