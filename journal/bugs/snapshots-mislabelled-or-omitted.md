# Previous versions omit or mislabel snapshots

**Found by** an independent test (a model) of previous versions.

**Symptom.** Previous versions omit the snapshots of a CephFS subdirectory. Among undated snapshots of one time, a label can move
to the next.

**Cause.** Only the `.snap` of the share's root is listed. Snapshots of one time get consecutive seconds, which shift when one
expires.

**Fix.** Undated snapshots of one time each get a later one from a hash of their path and inode number, usually within a minute. After
one expires, its label is not found. Only the last of them returns to the common time. An independent test found that a label still
passed on among 80 snapshots: one whose first hash had collided could draw an occupied time, and took it after the expiry. Each attempt now has its own range.

**Cost.** Such snapshots are no longer in the order of their names.

**Tests.** `test_label_keeps_its_snapshot_after_another_expires`, `test_no_label_is_inherited_while_many_snapshots_of_one_time_expire`.

**Open.** A version is a tree whose root is the share's copy. A subdirectory's snapshot has no such copy, so the tree would need a path prefix, a
traverse check of the live directories above it, and both in a handle's moved state. That was not built. The expected failure is
`test_snapshot_of_a_cephfs_subdirectory_is_listed`.
