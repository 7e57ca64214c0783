# An upgrade step replaced every ACL below a directory

**Found by** an independent tester (a model) of upgrades, backups and permissions. The changelog told operators to repeat `acl set` with
`--recursive`, which made a private subdirectory public.

**First fix.** A Python script edited the entries through a node. A second tester broke it three ways: a client cannot tell a derived
descriptor from a stored one, so plain 0751 directories got ACLs; `set_acl` either protects a list or inherits anew; and files below a
directory without automatic inheritance have no `INHERITED` flag.

**Fix.** `godwit acl restrict-traversal` edits only stored entries, on the storage, and keeps the rest of the descriptor. Ignoring such
entries in the server was rejected: a Samba tree can have them on purpose.

**Test.** `tests/integration/permissions/test_traversal_upgrade.py`.
