# A resume left a child stopped that was leaving the command's process group

**Found by** an independent tester (a model) of maintenance. After 60 to 600 resets of its connection, a command that kept
running `setsid -w` hung with the lock held.

**Cause.** The guard stopped the group, and then listed the processes outside it that were already stopped, which
[a resume must leave so](lock-leaves-command-stopped.md). A child that the signal reached inside `setsid()` looked like one.

**Fix.** That listing precedes the stop of the group. Only the command's first process is stopped before it.

**Cost.** The other processes stop one listing of `/proc` later.

**Test.** `test_resume_continues_a_process_that_was_changing_its_group` in `tests/integration/cli/test_lock_processes.py`.
