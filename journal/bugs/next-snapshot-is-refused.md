# The next snapshot at a path was refused

**Found by** an independent tester (a model) of access control, with writable mounts in the snapshot directory.

**Cause.** A client that entered such a mount by path still gave it a volume ID, although [no check covers it](snapshot-is-nested-volume.md).

**Fix.** Its record has no volume ID, like that of a read-only snapshot. An older record is replaced when it no longer matches.

**Test.** `test_the_next_snapshot_at_a_path_is_served` in `tests/storage/test_share_roots.py`.
