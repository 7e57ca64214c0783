# An interrupted lock request released another lock

**Found by** an independent tester (a model) of the clients and commands. After Ctrl-C in a shared request on
the range of the handle's exclusive lock, another client got a shared lock.

**Cause.** The client undid the grant with an unlock, which releases an exclusive lock first.

**Fix.** The undo sets `UnlockRequest.prefers_shared`. Deferring the undo in the client was rejected: the
surplus shared lock would forbid the handle's own writes.

**Tests.** `test_interrupted_shared_lock_leaves_exclusive_lock` in
`tests/integration/protocol/test_python_outcomes.py`.
