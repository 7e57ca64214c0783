# Two defects of GlusterFS reach clients

**Found by** an independent test (a model) of storage.

**Symptom.** On GlusterFS only about 90 of a user's groups count, and a directory that moves into its former subdirectory can
appear absent.

**Cause.** Its client passes about 90 groups to the brick. It also keeps a directory below its old parent after another host's
rename, and then refuses the lookup as a cycle. The files are intact.

**Open.** Not attempted. Passing only the groups that the file names would avoid the first.

**Expected failure.** `test_glusterfs.py`.
