# A clock that was ahead let a save publish a private document

**Found by** an independent test (a model) of histories under faults, with one host's clock an hour ahead.

**Cause.** Once a name's previous entry had expired on a node, the next one had that node's wall time as its version. A node that had joined
later still held the previous entry, with a higher version. It dropped the new one, and the window ended too early.

**Fix.** A version exceeds every one that its publisher has learned of, and a joining node learns the members' highest before it publishes.

**Cost.** A private removal on a node that has just joined waits for the members' first answer, which its publication would also need.

**Test.** `RemovedEntriesTest.EntryFromAClockAheadDoesNotOverrideALaterOne`.
