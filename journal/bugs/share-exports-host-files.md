# A share can export a node's secrets or the cluster directory

**Found by** an independent test (a model) of the operator's tools.

**Symptom.** `share add` accepts a node's configuration directory, and a second mount of the cluster directory.

**Cause.** `share add` accepts any directory of the host, and compares only its path with the cluster directory's. An
administrator owns root's files, and so reads `cluster.secret`. Through a second mount, an ordinary user renamed the cluster
directory.

**Open.** Not attempted. Refusing the configuration's directory alone would leave the rest of the host.

**Expected failures.** `test_share_gives_no_access_to_the_cluster_secret`,
`test_share_contains_no_second_mount_of_the_cluster_directory`.
