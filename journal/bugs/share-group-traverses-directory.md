# Every user traversed a directory of the share's group

**Found by** an independent tester (a model) of permissions and the operator's tools: a directory whose entries named only the group with
the share's GID still let others open its older files.

**Cause.** Traversal also accepts the POSIX permissions, and every user has the share's GID.

**Fix.** For that purpose, the group's bits count only for its members.

**Test.** `test_group_with_the_shares_gid_admits_only_its_members`.
