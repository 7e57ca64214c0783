# A planned move of an address left SMB logons without an answer

**Found by** an independent tester (a model) of the operator's tools, with the `interface` backend.

**Symptom.** In a stop or a forced drain, desktops reconnected before their address had left. Their logons got neither an answer nor a reset, so
their retained locks expired after 14 s.

**Cause.** The next holder resets only the connections that it knows. A holder published them each second, and at a successful logon.

**Fix.** A holder publishes them once more as it stops accepting clients. The next holder applies that list at each of its five announcements, because it can
arrive after the assignment.

**Cost.** One message to each member per released address.

**Test.** `test_planned_move_resets_connection_without_a_session`.

## A retaken address

**Found by** an independent tester (a model) of this fix, with SIGTERM to 22 of 24 nodes on slow storage.

**Cause.** Each view can cancel a move, so a node released and retook its address. A logon's reset in between was lost, and the node had no received list with its own connections.
Its first update also replaced the published list, as did that of any new holder, although the address could move again before a client had answered its tickle ACK.

**Fix.** A releasing node keeps its list as a received one. A holder publishes the previous holder's connections with its own until its last announcement.

**Tests.** `NodeThatRetakesAnAddressTicklesItsOwnClients` and `SecondMoveTicklesTheClientsOfTheFirstHolder`.
