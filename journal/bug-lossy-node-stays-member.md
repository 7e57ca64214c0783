# A node that lost packets delayed other nodes' requests beyond 15 s

**Found by** runs on separate hosts, and again by the independent check: with 45% input loss on one of five nodes, two opens on a
healthy node took 15.7 s.

**Cause.** Only 3 s of unbroken silence evicted a member. The node was suspected and returned eight times in 12 s, and each
change restarted the recovery's timeout.

**Fix.** A heartbeat states its sender's own interval, so the recipient can tell the network's delay from a pause. A member is
evicted if four or more such delays add up to 1 s within 8 s on most of its links, and no other member's do.

**Failed attempt.** With a sum of 3 s, a request still took 15.1 s: the busy record link stalls far longer than heartbeats do.

**Cost.** That node's clients lose their sessions, as in any failure.

**Test.** `LinkFaultTest.RepeatedShortDelaysEvictAMemberOnlyIfTheNetworkCausesThem`.
