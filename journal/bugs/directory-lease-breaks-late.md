# A directory's lease is broken late

**Found by** `check_continuity.py --failover`.

**Symptom.** A cached listing misses a change beside a failed link, for 4.5 s in tests, and for 1 s if it was made through a link
in another directory.

**Cause.** No change waits for the break, and its report waits on a failed link until an eviction. A write is reported only to the
directory of the handle's name.

**Fix.** The recipient acknowledges each report and break. After 0.1 to 0.2 s without that, the sender repeats it through up to three other
members ([why](../directory-leases.md#no-change-waits)). In a cluster of two, a node with leases probes its peer over that connection, and has none while no echo comes. A listing with a hard or symbolic link ends its lease at once.

**Cost.** One more message per batch of reports, only in directories with leases; with two nodes, 20 messages a second per node with leases. A directory with links is not cached under a lease.

**Limit.** If several links fail, so that none of those members reaches the recipient, the break waits for a link, a suspicion or an eviction. The holder
cannot tell that from no change, and a change that waited for it would wait for every silent node.

**Tests.** `test_break_is_in_time_beside_a_failed_link` and `test_lease_does_not_hide_a_write_through_another_name`. The former expected failure of the first name
wrote before its lease was granted, so it awaited a break that was not due. It now writes afterwards, and fails on 0.4.0.
