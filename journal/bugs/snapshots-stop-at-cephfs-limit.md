# Scheduled snapshots stopped at CephFS's limit of 100

**Found by** an independent comparison with Ceph's documentation. With 24 hourly and 90 daily snapshots, none was taken or removed after 76 days.

**Cause.** The rotation created before it removed, and returned at `EMLINK`. A failed hourly snapshot also skipped the daily one.

**Fix.** At the limit, the new snapshot replaces the oldest of its kind. If fewer than the configured count remain, the job fails with a message that names `mds_max_snaps_per_dir`. Both kinds are always tried.

**Rejected.** `share set` cannot refuse the schedule, because a client cannot read that limit, and a site can have raised it.

**Cost.** None.

**Test.** `test_schedule_continues_at_the_limit_of_the_storage`.
