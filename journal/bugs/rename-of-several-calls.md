# A crash between the calls of a rename left both names, or none

**Found by** an independent tester (a model) who reproduced the manual's limits. Without `RENAME_NOREPLACE` both names remained. On ceph-fuse a save over a
hard-linked file left no document. A review of the checker added a third case: a replacement kept the old letter case.

**Cause.** No survivor knew of the change.

**Fix.** Such a rename writes an intent first. A survivor completes it under the same name locks, or restores an unlinked target from its hidden link,
and requests for the names wait until then. A storage error between the calls starts the same recovery.

**Cost.** Three more syncs for each of these renames; on NFS and ceph-fuse that is every rename of a file without replace. They fail while the cluster
directory's volume is full.

**Tests.** `test_survivor_completes_rename_of_two_steps` and those of the change of case in `tests/integration/test_interrupted_renames.py`;
`tests/unit/files/name_recovery_test.cc` crashes after every event. The tree checker no longer accepts both names or either case, and the CephFS
scenarios use hard links again.
