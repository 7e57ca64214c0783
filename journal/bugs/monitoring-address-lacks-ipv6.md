# An IPv6 monitoring address stops the daemon

**Found by** an independent test (a model) of IPv6 hosts.

**Symptom.** An IPv6 `monitoring.address` stops the daemon.

**Cause.** Debian's libcivetweb is built without IPv6. `--check` accepts the address.

**Open.** Not attempted.

**Expected failure.** `test_monitoring_address_can_be_ipv6`.
