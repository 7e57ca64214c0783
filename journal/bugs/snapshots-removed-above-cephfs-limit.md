# Above CephFS's limit, every scheduled snapshot was removed and none taken

**Found by** an independent test of [the fix for that limit](snapshots-stop-at-cephfs-limit.md), which caused it. A share's parent directory had 100 snapshots. Each repetition of the job, every 10 minutes, removed one of the share's snapshots, until none remained.

**Cause.** The fix assumed that one removal makes room. CephFS also counts the snapshots of a directory's ancestors, so a directory can be above the limit. A lowered limit has the same effect.

**Fix.** After a removal that made no room, the node removes no further snapshot of that directory until it has taken one. The job fails with the message that names `mds_max_snaps_per_dir`.

**Rejected.** Removing until there is room: a client cannot read the limit, so it cannot know whether its own snapshots suffice.

**Cost.** The first attempt costs the oldest snapshot, and so does that of each new recovery master's process. Above the limit the schedule stops, as in 0.4.0.

**Test.** `test_repeated_failure_above_the_limit_removes_no_further_snapshot`.
