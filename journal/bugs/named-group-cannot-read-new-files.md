# The members of a directory's named group could not read each other's new files

**Found by** an independent comparison of the fixes of access with 0.4.0. The directory was root's, with mode 0750, an entry for the group, and no default ACL.

**Cause.** [The fix for drop boxes](outsider-file-takes-share-group.md) reduced the group bits to the others' for every directory of group 0.

**Fix.** If only named entries admit users, the bits that all of those have remain.

**Cost.** None.

**Tests.** `test_new_file_admits_a_named_group_only_if_nobody_else_can_traverse`.
