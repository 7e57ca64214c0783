# A failed truncation was visible, but a successful close did not sync it

**Found by** the simulator, with seed 61044245 of 83044e50. A truncation took effect and returned an error, and its close succeeded. Other clients saw the new size until a later writeback failed. No confirmed change was lost.

**Cause.** Only a successful truncation marked the handle as written.

**Fix.** A failed one does too if the file then has the requested size. The checker is unchanged.

**Failed attempt.** Marking every truncation failed a synced handle after a remount, if the broken mount had refused one. `test_remount_fails_no_handle_whose_writes_are_synced` shows that.

**Cost.** One sync at the close after a failed truncation.

**Test.** `DescriptorCacheTest.CloseSyncsATruncationThatHasFailedAfterItsEffect`.
