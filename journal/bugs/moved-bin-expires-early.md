# The deletion of a quota's directory shortens the period of its bin

**Found by** an independent test of [the fix that moves such a bin](inner-bin-keeps-directory.md), which caused it. No release has it.

**Symptom.** A quota is in a share with 365 days, and that is in a share with 1 day. Someone deletes the empty directory through the outer share.
Other users' deleted files then expire after a day, in a bin that the inner share cannot reach. With the periods exchanged, a deletion through the
inner share has that effect. A read-only directory in the bin also made each such deletion fail.

**Cause.** The files went to the bin of the deleter's share. An inner bin has the longest period of the shares that contain it, and a top directory's bin
only that of its own shares. The mover also deleted without clearing the read-only attribute, unlike the expiry.

**Fix.** The files go to the nearest top directory whose period is not shorter. If the deleter's share has none, the deletion fails with
`DIRECTORY_NOT_EMPTY`, and the log says why. The mover and the expiry share `GetRetentionDays` and `DeleteBinEntry`.

**Cost.** One scan of the shares for each deletion that finds an inner bin. On CephFS, a read-only file in that bin still prevents the deletion.

**Tests.** `test_deletion_of_a_quota_shortens_no_period`, `test_quota_with_a_read_only_directory_in_its_bin_can_be_deleted`.
