# `godwit lock` killed processes that its command had not started

**Found by** an independent tester (a model) of the clients and commands, with `service & exec godwit lock ...` and a node's crash.

**Cause.** The launcher kills all its descendants, and a process keeps its children across `exec`.

**Fix.** A process with children forks a launcher that has none, and only forwards signals to it. A list of the inherited children would miss the orphans that they leave later.

**Test.** `test_inherited_child_survives` in `tests/integration/cli/test_lock_environment.py`.
