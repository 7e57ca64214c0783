# A durable handle was restored after a conflicting open

**Found by** an independent tester (a model) that checked recorded histories.

**Symptom.** The node of a deny-all writer with an RH lease was killed. A deny-write reader opened the half-written file and
closed it, and the writer's handle was then restored without any sign of the gap. A slow move to another node had the same gap.

**Cause.** While a handle is only a placeholder, its share mode is in no record. Write caching covered for that, because every open
breaks it. Handle caching is broken only by a share conflict, and there was none to find.

**Fix.** A placeholder keeps its share mode, and its node's caching entry has the bit `kPlaceholder`, from before the
real handle closes. Each open that is granted beside that bit has that node discard the placeholders that conflict with it, before it is
answered. An adoption is refused beside a conflicting open or delegation, and no other node gets an open delegation meanwhile.

**Rejected.** A real open for the placeholder conflicts with its own successor. Discarding it at any open would lose all readers of a
busy file in each crash.

**Cost.** While a file has a placeholder, its opens take one more round trip, and wait for that node if it is silent. A move takes one more too.

**Tests.** `test_only_a_conflicting_open_prevents_the_reconnection_after_a_crash` and
`test_conflicting_open_prevents_the_reconnection_of_a_moved_handle` in tests/integration/smb/test_durable_state.py.
