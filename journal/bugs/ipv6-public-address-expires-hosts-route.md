# An IPv6 public address took the host's own route with it

**Found by** an independent check of recorded histories on IPv6. 3 s after a drain or a crash of the daemon, a host with an address from SLAAC or DHCPv6 reached no neighbor, and was evicted.

**Cause.** Each renewal of the public address gave its 3 s to the kernel's route for that prefix, which the host's own address shares.

**Fix.** The address has `IFA_F_NOPREFIXROUTE`, and a route of its own with a high metric and the same lifetime.

**Rejected.** With `IFA_RT_PRIORITY` the kernel would still modify the first route that has the prefix (from memory of its source; not run).

**Cost.** One more netlink call per renewal.

**Test.** `test_public_address_leaves_the_lifetime_of_the_hosts_route`.
