# The loss of the client link evicted its node

**Found by** the tests with two links, which then changed the hosts' ARP setting, and by a reviewer (a model) of that change.

**Cause.** By default, Linux answers ARP for every address on every link. With both links on one segment, the peers could
therefore reach the peer address through the client link, and kept using it after its loss.

**Fix.** For 4 s after that loss, the node announces each IPv4 address of its host on the link that has it.

**Test.** `test_loss_of_the_link_that_answered_arp_for_the_peer_address_evicts_no_node`. All tests use the default setting again.
