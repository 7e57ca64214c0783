# A user on large share lists could not be removed

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** With 16 shares that each listed 3,000 users, `user remove` failed with `transaction_size` and the user
still logged on.

**Cause:** The removal rewrites every share that lists the name, and a transaction has at most 1 MiB. So do `group
remove` and a domain's rename.

**Fix:** The limit no longer applies to the cluster's own database, which no client can name and whose total size is
limited. Several transactions would have left a renamed account's rights with its old name after a failure.

**Cost:** Such a removal is one large log entry.

**Test:** `test_user_is_removed_from_lists_of_several_mebibytes` in
tests/integration/administration/test_large_changes.py.
