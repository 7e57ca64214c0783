# A directory's rename delayed every open below it until a fence

**Found by** an independent tester (a model) of planned moves. A client closed a deleted file that an unfenced node had open, another handle cleared the
deletion, and the directory was renamed.

**Cause.** The closed handle's claim [keeps the deletion until that node's death](request-with-effect-costs-session.md), and pins its path. Only the
check under the rename's barrier waited for such a pin.

**Fix.** While a node is evicted, the check before the barrier waits for it too.

**Cost.** None.

**Rerun.** No open waits. The tester's script still fails, because it counts the renames that wait for the fence: 10 or 11 of 16, and 2 to 5 in its controls without a deletion.
The unfenced node has a file open below each directory, so none may succeed before its death. The manual now states that wait, which P4 allows.

**Test.** `test_directory_rename_that_waits_for_a_closed_handle_delays_no_open`.
