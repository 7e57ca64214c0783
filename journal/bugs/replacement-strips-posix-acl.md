# A replacement dropped a POSIX ACL that both files had

**Found by** an independent tester (a model) of the fixes of permissions: after a rename over a colleague's file with the same POSIX ACL,
only the user had access.

**Cause.** Since [different owners count](save-locks-out-owner.md), such files reached the intersection, which keeps only a mode.

**Fix.** Equal ACLs of one group need no intersection.

**Test.** `test_replacement_keeps_an_equal_posix_acl`.
