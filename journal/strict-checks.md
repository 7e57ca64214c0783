# Checks that excuse only what the manual allows

**Problem.** A review of 0.4.0 compared each checker's excuses with [the guarantees](../docs/guarantees.md). Many were far wider than the manual: one
storage error switched four rules off for the rest of a seed, and any node's failure excused any lost session. `scripts/test` passed with hundreds of bugs.

**Rule.** An excuse quotes a limit of the manual, or names a known issue and matches only its trigger. A defect or a constructed history shows that the
stricter rule can fail.

## The rules

| Entry | Old excuse | New rule | Proof that it can fail | Found |
|---|---|---|---|---|
| D73, stale data | After a seed's first storage error, no stale read, cached read, part or deleted file was reported | No excuse. A part's read may return the synced data if a failed sync reverts the file during that read | Defect `ignored-sync-error` | [A deletion ended without its unlink](bugs/requests-wait-for-failed-fence.md) beside a failed fence |
| D73, reconnections | The same, and only `OBJECT_NAME_NOT_FOUND` counted as a loss | Only a failed write or sync of the handle's file or directory since its open; after a crash, also an older one of the file. Any status but the retryable one is a loss, unless a call failed during that reconnection | The bug on the right, in 8 of 2,500 seeds | [A storage error refused a reconnection](bugs/storage-error-refuses-reconnection.md) |
| D74, simulator | Any stop or suspicion since the open, simultaneous failures, or 10 s | A handle that has not changed for 3 s survives three failed, stopped or suspected nodes. It is required for 14 s, and against conflicts for 12 s from its node's silence. Idle clients make such handles frequent | Without further backups, 1 of 1,300 seeds failed, which is too rare for a test | [A break during a disconnected handle's move](bugs/handle-lacks-backup-for-a-moment.md) removed all its backups |
| D74, real processes | Two deaths, any stop or suspicion, any second fault, or 14 s, in three different ways | `handle_survival.py`: over three nodes, a failure during the reconnection, or the known issue of a change in the last seconds beside a second failed or silent node. 60 s after a crash, for a persistent handle, and for one that is only cached | `test_excuses.py` | Nothing |
| D75 | A failure of any node excused the loss of a session at a public address, or of a native one that might be moving | `session_hosts.py` follows the address and the logged moves. Only a node that can have had the session counts, and a lost channel excuses nothing. A source now logs a move whose destination has died | `test_excuses.py`, and each run's mutation | Nothing |
| D76 | A cached listing could be 2 s late without a fault, and without a limit during a link's failure | 0.5 s, and 2 s beside a silent node or a failed link | Mutation `delay_break` | [A partition of several nodes](bugs/directory-lease-breaks-late.md), 2.7 s late |
| D77 | No script ran the modes for moves, failovers, channels, attributes or CephFS, and only 60 s was late | Each has a scenario, and `scripts/test` runs the first three, and 120 more seeds about moves. Moves run on a default share. An answer is due 15 s after its request or the latest failure | Mutation `late_answer` | See D76 |
| D78 | `rolling-restart-smb` forced each stop, and let SMB sessions end | No session may end, each exit is clean, and the logs must show the connections' moves. `rolling-upgrade` has that SMB load too | The checker's `session_lost_without_fault` | A false alarm (see below) |
| D79 | A move could withdraw any request after 0.1 s. `exhaust_reserve` accepted any failed drain | A blocking lock request only in a stop. `exhaust_reserve` accepts only a drain that still waits | `WithdrawalRuleTest` | Nothing |
| D80 | Overtaking before an interim answer was a note. The simulator allowed 100 ms | It is a violation if both requests waited for another paused or killed node. The simulator allows 50 ms | `test_excuses.py`, `OrdersRequestsThatWaitForARecoveryToWithin50Ms` | Nothing |
| D81, releases | No deadline beside a network fault, or at a survivor with any fault | Only the storage and the fence agent suspend it, as in the manual. A survivor is excused if it has failed too, or was paused in the last second | `FaultHistoryTest` | Nothing |
| D81, evictions | Any fault of the node in 8 s, also of its previous process; a harmless one if any other was near | 4 s, and only since its previous process's end. A harmless fault needs a second one of that node within 1 s, or is an outage of the whole storage beside another fault | `FaultHistoryTest` | [A node that resumed evicted a healthy one](bugs/resumed-node-reports-outdated-silence.md) |
| D81, answers | Any fault restarts the 15 s of `late_answer` | Unchanged: `late_release` reports such an answer unless the later fault was of the request's own node | `OnlyFaultsOfItsOwnNodeExtendARequestsDeadline` | |
| D82 | A deadlock of Ceph and the lack of root gave skips | A scenario runs again after a deadlock, and must then complete. A second such skip fails pytest. `scripts/test` refuses to run without root, and `scripts/fault-test` fails if it has skipped a scenario | | |
| D83, deletions | A power loss could undo an acknowledged deletion | No deleted or renamed name is stored at the end. The simulated volume now commits a removal before the reuse of its inode number, instead of renumbering the file | Defect `unreplayed-deletion` | [A failed sync and a power loss undid a deletion](bugs/failed-sync-ends-deletion-intent.md) |
| D83, sweep | It never failed a file's sync or close | It fails each. If the second request's handle shares the loss, the names must still be those of a serial execution | | Nothing |

## Rules that were too strict

Each of these would have failed CI now and then.

| Rule | Correction |
|---|---|
| The simulator counted a persistent handle's enforcement, and a first backup's delay, from the node's death | Both count from its silence |
| A native session could end only with the node of its last answer. One that waited for a lock moved home, and that node was killed | The node at which it began counts too |
| A lossy node's session had to be released 15 s after the fault's start, although it had answered later (J61) | The 15 s count from its last answer |
| A handle whose lease had just been broken had to survive three simultaneous crashes | A break is a change, as the known issue says |
| An open file had to have a name when an answer from before its node's death arrived after it | Not once that node is dead |
| A handle that is only cached had to keep its lease or be closed, also after another client's restoration | It can then lose its caching, as [documented](../docs/internals/leases.md#after-a-crash) |
| A reset after the death of a move's destination counted as a disconnection without a failure | The loss counts from that death |
| A node that reopens its intent log also opens the cluster directory, and that error excused nothing | It does while the log is closed |

## The seven seeds of 0.4.0

| Seed | Cause | Today |
|---|---|---|
| 700081604, 700028680, 700075637 | A conflict ended a persistent handle 11.67, 11.98 and 11.83 s after its node's record loop had stopped. The 12 s count from the last heartbeat, up to 0.5 s earlier | The checker's error; corrected |
| 710063775 | A node crashed 5 ms after another had joined | The server's [bug](bugs/crash-after-join-loses-handles.md); fixed |
| 720015848 | While a node kept redirecting a resume, the simulated client added an endless chain of requests every 50 ms | The client's error; it now follows one redirect per round |
| 910002066 | A deletion's intent failed after an earlier error had closed the log. By the code, the reopening had failed at the cluster directory | The checker's error; corrected |
| 710054301 | A virtual machine was paused after the read that confirms its lease, and that read completed 0.7 ms after the resume | The documented limit. `MayAnswer` still allows only 0.2 ms, since more could hide a false confirmation. It fails about one seed in 150,000 |

J62's reproductions are missed targets of speed and faults of their own set-up. The two tests of J63 ran on a disk that was limited to a few thousand
operations a second, where the eviction's append took over 2 s. That is outside the assumption that the storage answers. Neither was run again.

## Found later

[A failed sync and a power loss undid a deletion](bugs/failed-sync-ends-deletion-intent.md), and [a break during a connection's move](bugs/handle-lacks-backup-for-a-moment.md)
lost a persistent handle. Both are fixed. [A review](review-of-changed-tests-0.5.md#the-stricter-checkers) has narrowed several of these rules, and two of the following.

## Left as they are

- An error of one node's intent log excuses a storage error of any concurrent request, because other nodes read that log.
- Any earlier storage error excuses a failed write, flush, rename or close. Counting only failed writes and syncs rejected 1 seed in 5,000, in which another
  call had failed after a rename, and the handle's next rename failed too.
- A request that is not a blocking lock may be withdrawn after 0.1 s. Its client sees only the delay.
- `rolling-upgrade` still upgrades to a patched copy of the same source.
- The simulator's clients reconnect within 8 s, so it does not check the 60 s.
