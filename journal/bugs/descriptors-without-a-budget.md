# Shares and probes used up a node's descriptors

**Found by** an independent test of a user who connected 2,500 shares, and of native clients behind a firewall. The node could not open its log, and was evicted. A third test found that only 1,024 desktops could register with a node's witness.

**Cause.** A share's root, a probe and a witness connection were in no budget. A probe's connection request had no timeout, and the witness had a fixed limit.

**Fix.** All three share the connections' budget, and a connection request ends after 5 s. See [the design](../load-and-the-node-lease.md).

**Cost.** Each connected share displaces one connection.

**Test.** `test_connected_shares_leave_descriptors_to_other_clients`, `test_connections_beyond_1024_displace_no_other`, `ProbeWithoutADescriptorWaitsOrProvesNothing`.
