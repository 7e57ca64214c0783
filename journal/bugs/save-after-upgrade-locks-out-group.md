# A save after the upgrade locked a group out

**Found by** an independent tester (a model) of the fixes of fencing and permissions: a file of 0.2.0 in a group's directory had mode 0600
after a save with a backup.

**Cause.** [New files take the directory's group](new-file-takes-share-group.md), and the intersection took that and the share's for
unrelated.

**Fix.** Every user is in the share's group.

**Test.** `test_name_of_a_file_of_the_shares_group_restricts_no_other_group`.
