# `mkdir -p` hid a failed creation

**Found by** an independent tester (a model) of the clients and commands. It exited with 0 after a failed
sync, and after a node's kill that left the directory without its ACL.

**Cause.** It ignored every error if a stat then found a directory.

**Fix.** It ignores only a name collision.

**Tests.** `test_mkdir_parents_reports_failed_sync` in `tests/integration/cli/test_file_failures.py`.
