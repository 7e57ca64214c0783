# A durable handle reconnected after its user had lost the access

**Found by** an independent test of access control (a model): through the same node after the loss of the backup role, and through another node after the file's
directory was closed.

**Cause.** Only a moved handle was checked, and only against its file's own entries.

**Fix.** A handle is also checked if its user's token has changed. The check covers its path and a stream's rights, and a handle with backup
intent needs the role even if it has created its file.

**Cost.** A path lookup for each such reconnection.

**Tests.** `test_reconnection_through_another_node_needs_the_path`, `test_reconnection_with_backup_intent_needs_the_role`.
