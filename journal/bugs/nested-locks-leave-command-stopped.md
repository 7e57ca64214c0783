# Nested `godwit lock` commands left their command stopped

**Found by** an independent tester (a model) of the clients and commands, after 12 to 51 resets of both connections.

**Cause.** The outer guard [recorded the command as already stopped](lock-leaves-new-group-stopped.md). The inner one then continued it, and the outer one stopped it for good.

**Fix.** The guard reads the state again when the process's ancestors have stopped, and either stops it or records it, never both.

**Test.** `test_resume_continues_a_process_that_its_parent_has_continued` in `tests/integration/cli/test_lock_environment.py`.
