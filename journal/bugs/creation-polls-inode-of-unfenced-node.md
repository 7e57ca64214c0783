# A new directory waited for an unfenced node that was removing its inode number

**Found by** a developer (a model), with a tester's load of changes through a silence and a stop. A `mkdir` failed after 30 s, and the stop took 25 s.

**Cause.** The record refused the open while the silent node's entry was unlinking. The creator's loop repeated it for 30 s, and ignored the interruption that
makes it reject an inode number. Its waits for two name locks could not be interrupted either.

**Fix.** The loop ends at the interruption, so the entry is created again with another number. A forced move ends the other waits.

**Cost.** None.

**Test.** `DeletionTest.CreationRejectsTheInodeNumberOfADirectoryThatAnUnfencedNodeIsRemoving`.

## A new file beside two silent masters

**Found by** a developer (a model), in a failure of `test_session_moves_during_its_publication_while_two_masters_are_silent`. The stop waited for the fence.

**Cause.** After eight rejected inode numbers, the creation waited for its record and could not be withdrawn. The storage reuses the rejected numbers, so no
higher limit would suffice.

**Fix.** A withdrawal removes the new file, which nobody can have opened. It removes a new directory as the rejection of its inode number does, unless that has got an entry.

**Test.** `test_session_moves_although_its_new_files_get_only_unserved_inode_numbers` and `test_stop_moves_a_session_whose_mkdir_waits_for_two_silent_masters`.
