# An outsider's new file gave its directory's group rights to all users

**Found by** an independent test of access control (a model): every user read a file in a drop box of mode 0773.

**Cause.** [The earlier fix](new-file-takes-share-group.md) covered only members and the owner. Any other creator's file had the directory's
group bits with the share's GID.

**Fix.** A new file takes the directory's group whenever that group's rights differ from the others'. For group 0 without a default ACL, its
group bits are reduced to the others' instead.

**Cost.** If that group cannot write the directory, the daemon creates the file and changes its owner.

**Test.** `test_file_in_a_drop_box_gives_no_group_right_to_all_users`.
