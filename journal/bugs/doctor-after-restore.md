# `doctor` reported that a share conflicts with itself

**Found by** an independent tester (a model) of upgrades and backups, in 77 of 192 runs within 0.5 s of a restore.

**Cause.** It listed the volumes before the registrations that follow a restore, and compared an old ID with the new record.

**Fix.** It completes a volume's registration before it checks that volume.

**Test.** `test_doctor_finds_no_conflict_after_a_restore`, which repeats the race.
