# A public address stayed on a dead link

**Found.** By an independent tester (a model) of membership and fencing. With a separate peer network, an address was
unreachable for as long as `public_interface` had no carrier.

**Cause.** Only a failed set-up made a node ineligible, and adding an address needs no carrier.

**Fix.** A node is ineligible after 2 s without a link, which hands its native sessions over. After 4 s it gives up its
addresses even if they have SMB sessions.

**Cost.** SMB clients must reconnect after an outage of over 4 s of one node's link.

**Test.** `test_address_leaves_a_dead_link_despite_an_smb_session_and_returns`.
