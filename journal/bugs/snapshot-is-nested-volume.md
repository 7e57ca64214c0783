# An expired snapshot failed `doctor`

**Found by** an independent tester (a model) of upgrades: each rotation of snapshots that are mounted in `smb.snapshot_directory` needed a
`share set --adopt-directory`.

**Cause.** The [fix for missing mounts](missing-nested-mount.md) records every mount inside a share.

**Fix.** Those in the snapshot directory are neither recorded in advance nor checked. No client can save below them.

**Test.** `test_an_expired_snapshot_is_no_missing_volume`.
