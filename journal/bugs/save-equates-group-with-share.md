# A save gave a group's file to all users

**Found by** an independent tester (a model) of permissions and the operator's tools: a file for the group with the share's GID became
readable for every user when it replaced one of mode 0660.

**Cause.** The intersection took the group's SID and its Unix SID for one account, but every user has the second.

**Fix.** An entry for the share's GID remains only if the other file has one too.

**Test.** `test_group_with_the_shares_gid_admits_only_its_members`.
