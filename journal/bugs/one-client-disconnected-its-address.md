# One client made a restart disconnect all clients of its address

**Found by** an independent test of planned moves and reconnections, and tests of the known issues.

**Symptom.** The triggers were an open previous version, a handle in a deleted share, a `TREE_CONNECT` to blocked
storage, and repeated wrong passwords. The restart exited with 0.

**Cause.** An address moved all or nothing, and after 10 s or one refusal, the node disconnected everybody.

**Fix.** A version's tree names its live root, so the destination can open it. A `TREE_CONNECT` is repeated there. From
a drain's fourth attempt on, a connection whose first logon takes 0.3 s is reset. For what remains, see [the
rules](../maintenance-without-disconnections.md).

**Test.** tests/integration/smb/test_unmovable_clients.py, and `StopDisconnectsOnlyTheBlockedConnection` and
`RestartWaitsForTheBlockedConnection` in tests/simulation/cluster/maintenance_test.cc.
