# The first port that returned after a switch's outage reset all other clients

**Found by** an independent test of the core. No node had failed.

**Cause.** A node without a carrier has 4 s to hand its clients over. They had passed while no other node could take them.

**Fix.** They also count from the view in which another member has a link.

**Cost.** None for the failure of one port.

**Test.** `FirstLinkThatReturnsForcesNoOtherNodeToReleaseAtOnce`.
