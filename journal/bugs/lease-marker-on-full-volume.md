# On a full volume, `godwit lock` failed, and made a stop lose every session

**Found by** an independent tester (a model) of the clients.

**Cause.** A node creates a `.client-lease` file when a client relies on its lease. Without a free inode, it refused that client,
and as a destination all sessions of such a node.

**Fix.** On a full volume, the node extends its lease file by a hole instead.

**Failed attempt.** A hard link of the `.host` file: a full XFS volume refuses that too.

**Cost.** Until that node restarts, its crash releases its locks after 3.5 s instead of at once.

**Test.** `test_lock_command_outlasts_a_drain_on_a_full_volume`.
