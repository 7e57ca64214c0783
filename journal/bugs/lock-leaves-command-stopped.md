# A resume left a command of `godwit lock` stopped

**Found by** an independent tester (a model) of the fixes to the clients. After a drain, `su -c` stayed stopped
with the lock held, and a bash script with job control ran its steps out of order. The tester also suspected
that an outer `godwit lock` continues what an inner one has stopped.

**Cause.** The signalling of all descendants, itself a fix, continued a parent before its children. The parent
saw the child's stop, and stopped itself or went on.

**Fix.** A parent is stopped first, and continued last. A process outside the command's group that was already
stopped stays so.

**Cost.** The stop of another process group waits up to 0.1 s for runnable parents.

**Tests.** `test_shell_with_job_control_sees_no_stop` and
`test_resume_continues_no_process_that_another_has_stopped` in `tests/integration/cli/test_lock_processes.py`.
