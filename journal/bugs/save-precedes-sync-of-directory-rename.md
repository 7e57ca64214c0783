# A save below a renamed directory could precede the rename's sync

**Found by** a review (by a model) of the code, and shown in the simulator. A power loss could then take the saved file's path.

**Cause.** The barrier covered only the old path, and ended before the sync.

**Fix.** A second barrier covers the new path until the sync has returned. If that fails, or the node dies before it, the rename is not acknowledged,
and its durability still depends on the storage's own order of changes.

**Cost.** One more round trip to all nodes for each rename of a directory.

**Test.** `SaveBelowARenamedDirectoryFollowsTheRenamesSync`.
