# The command of `godwit lock` survived the loss of its lock

**Found by** an independent tester (a model) of the clients and commands. It kept writing under the next
holder's lock if `godwit` was killed and it had children or another user ID, or if the node died and it had
another process group, as under `timeout` or a nested `godwit lock`.

**Cause.** `godwit` signalled one process group. After its own death only `PR_SET_PDEATHSIG` acted, on one
process, and the kernel closed the connection at once.

**Fix.** After the grant, `godwit` forks a guard that keeps the session, is the command's subreaper and
signals all descendants. When `godwit` dies, the guard ends them before it disconnects. After an interruption,
the lock is held until the last descendant has ended. A guard beside the session's process was rejected: the
lock would be released while it was still killing.

**Cost.** One more process, and a scan of `/proc` for each signal. Killing the guard alone leaves a race of
milliseconds, and killing both processes leaves the command's children.

**Tests.** `test_descendants_end_before_the_release`, `test_other_process_groups_end_with_the_node` and
`test_command_ends_with_the_node_while_godwit_is_paused` in `tests/integration/cli/test_lock_processes.py`.
