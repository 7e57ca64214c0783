# A recursive watch wrote to its handle after a move had freed it

**Found by** the simulator: one of 600 seeds aborted with a corrupted heap, and Valgrind showed the cause. It came from the fix that applies a path's access to watches.

**Cause.** An event woke the watch after its handle's export. Its access check counted as a call of the handle, which the end of the move freed meanwhile.

**Fix.** The check needs only the path, and keeps no reference to the handle.

**Test.** `WatchTest.AccessCheckOfARecursiveWatchKeepsNoReferenceToTheHandle`.

**The same mistake.** The check after a change of the user's groups, and the lookup of a directory that is being renamed (also in 0.4.0),
need the handle. Both now wait for the end of a move. They have no directed test; a node checks that a discarded handle has no call,
so the simulator's runs report each such case.
