# A failed truncation was visible, but a successful close did not sync it

**Found by** the simulator, with seed 61044245 of 83044e50. A truncation took effect and returned an error, and its close succeeded. Other clients saw the new size until a later writeback failed. No confirmed change was lost.

**Cause.** Only a successful truncation marked the handle as written.

**Fix.** Every truncation does. The checker is unchanged.

**Cost.** One sync at the close after a failed truncation.

**Test.** `DescriptorCacheTest.CloseSyncsATruncationThatHasFailedAfterItsEffect`.
