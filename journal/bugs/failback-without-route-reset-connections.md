# A failback to a host without a route reset the connections

**Found by** an independent test of recorded histories.

**Symptom.** With public addresses in a subnet of their own, the sockets' restoration failed with `Network is
unreachable`.

**Cause.** The destination connects the sockets before it has the address, and so its route.

**Fix.** It adds a route to the subnet with the lowest priority before the source yields, refuses if that fails, and
removes it after the move. After a crash in between, [the next start does](crash-in-a-move-left-a-route.md).
`SO_BINDTODEVICE` would avoid the route, but only for IPv4.

**Test.** `test_connections_move_to_a_host_without_an_address_in_their_subnet` in
tests/integration/smb/test_unmovable_clients.py.
