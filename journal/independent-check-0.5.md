# The independent check before release 0.5

Two testers (models) recorded what clients sent and got back while nodes were killed, paused, cut off, drained and restarted, and checked the records against the promises. The first
ran before and during the fixes of durable handles, and the second after them. Neither had written those fixes. The load and its checker extend [the earlier ones](independent-check-of-speed-work.md), and are not in the repository.

No run showed lost or stale data, a double grant, a misordered transaction, a request answered after a revocation, or a daemon's crash.

## Finds

Each of the first tester's nine finds lost a durable or persistent handle. Each repeated in 3 of 3 runs, and passed without its trigger.

| Tester | Bug | State |
|---|---|---|
| First | [Another node's cancelled deletion, and the deletion of another hard link](bugs/another-nodes-rename-loses-handle.md) | Both fixed |
| First | [Too few backups](bugs/handle-lacks-backup-for-a-moment.md): at a replay on a second channel, after a move, during a second open, and after a stop beside a silent node | All four fixed |
| First | A symbolic link's handle could not reconnect through another node | Fixed |
| First | [A write between two reconnections of one lease](bugs/restoration-loses-guard.md) | Fixed |
| First | [A master that is suspected or degraded during a restoration](bugs/restoration-loses-guard.md) | Open |
| Second | [A replayed creation was confirmed without its attributes, or with another client's data](bugs/replayed-creation-collides.md); a regression | Fixed by the tester |
| Second | [A restoration of 65,000 locks stopped the master's record loop](bugs/many-locks-lose-durable-handle.md); a regression | Fixed by the tester |
| Second | [A write during a restoration ended its handles](bugs/restoration-loses-guard.md) | Fixed by the tester |
| Second | [A rename that waited for a persistent handle failed its reconnection](bugs/another-nodes-rename-loses-handle.md), also in 0.4.0 | Fixed by the tester |
| Second | [A rename over a handle's former name delays its reconnection](bugs/restoration-loses-guard.md) | Open |

## The load

The earlier load gained multichannel, revocations of users and changes of the share, trees and files that are compared with a model, and faults within milliseconds of a join, failback, drain, stop,
restoration, break, rename, lock or open. The checker detected both seeded defects that were tried.

## Runs

FUSE has a mount per node and 0.5 to 3 ms per call. The *mixed* cluster was created by 0.4.0, which half of its nodes kept running. *Reports* are the checker's. The host was overloaded throughout.

| Tester | Commit | Storage | Nodes | Runs | Fault count | Operations | Reports |
|---|---|---|--:|--:|--:|--:|--:|
| First | 7cc25823 | tmpfs | 2 to 10 | 10 | 583 | 3,017,783 | 384 |
| First | 7cc25823 | FUSE | 4 to 8 | 5 | 203 | 1,435,383 | 34 |
| First | 2ce7bc4c | tmpfs | 4 to 16 | 4 | 226 | 1,824,161 | 81 |
| First | 2ce7bc4c | FUSE | 5 to 12 | 3 | 126 | 1,088,540 | 93 |
| First | 05717f1d | tmpfs | 6, 9 | 2 | 69 | 399,152 | 1 |
| First | 05717f1d | FUSE | 5 | 1 | 30 | 127,316 | 2 |
| Second | d3c4500b | tmpfs | 5, 6 | 2 | 122 | 833,696 | 5 |
| Second | d3c4500b; with the first two fixes | FUSE | 5 | 2 | 73 | 693,241 | 44 |
| Second | d3c4500b | tmpfs | 6, mixed | 1 | 67 | 342,957 | 9 |
| Second | With all four fixes | FUSE | 5 | 1 | 20 | 250,648 | 1 |
| Second | With all four fixes | tmpfs | 5 | 1 | 25 | 310,692 | 0 |
| | | | | **32** | 1,544 | 10,323,569 | |

The second tester also ran directed sweeps:

| Sweep | Trials | Result |
|---|---|---|
| Concurrent lock requests on handles with about 256 or more locks, with moves, pauses and joins, on tmpfs and FUSE | 37 crashes, 148 handles, 158,840 requests | No handle was lost, and each had exactly its locks. Two replays of an unlock of a range that was not held succeeded |
| Upgrades to write caching beside colleagues' opens, writes and renames | 83 crashes, 20 of them in a mixed cluster; 4,980 handles | No write caching beside a colleague's handle, no stale cache, and no handle of another file. Persistent handles were lost by the two bugs with renames, and one in a move of the mixed cluster. The other losses were not traced |
| Orphans with a timeout of 2 s, beside restorations | 1 crash, 30 orphans | All had expired 11 s after the last restoration |
| A rename and a stop beside a paused node whose fence fails | 1 | The renames took 0.4 s instead of 0.1 s, and the stop 15 s instead of 5 s |

## The reports

Most of the first tester's reports are documented losses in multiple failures, which were sampled and not all traced. The second tester's 59 are:

| Count | Report | Explanation |
|--:|---|---|
| 44 | Handles lost in two failures within 3 s of their change, or in a failure during their restoration | Documented; not traced one by one |
| 4 | A replayed creation collided | Known: directories, and a handle that is not persistent |
| 3 | A disconnected directory's handles ended in the mixed cluster | Probably the bug of 0.4.0 |
| 2 | Handles lost in one failure | The write during a restoration, above |
| 2 | Two persistent handles of one file, moved 4 s earlier, lost their lock 7 s after a crash. A second node was paused between that eviction and the death | **Unexplained.** That run counted two `durable.lost.unguarded`. The paused node had just requested that lock, so the guards probably awaited its validation, and ended with its death. Three directed trials with 180 handles did not repeat it |
| 2 | A lock request was overtaken before its interim answer | Not traced |
| 1 | An open waited 15.9 s for a persistent handle's break | Its node failed three times meanwhile; not traced |
| 1 | A ban exited with 11 | The load predates that exit code |

## Gaps

- Not run: the Linux client, CephFS, NFS, direct changes on the storage, total outages, `finalize-upgrade` under load, storage without extended attributes, and the promises outside the core.
- The checker allows every loss of a deny-all handle on FUSE that is not persistent, because the load never flushes one.
- The kernel lacks `netem`, so short pauses stood in for latency.
- While an orphan has 65,000 locks, each operation on its file takes its master 8 ms. A burst of 1,500 delayed other files' requests by up to 1 s.
