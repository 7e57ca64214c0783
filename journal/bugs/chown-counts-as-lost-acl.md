# A `chown` left a file to its former owner

**Found by** an independent tester (a model) of the fixes of permissions: after a `chown` on the storage, the new owner had no access, and
the former one took the file back.

**Cause.** The test for [a lost POSIX ACL](copy-loses-posix-acl.md) also held for other IDs.

**Fix.** It requires the descriptor's Unix IDs. Where both the descriptor and the mode apply, only the POSIX owner or an administrator
changes the entries.

**Test.** `test_chown_supersedes_a_descriptor_that_needs_no_posix_acl`.
