# Storage errors dropped an acknowledged deletion

**Found by** two independent testers (models). The file stayed if its unlink failed for one second, or if a node that had adopted
the deletion failed once to open the share's directory.

**Cause.** Both cases ended the deletion with a line in the log.

**Fix.** The node keeps its entry in the record and repeats the removal every second. Opens of the name wait meanwhile, and its directories
cannot be renamed. It gives up only if the storage denies the removal, a directory has got an entry directly, or nobody has
been told of the deletion yet.

**Tests.** `test_deletion_outlasts_unlink_errors` and `test_deletions_of_dead_node_outlast_errors_of_share_directory` in `tests/integration/test_durable_deletions.py`.
