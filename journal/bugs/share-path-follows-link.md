# A symbolic link at a share's path was followed

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** A user renamed an inner share's directory away and an existing link to its name, and read another share's
files through it.

**Cause:** Only `share add` refused links, and any directory on the cluster directory's volume passes the check of the
volume.

**Fix:** A share's directory is always opened without following links.

**Cost:** A share whose path has become a link must be added again with its real path.

**Test:** `test_a_symbolic_link_at_the_path_of_a_share_is_not_followed` in tests/storage/test_share_roots.py.
