# `migrate apply` gave every user the directory's group

**Found by** an independent tester (a model) of permissions and the operator's tools: a user whom Samba refused a share of mode 2770 could
read and delete its files after the migration.

**Cause.** A new share takes its directory's group, which all its users then have.

**Fix.** Without `force group`, the command sets GID 65534.

**Test.** `test_apply_gives_no_user_the_group_of_the_directory`.
