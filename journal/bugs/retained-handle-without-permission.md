# A retained handle reconnected without permission

**Found by** an independent tester (a model) of the [retention of locks](restart-releases-smb-locks.md).

**Symptom.** A user who had lost write access to the share or the file reconnected a writing handle through another node.

**Cause.** Other durable handles are checked by their new open, but a retained one stays open.

**Fix.** Its access is checked against the present permissions of its own file before the session gets it. A denial closes it.

**Failed attempt.** The first fix checked the handle's path, and a second tester (a model) found two new bugs in it. It refused the handle of a replaced
file, so Linux opened the name and wrote into another client's saved document. It also refused a creator that had more access than its inherited ACL
grants. Now only the share restricts a retained creator. One that opens its file again needs no right to change the owner or the ACL.

**Tests.** `test_reconnection_needs_the_permission` and the two that follow it, in tests/integration/smb/test_retained_locks.py.
