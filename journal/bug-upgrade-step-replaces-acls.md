# An upgrade step replaced every ACL below a directory

**Found by** an independent tester (a model) of upgrades, backups and permissions. The changelog told operators to repeat `acl set` with
`--recursive`, which made a private subdirectory public.

**Fix.** `examples/restrict_traversal.py` takes only the inherited right to execute. Ignoring such entries in the server was rejected: a Samba tree can have
them on purpose.

**Test.** `tests/integration/permissions/test_traversal_upgrade.py`.
