# Another cluster's replica of 0.1.0 counted as proof of a rollback

**Found by** two independent testers (models), of the operator's tools and of their leads. After the procedure for a lost cluster
directory, a node with a replica of 0.1.0 exited with `was rolled back`. The recovery that it recommended replaced the new cluster's data.

**Cause.** Such a replica has no cluster ID, and was assumed to be this cluster's.

**Fix.** It is this cluster's only if it has a transaction ID in common with the log. Reading the procedure showed a second loss: each node
erased its replica, which had every commit since the last backup. A foreign replica is now written to a backup first, and the manual
restores that.

**Test.** `test_new_cluster_directory_backs_up_the_old_replica` in `tests/integration/test_lost_log.py`.
