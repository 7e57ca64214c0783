# After one crash, a suspicion or a directory's rename ends a handle

**Found by** an independent tester (a model) of recorded histories.

| Symptom | Cause | State |
|---|---|---|
| Two handles share a lease. A colleague writes between their reconnections, and the second fails | The first reconnection restores both, and any break closed the one that was still disconnected | Fixed: it is awaited for 3 s, and a conflicting open can wait that long. `WriteBetweenTheReconnectionsOfOneLeaseEndsNoHandle` |
| The same write during a restoration, such as during its sync, ends all handles of the lease, also the one that is being reconnected | A handle was awaited only from the end of that sync | Fixed: it is awaited from its import. `test_break_during_a_restoration_ends_only_caching` |
| A file's master is suspected or degraded during the restoration, which then fails: 1 to 7 of 300 handles | The restoration has withdrawn the guard's copies, and a master whose counter has changed discards its own | Open |
| A colleague renames the directory above a persistent handle's file within its 12 s, and the handle is lost | A dead node's use of its directories ends with it, and a guard protects only its file's record | Open |
| A colleague has renamed a persistent handle's file, and after the crash renames it over another file that has the former name. The reconnection by that name waits for the rest of the 12 s, and sometimes fails: 3 of 225 handles | The rename waits for the guard while it holds its target. The restoration probably waits for that target, because it opens the former name first; this was not traced | Open |

**Open.** For the third row, the holders would have to keep their copies, marked with the restoring open, instead of discarding them. That was not built. For the fourth, a guard would need a hold in each directory's record.

**Expected failures.** `RestorationTest.HandlesAreRestoredWhileTheirMasterIsSuspected` and `PersistentHandleSurvivesARenameOfItsDirectory`; `test_reconnection_does_not_await_a_rename_to_its_former_name`.
