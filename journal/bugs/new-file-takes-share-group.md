# A new file gave its directory's group rights to all users

**Found by** an independent tester (a model) of the fixes of permissions: in a directory of mode 0775 for one group, every user could
overwrite new files.

**Cause.** They took the directory's bits, but the share's GID, which every user has.

**Fix.** They take the directory's group, if that has more rights than others and the creator is a member or the owner.

**Test.** `test_new_file_does_not_give_a_groups_rights_to_all_users`.
