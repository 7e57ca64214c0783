# A `chmod` on the storage did not restrict some descriptors (J21, J22, D35)

**Found by** reading the journal, and then reproduced on a tree that Samba had written with `acl_xattr:ignore system acls`: after
`chmod 600`, colleagues still read the file. Samba refuses them, because it accesses files as the user.

**Cause.** That setting stores version 3, whose digest covers Samba's own translation of the mode and cannot be recomputed.

**Fix.** Version 2 or 3 is superseded if it lets others read or write while the mode lets only the owner. Samba never leaves that state. A
descriptor for the owner alone stays, so home directories keep their inheritance.

With any other restricted mode, both the descriptor and the POSIX permissions must allow a read or write, as under Samba. A save, or a
change of the owner, stores their intersection.

**Still open.**

- Version 1. A large descriptor on ext4 has that version and mode 0600 when neither the digest nor the POSIX ACL fits, so the same rule
  would lock users out of stored files. Writing the old digest first was rejected too: a crash then loses the descriptor.
- On NFS, a direct writer can store `user.NTACL` for a future mode. A keyed digest would prevent it, but the descriptors that exist have none and
  must stay trusted, so the writer would forge one of those.

**Tests.** `test_chmod_supersedes_sambas_descriptor`, `test_chmod_takes_write_access_from_a_descriptor_without_digest` and
`test_chmod_of_a_file_without_digest_outlasts_a_change`. Expected failures: `test_chmod_supersedes_a_descriptor_of_version_1` and
`test_chmod_does_not_activate_a_user_attribute_of_a_former_writer`.
