# A share could export a node's secrets or the cluster directory

**Found by** an independent test (a model) of the operator's tools.

**Symptom.** `share add` accepted a node's configuration directory, so an administrator's password sufficed to read
`cluster.secret`. Through a second mount, an ordinary user renamed the cluster directory.

**Cause.** Only the path of the cluster directory was compared.

**Fix.** A share may not overlap the configuration, the secret, the private key or the state of the node that adds it. The
cluster directory is also recognized by its inode number and that of its `incarnations`, which every mount has. Other directories of the host
can still be exported, as with any file server.

The first version of this fix compared `log`. An independent test of it found that a directory `log` on another new volume
can have the same numbers, and was refused.

**Cost.** Two lookups for each component of both paths, in `share add`.

**Test.** `tests/integration/administration/test_share_paths.py`.
