# The second handle of a lease could not reconnect

**Found by** an independent test of moves. It belonged to another user after a crash, or the first handle had moved and been broken.

**Cause.** The first handle's restored open ended the second's guard. A lease with write caching could not join its broken part.

**Fix.** The restored caching entry replaces the write caching of all the file's guards. A handle joins an earlier part of its lease in that part's state.

**Test.** `SecondSharesHandleOfALeaseJoinsTheRestoredOne`.
