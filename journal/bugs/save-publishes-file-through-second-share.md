# A save opened a file to the users of an overlapping share

**Found by** an independent test of access control (a model): a file of mode 0660 was readable through a share with another GID after a save.

**Cause.** The intersection took the saving share's GID for everybody.

**Fix.** It is a group like any other, so the result can be a conditional entry. Two modes with different groups, of which the document's is the
share's, get a descriptor too; a mode would lock the other group out. Asking whether an overlapping share exists would miss hard links
and bind mounts.

**Cost.** The POSIX permissions omit conditional entries, so programs on the storage get less from such a file.

**Tests.** `test_save_admits_nobody_through_a_share_with_another_gid`. `test_name_of_a_file_of_the_shares_group_restricts_no_other_group` asserted
the mode 0660, which is this bug. It now asserts that the group's members read and write.
