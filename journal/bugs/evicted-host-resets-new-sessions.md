# An evicted node's host reset the sessions at its address's new holder

**Found by** an independent check of recorded histories, after an outage of a switch port for 3.4 s.

**Cause.** The daemon restarted without removing its public addresses, so its host answered for them until their lifetime ended.

**Fix.** A daemon removes all public addresses from its interface when it leaves the cluster, and when it starts. The second also covers a crash.

**Cost.** One netlink call per address at those moments. Nodes that share one interface lose their addresses until their next renewal, at most 1 s.

**Test.** `test_new_process_removes_the_addresses_of_its_predecessor`.
