# Six steps left a durable handle without its backups

**Found by** an independent tester (a model) of recorded histories, and the last two rows by the simulator (seeds 1000000000358 and 1000000002569 of those commits).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One crash during a further open under its lease loses an unchanged handle | An open that asked for write caching first withdrew the lease's backups, also if it was then refused | If the lease would get it, the backups first get it too, instead of being withdrawn. A crash can then restore the write caching that the unanswered open has asked for | `HandleSurvivesACrashDuringAnOpenThatAsksForWriteCaching` |
| The replay of a persistent open on another channel is confirmed before the backup is | The replay ignored that the original still waited | It gets `FILE_NOT_AVAILABLE` until then, as while the create runs | `ReplayOfAPersistentOpenAwaitsItsBackup` |
| Two crashes within 3 s after a planned move lose idle handles | The move counted as a change, which delays the further backups | They follow at once | `IdleHandlesSurviveThreeCrashesSoonAfterTheMove` |
| A node stops while another hangs, and takes the only backups of that one's new handles along | A stop waited only for the orphans of moves | It waits until each node with backups there has answered, or has died and the guards have copies | `StopBesideASilentNodeKeepsThatNodesHandles` |
| A break during the move of a disconnected handle, and one crash, lose it | A move suspends the backups, so the break could only withdraw them | Before the yield, the break cancels the move and replaces them | `BreakDuringTheMoveOfADisconnectedHandleKeepsItsBackup` |
| The same during the move of its connection | The same | The break appends the end of the caching to the backups. Unlike a replacement, that creates none where the destination's death has already made an orphan | `HandlesSurviveABreakAndACrashDuringTheMove` |

For the first row, refusing write caching to every lease with a backup was simpler, but failed smbtorture's `replay-dhv2-lease1`.

**Cost.** A stop beside a silent node whose backups it has waits for that node's death, or for 15 s. A moved handle's two further backups are sent also if it is closed within 3 s.
