# `migrate apply` dropped the permissions in Samba's databases

**Found by** an independent tester (a model) of permissions and the operator's tools: shares with `acl_tdb`, or with share permissions,
admitted users whom Samba refused.

**Cause.** The command read only `smb.conf`, and took those modules for harmless.

**Fix.** It creates neither kind without `--ignore`. It looks for the share's key in `share_info.tdb`, which only a run on Samba's host can
do.

**Test.** `test_share_with_stored_permissions_needs_consent` and `test_share_cannot_lift_a_restriction_of_the_server`.
