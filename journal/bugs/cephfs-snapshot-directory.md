# Clients could change CephFS's snapshots

**Found by** an independent tester (a model) with the Linux client. After a failed `mkdir .snap`, that name was listed, and any user could create, rename
and delete snapshots through it.

**Cause.** CephFS resolves `.snap` without listing it, and the attempt's claim added the spelling to the directory's record.

**Fix.** On CephFS a lookup of `.snap` fails with `OBJECT_NAME_INVALID`. Previous versions have their own roots. A mount with another
`snapdirname` is not covered.

**Test.** `tests/storage/test_ceph_names.py`.
