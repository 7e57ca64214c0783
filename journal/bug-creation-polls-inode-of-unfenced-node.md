# A new directory waited for an unfenced node that was removing its inode number

**Found by** a developer (a model), with a tester's load of changes through a silence and a stop. A `mkdir` failed after 30 s, and the stop took 25 s.

**Cause.** The record refused the open while the silent node's entry was unlinking. The creator's loop repeated it for 30 s, and ignored the interruption that
makes it reject an inode number. Its waits for two name locks could not be interrupted either.

**Fix.** The loop ends at the interruption, so the entry is created again with another number. A forced move ends the other waits.

**Cost.** None.

**Test.** `DeletionTest.CreationRejectsTheInodeNumberOfADirectoryThatAnUnfencedNodeIsRemoving`.
