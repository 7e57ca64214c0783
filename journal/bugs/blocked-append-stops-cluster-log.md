# One blocked call of the recovery master stops the cluster log

**Found by** an [independent check](../independent-check-of-speed-work.md) (a model), when `ceph-fuse` lost some requests. 0.4.0 has it too.

**Symptom.** The storage never answers one of the master's calls on the cluster log, and still answers its lease renewals. No commit, drain or
move of an address completes, and `node drain` and `node ban` outlast their `--timeout`. A released address had no holder for 259 s. Another
node's crash ended that: its locks were released after 5 s, and the member that appended its eviction became the master.

**Cause.** Another member takes over only to append an eviction or a death. The master's own eviction after 30 s is an append too.

**Open.** No fix was tried. The master could stop its renewals after 30 s in one call of the log. But while that call is blocked its process cannot
exit, so only a fence that does not await the exit would release its locks.

**Expected failure.** `test_drain_ends_beside_a_blocked_append`.
