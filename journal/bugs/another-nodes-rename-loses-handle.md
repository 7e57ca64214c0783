# Another client's rename or cancelled deletion let a crash end a durable handle

**Found by** a review (a model) of the manual, and by an independent tester (a model) of recorded histories, who found the last three rows.

| Symptom | Cause | Fix |
|---|---|---|
| A file is renamed through another node, or by a native client without a handle. A later crash loses its durable handles | Only a rename through an SMB or native handle of the same node updated their backups' paths | Every opener already learns a link's names before the storage changes them. It now updates its backups before it acknowledges that. This replaces the renamer's own two updates |
| The same rename between the crash and the reconnection | Nobody updated the orphan | Its guard copies the new names from the record, and ends its handle caching. The restoration tries them too. A first version read them from the rename's operation, and missed one that had begun before the death |
| Another node marks a file for deletion and cancels that. The handle has no backup from then on | The break had withdrawn it, and only the cancelling node stored backups again | The first fix also stores a missing backup |
| After the crash, the deletion of another hard link ends the orphan | A guard ended at any link that needed an unlink | It ends only at its own. Without a birth time it still ends at any, because an outdated name could otherwise let a new file with that inode number pass for the old one |
| A rename waits for a persistent orphan with handle caching, whose reconnection then gets `INVALID_PARAMETER`: 14 of 20 handles | The restoration releases the rename, which does not await its break. That waits for the reconnection, which saw handle caching, and so compared the paths | A restored handle whose link has been renamed reconnects by any path, and then gets the break |

A restoration still finds its file by a path, and then compares the inode number and the birth time. `open_by_handle_at` was rejected: it needs a privilege and the storage's support, and gives
no path, which the handle needs for its access check, its directory locks and its audit events.

**Cost.** A rename waits for one more round trip, twice, if another node has a durable handle of the file.

**Tests.** `RestorationTest`: `HandleSurvivesACrashAtAnyStepOfAnotherClientsRename`, `OrphanFollowsRenamesAfterTheCrash`, `HandleSurvivesACrashAfterAnotherClientsCancelledDeletion` and
`OnlyTheDeletionOfItsOwnLinkEndsAnOrphan`; `test_handle_survives_a_crash_after_another_clients_rename` and `test_rename_that_awaits_a_restoration_ends_only_handle_caching`.
