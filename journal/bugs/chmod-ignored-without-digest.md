# A `chmod` on the storage did not restrict some descriptors (J21, J22, D35)

**Found by** reading the journal, and then reproduced on a tree that Samba had written with `acl_xattr:ignore system acls`: after
`chmod 600`, colleagues still read the file. Samba refuses them, because it accesses files as the user.

**Cause.** That setting stores version 3, whose digest covers Samba's own translation of the mode and cannot be recomputed.

**Fix.** Version 2 or 3 is superseded if it lets others read or write while the mode lets only the owner. Samba never leaves that state. A
descriptor for the owner alone stays, so home directories keep their inheritance.

With any other restricted mode, both the descriptor and the POSIX permissions must allow a read or write, as under Samba. A save, or a
change of the owner, stores their intersection.

**Version 1** remains if the digest finds no space, or if a node fails during a change. It has no field for a digest, but Samba accepts any nonzero value of its
first pointer. That now holds 31 bits of the digest or, during a change, the mode before and after the next step. So a `chmod` supersedes it, unless it restores the state
before an interrupted change, which cannot be told from a failure one call earlier. A version 1 of 0.2.0 has no such value. The POSIX permissions limit it if they are narrower than any
that 0.2.0 would have derived from it: the mask hides a right of an entry, or the mode lacks one that everybody has.

**Rejected.** Limiting every version 1 by the POSIX permissions: a large descriptor on ext4 has mode 0600 when its POSIX ACL does not fit, so its users would be locked out.
Writing the old digest first: a crash then loses the descriptor.

**Cost.** One more call for some changes on storage without POSIX ACLs.

**Still open.** On NFS, a direct writer can store `user.NTACL` for a future mode. After the `chmod`, that file's owner, mode and attributes equal those of a file whose descriptor 0.2.0 has
stored, as the test shows by copying one. So no rule refuses the first and opens the second. A keyed digest, or a mode bit that only the owner can set, would need a conversion of every
existing descriptor. The digest would also have to cover the inode number, so that a restore would invalidate it; a write clears the set-ID bits, and the sticky bit marks a creation.
The change time is the one further field that a direct writer cannot forge, so a later attempt considered, on paper, trusting an unkeyed descriptor only on a file that has not changed since the upgrade.
But a restore, a link or a direct rename changes that time too, and would lock everybody but the owner out of a file of 0.2.0.

**Tests.** `test_chmod_supersedes_sambas_descriptor`, `test_chmod_takes_write_access_from_a_descriptor_without_digest`,
`test_chmod_of_a_file_without_digest_outlasts_a_change`, `test_chmod_supersedes_a_descriptor_of_version_1`,
`test_chmod_supersedes_a_descriptor_whose_digest_has_no_space` and `DirectChmodSupersedesTheDescriptorOfAnIncompleteChange`. Expected failure:
`test_chmod_does_not_activate_a_user_attribute_of_a_former_writer`.
