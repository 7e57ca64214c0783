# A restore without POSIX ACLs dropped a denial

**Found by** an independent tester (a model) of the fixes of permissions: after `rsync -aX`, a denied user read a file that everybody else
may read.

**Cause.** The test for [a lost POSIX ACL](copy-loses-posix-acl.md) considered only the group's bits.

**Fix.** It also considers denials.

**Test.** `test_copy_without_posix_acl_keeps_a_denial`.
