# Under `nohup`, SIGHUP ended a command's background processes

**Found by** an independent tester (a model) of the fixes to the clients. They got SIGTERM at the command's
normal exit.

**Cause.** The guard counted an ignored signal as an interruption.

**Fix.** It forwards such a signal, and does not count it.

**Tests.** `test_ignored_signal_is_no_interruption` in `tests/integration/cli/test_lock_processes.py`.
