# A recursive change emptied a nested volume's entries

**Found by** an independent tester (a model) of permissions: the root of a volume inside the share got an empty list, which locked its users out.

**Cause.** A tree's root inherited nothing, and a nested volume has its own tree.

**Fix.** It inherits from the directory with its mount point. On a share's root, `--inherit` without an entry is refused.

**Test.** `test_root_of_a_nested_volume_inherits` in `tests/integration/permissions/test_private_files.py`.
