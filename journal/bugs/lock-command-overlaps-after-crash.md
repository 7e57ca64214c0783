# A command of `godwit lock` ran under the next holder's lock

**Found by** a model that read the manual for stated limits. A proof of death releases locks within
milliseconds. A holder that was cut off, or merely slow, went on until its lease ended. So did a command whose `lock-guard` was
paused, and the descendants of one whose guard was killed.

**Cause.** The client relied on a lease that a crash could shorten. Only the guard enforced that lease, and its exit closed the
connection in an orderly way, which releases at once.

**First attempt.** `godwit lock` waited 3 s after any node had left. That protected only against another `godwit lock`.

**Fix.** An echo can state that its client relies on the lease. The node then keeps a marker file, and the others release its
locks only when its lease has ended, also with proof of death. A planned move gives the destination such a marker. The
launcher kills the command at the lease's end too. A killed guard's connection is reset, so its session lasts 10 s.

**What no client can prevent.** If both processes are killed or paused, nothing of `godwit` runs that could signal the
descendants. An unprivileged process cannot make the kernel do so. The fencing token covers that case.

**Cost.** While a command runs, and for 3.5 s after it, a crash or stop of its node releases that node's locks and addresses after
3.5 s instead of at once.

**Tests.** `test_other_client_waits_for_holder_that_misses_the_crash`, `test_command_ends_with_the_node_while_the_guard_is_paused`,
`test_lock_outlasts_the_command_if_the_guard_is_killed` and `test_moved_session_keeps_the_lease_of_its_previous_node` in
`tests/integration/cli/test_lock_processes.py`.
