# One blocked call of the recovery master stops the cluster log

**Found by** an [independent check](../independent-check-of-speed-work.md) (a model), when `ceph-fuse` lost some requests. 0.4.0 has it too.

**Symptom.** The storage never answers one of the master's calls on the cluster log, and still answers its lease renewals. No commit, drain or
move of an address completes, and `node drain` and `node ban` outlast their `--timeout`. A released address had no holder for 259 s. Another
node's crash ended that: its locks were released after 5 s, and the member that appended its eviction became the master.

**Cause.** Another member takes over only to append an eviction or a death. The master's own eviction after 30 s is an append too.

**Fix.** A heartbeat states that an append of a view, a batch or an address assignment has taken 5 s. If the master's does, another member appends
a view 2 s later, and so becomes the master. The log has one winner per index, so the blocked append is then void. A read of the log that has taken 5 s is repeated.
The commands that change a mode fail at their `--timeout`.

**Regression.** An independent test found that slow appends were replaced too. With 0.5 s per storage call on all nodes, the master changed every 35 s and a commit starved for 75 s instead of taking 40 s.
A member now also waits eight times as long as its own reads of the log take. The append of a restore above 4 MiB, whose time depends on its size, replaces no master.

**Cost.** On FUSE, the kernel keeps the log's directory locked during the blocked call. That node then reads no view, and is evicted about 11 s later like any member
without storage. Its clients lose their locks, which they kept while the whole cluster waited.

**Limit.** Nodes that share one mount share that lock, so no member can append. A blocked append of a large restore still stops the log. The former expected failure had one mount; the tests have one per node.

**Tests.** `tests/storage/test_blocked_master.py`, `MasterWhoseAppendStaysBlockedIsReplaced`, `MasterIsNotReplacedIfTheStorageIsSlowForAllNodes` and `BlockedReadOfTheLogIsRepeated`.
