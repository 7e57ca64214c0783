# A paused `godwit lock` reported a finished command as terminated

**Found by** an independent tester (a model) of the clients and commands. It exited with 7 although the
command had exited with 0 under the lock.

**Cause.** The deadline's timer ran without regard to the command's exit.

**Fix.** Children are reaped before each termination, and an ended command is not terminated. The close still
proves that the lock was held.

**Tests.** `test_command_that_ends_during_a_pause_keeps_its_exit_code` in
`tests/integration/cli/test_lock_processes.py`.
