# A directory's rename delayed every open below it until a fence

**Found by** an independent tester (a model) of planned moves. A client closed a deleted file that an unfenced node had open, another handle cleared the
deletion, and the directory was renamed.

**Cause.** The closed handle's claim [keeps the deletion until that node's death](bug-request-with-effect-costs-session.md), and pins its path. Only the
check under the rename's barrier waited for such a pin.

**Fix.** While a node is evicted, the check before the barrier waits for it too.

**Cost.** None. The rename itself still waits for the fence.

**Test.** `test_directory_rename_that_waits_for_a_closed_handle_delays_no_open`.
