# A large POSIX ACL gave a corrupt descriptor

**Found by** an independent test (a model) of the documented limits, with 1,500 users in a directory's two ACLs.

**Cause.** The derived entries exceeded the 16 bits of `AclSize`, and the SMB query did not call `CanEncode`.

**Fix.** It fails with `INSUFFICIENT_RESOURCES`. No cost.

**Test.** `test_descriptor_beyond_the_size_of_an_acl_gives_an_error`.
