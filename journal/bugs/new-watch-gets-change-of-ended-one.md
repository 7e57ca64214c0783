# A new watch got the creation of a file, but not its removal

**Found by** the simulator, with seed 61068084 of 83044e50: a watcher's list kept a name that did not exist.

**Cause.** A held link delayed a change for a node's last watch of a directory. That watch ended, so the later changes were not sent. A new watch then got the delayed one, and became active too soon for an overflow.

**Fix.** A node that learns of a subscription overflows it if it matches an unacknowledged change that no other subscription of that peer has covered since.

**Cost.** Up to 16 unacknowledged messages' changes stay in memory for each peer.

**Test.** `NotifierTest.DelayedChangeForAnEndedWatchOverflowsTheNextOne`.
