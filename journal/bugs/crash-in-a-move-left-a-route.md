# A crash during a move left a route on its host

**Found by** an independent test of [the fix that adds this route](failback-without-route-reset-connections.md). It was
never released.

**Symptom.** Each such crash left another route to the public subnet. Until its next boot, a host without an address there
sent its own packets for that subnet past its router.

**Cause.** An IPv4 route has no lifetime, and only the process that had added it knew its random metric.

**Fix.** These routes have a protocol number of their own, by which a start and a stop remove them with the addresses.

**Test.** `test_start_removes_the_route_of_an_interrupted_move` in tests/integration/smb/test_connection_move_faults.py.
