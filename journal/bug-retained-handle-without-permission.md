# A retained handle reconnected without permission

**Found by** an independent tester (a model) of the [retention of locks](bug-restart-releases-smb-locks.md).

**Symptom.** A user who had lost write access to the share or the file reconnected a writing handle through another node.

**Cause.** Other durable handles are checked by their new open, but a retained one stays open.

**Fix.** Its access is checked against the present permissions before the session gets it. A failure closes it.

**Test.** `test_reconnection_needs_the_permission` in tests/integration/smb/test_retained_locks.py.
