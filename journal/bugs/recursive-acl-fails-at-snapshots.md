# `acl set --recursive` always failed on a share with a snapshot directory

**Found by** an independent tester (a model) of access control. It exited with 5 and asked for a repetition, which could not succeed.

**Cause.** That directory is read-only, and its refusal looked like any other.

**Fix.** A change of a snapshot's ACL by path gives `INVALID_DEVICE_REQUEST`, as for a symbolic link, which the command skips.

**Cost.** None measured.

**Test.** `test_recursive_acl_change_skips_the_snapshot_directory`.
