# `godwit lock` signalled wrong processes in a PID namespace

**Found by** an independent tester (a model) of the fixes to the clients. It was a suspicion from reading the
code.

**Cause.** The IDs in `/proc` belong to the namespace that mounted it, which can be an outer one.

**Fix.** The tree is read with those IDs, and `NSpid` translates each descendant's.

**Tests.** `test_descendants_end_in_pid_namespace_with_outer_proc` in
`tests/integration/cli/test_lock_processes.py`.
