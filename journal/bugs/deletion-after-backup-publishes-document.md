# A save by deletion published a document shortly after a save with a backup

**Found by** an independent tester (a model) of permissions.

**Cause.** The deletion kept the removed name's entry from the earlier rename without renewing it, so that entry expired before the save's second step.

**Fix.** Each removal renews the entry.

**Test.** `test_deletion_renews_the_name_of_a_save_with_a_backup`.
