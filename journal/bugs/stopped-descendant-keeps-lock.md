# A stopped descendant kept the lock of a terminated `godwit lock`

**Found by** an independent tester (a model) of the fixes to the clients. After SIGTERM, `godwit lock` waited
forever.

**Cause.** A stopped process acts on SIGTERM only when it continues, and the guard sent no SIGCONT.

**Fix.** SIGCONT follows each such signal, or the resume if the session is disconnected.

**Tests.** `test_termination_ends_stopped_process` in `tests/integration/cli/test_lock_processes.py`.
