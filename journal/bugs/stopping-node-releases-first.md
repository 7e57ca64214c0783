# A stopping node released locks before it disconnected their clients

**Found by** an independent tester (a model) of the clients and commands. With a storage delay of 3 s, a
locked command wrote for 2 s under the next holder's lock.

**Cause.** The node published its proof of death, and only its exit closed the connections.

**Fix.** It shuts its client sockets down first, also in the clean exit after an eviction.

**Tests.** `test_stopping_node_disconnects_before_its_locks_are_released` in
`tests/integration/cli/test_lock_processes.py`.
