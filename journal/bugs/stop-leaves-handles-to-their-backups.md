# A stop lost durable handles in races with its exit

**Found by** an independent tester (a model) of the [retention of locks](restart-releases-smb-locks.md).

**Symptom.** A reconnection failed, and so lost locks and cached writes, if an open was waiting at the node's exit, or if the client reconnected within about 30 ms
of the reset. A changed handle that shared nothing was lost if its connection had ended before SIGTERM. After a drain, a waiting open also closed the second handle of a locked lease.

**Cause.** The node exited with its disconnected handles, which were then restored as after a crash. That yields to any concurrent request. Breaks waited only for the handles that had locks.

**Fix.** A stopping node has its peers adopt those handles first. Breaks wait for every handle of a locked lease.

**Cost.** A stop takes up to 6 s longer. The handles that remain after that depend on their backups, as before.

**Tests.** `test_opens_that_wait_during_a_stop_take_no_lock` and `test_open_waits_for_every_handle_of_a_locked_lease` in
tests/integration/smb/test_retained_locks.py, and `test_changed_handle_that_shares_nothing_survives_a_stop`.
