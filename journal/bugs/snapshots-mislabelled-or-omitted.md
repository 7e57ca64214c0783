# Previous versions omit or mislabel snapshots

**Found by** an independent test (a model) of previous versions.

**Symptom.** Previous versions omit the snapshots of a CephFS subdirectory. Among undated snapshots of one time, a label can move
to the next.

**Cause.** Only the `.snap` of the share's root is listed. Snapshots of one time get consecutive seconds, which shift when one
expires.

**Open.** Not attempted.

**Expected failures.** `test_snapshot_of_a_cephfs_subdirectory_is_listed`, `test_label_keeps_its_snapshot_after_another_expires`.
