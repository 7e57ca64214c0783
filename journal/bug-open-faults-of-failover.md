# Faults that the last fixes of failover left or caused

**Found by** an independent tester (a model) of the fixes of failover. No fix has been tried yet; the causes come from reading the code.

| Fault | Cause | Expected failure |
|---|---|---|
| A session's end keeps its locks while its open waits for a silent node | Only a forced move withdraws requests | `test_logoff_releases_locks_although_an_open_waits_for_a_silent_node` |
| A waiting creation, link or ACL change costs its session in a stop | Name locks and probes are not withdrawn | That of a waiting write |
| A cancelled waiter still blocks a free range | `RemoveHeldWaiter` keeps its scope | `test_cancelled_waiter_does_not_block_a_free_range` |
