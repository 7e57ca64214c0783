# A directory's lease is broken late

**Found by** `check_continuity.py --failover`.

**Symptom.** A cached listing misses a change beside a failed link, for 4.5 s in tests, and for 1 s if it was made through a link
in another directory.

**Cause.** No change waits for the break, and its report waits on a failed link until an eviction. A write is reported only to the
directory of the handle's name.

**Fix.** The recipient acknowledges each report and break. After 0.1 to 0.2 s without that, the sender repeats it through up to three other
members ([why](../directory-leases.md#no-change-waits)). In a cluster of two, a node with leases probes its peer over that connection, and has none while no echo comes. A listing with a hard or symbolic link ends its lease at once.

**Cost.** One more message per batch of reports, only in directories with leases; with two nodes, 20 messages a second per node with leases. A directory with links is not cached under a lease.

**A partition of several nodes.** When two of five nodes were cut off together, no member could relay their reports and none suspected them, so a
listing on the larger side stayed stale until the eviction, for 2.7 s. A node now ends its leases when it has not heard any one member for 1.5 s, instead
of only without a majority. It then grants none until that member is heard or evicted. `BothSidesOfAPartitionAreIsolatedWithinTwoSeconds` tests it.

**Limit.** If heartbeats pass, but no member's TCP link reaches the recipient, the break waits for the link or an eviction. The holder
cannot tell that from no change, and a change that waited for it would wait for every silent node.

**Tests.** `test_break_is_in_time_beside_a_failed_link` and `test_lease_does_not_hide_a_write_through_another_name`. The former expected failure of the first name
wrote before its lease was granted, so it awaited a break that was not due. It now writes afterwards, and fails on 0.4.0.
