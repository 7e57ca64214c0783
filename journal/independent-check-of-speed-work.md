# An independent check of the speed work

A tester (a model) who wrote none of the changes since ffe0cf20 recorded what clients sent and got back while nodes were killed, paused, cut off,
drained and restarted, and checked the records against the promises. It found four bugs, all of which 0.4.0 has too, and traced none to those changes.
The load and its checker extend an earlier tester's, and are not in the repository.

## Finds

| Bug | Promise | State |
|---|---|---|
| [After a crash, a lock request passed for a replay](bugs/wrapped-lock-sequence-passes-for-replay.md), and two clients held the lock | P1 | Fixed by the tester |
| [A crash just after a join or return lost handles](bugs/crash-after-join-loses-handles.md) | Durable handles | Fixed |
| [A failback loses a connection from a reused port](bugs/reused-port-loses-connection-in-failback.md) | P2 | Open |
| [One blocked call of the master stops the cluster log](bugs/blocked-append-stops-cluster-log.md) | Availability | Open |

## The load

| Clients | Rule |
|---|---|
| SMB desktops with leases, oplocks, and durable, resilient and persistent handles, which reconnect and replay; native colleagues | No conflicting grant or stale cache. A restored handle has exactly its locks. Each loss of a handle or session has a cause |
| Native, SMB and durable handles that update and append to shared databases under blocking record locks | Each read and size shows the last locked write. One holder. A grant within 15 s |
| Saves by rename in three ways, with a backup name, and in place; readers that open, stat and list | Each sees the last confirmed save, whole |
| Directory trees that are created, renamed and deleted while sessions on fixed nodes stat and list them (from 791c8f7a) | Each answer matches a state during its request |
| Counters, transactions, watches, directory leases, idle and streaming connections | Order of waiters, P5, events, breaks, resets, data |

With the seeded defects `skipped-successor`, `unclaimed-write` and `outdated-backup`, the checker reported two holders, outdated listings and a lost
lock. It missed `unverified-data`, because this load writes nothing directly to the storage.

## Runs

*Second failures* silence one node by a pause or a partition, and then kill another one, the silent one, both or three, cut another off, or drain
one. A *mixed* cluster is created by 0.4.0, upgrades and downgrades single nodes, and is finalized under load. FUSE has a mount per node and 0.5 to 2 ms
per call. *Reports* are the checker's, which learned some documented losses after the first runs.

| Commit | Storage | Nodes | Faults | Operations | Fault count | Failed nodes | Reports |
|---|---|--:|---|--:|--:|--:|--:|
| 7b33c16f | tmpfs | 5 | Single; second failures (2 runs) | 252,461 | 27 | 15 | 86 |
| de8c68e8 | tmpfs | 6 | Second failures | 262,413 | 36 | 21 | 51 |
| ffe0cf20 | tmpfs | 6 | The same, for comparison | 350,793 | 38 | 22 | 53 |
| de8c68e8 | tmpfs | 5 | Crashes, with 360 desktops | 413,767 | 24 | 23 | 65 |
| ffe0cf20 | tmpfs | 5 | The same, for comparison | 342,735 | 24 | 23 | 18 |
| de8c68e8 | FUSE | 5 | Single, stalls of the storage | 155,516 | 21 | 11 | 16 |
| de8c68e8 | CephFS | 5 | Single | 90,381 | 14 | 9 | 5 |
| de8c68e8 | tmpfs | 6, mixed | Single, second failures | 509,360 | 57 | 34 | 56 |
| 6df7ea88 | FUSE | 5 | Second and simultaneous failures | 155,097 | 54 | 37 | 24 |
| 6df7ea88 | CephFS | 5 | Planned moves, second failures | 196,162 | 56 | 13 | 2 |
| 6df7ea88 | tmpfs | 7; 5 | Planned moves; kills during moves (2 runs) | 595,668 | 153 | 31 | 17 |
| 6df7ea88 | FUSE, 10 threads | 5 | Planned moves, stalls, administration | 112,905 | 54 | 1 | 0 |
| 6df7ea88 | FUSE | 5, mixed | Single | 80,909 | 27 | 14 | 10 |
| 791c8f7a | All three | 5 | Silences and failed links (3 runs) | 238,004 | 91 | 22 | 1 |
| 78bf9c7a | tmpfs | 7 | Second and simultaneous failures | 523,596 | 66 | 49 | 2 |
| 78bf9c7a | FUSE | 5 | Single, stalls, second failures | 308,317 | 49 | 24 | 1 |
| 78bf9c7a | tmpfs | 5 | Crashes, with 400 desktops | 698,561 | 39 | 33 | 12 |
| 576f5193 | CephFS | 5 | Single, second failures, planned moves | 317,068 | 45 | 19 | 941 |
| 576f5193 | tmpfs | 6, mixed | Single, silences, second failures | 426,733 | 70 | 32 | 15 |
| 576f5193 | FUSE | 5, mixed | Single | 333,679 | 46 | 21 | 6 |
| fb26eb98 | tmpfs | 9 | Single, second failures, packet loss | 587,860 | 38 | 23 | 2 |
| ae3d7922 | tmpfs | 6 | Single, second and simultaneous failures | 715,402 | 64 | 42 | 17 |
| ae3d7922 | CephFS | 5 | Single, second failures, planned moves | 346,309 | 46 | 20 | 135 |
| ae3d7922 | FUSE | 5 | Single, silences, stalls, second failures | 214,954 | 34 | 12 | 0 |
| | | | **28 runs** | 8,228,650 | 1,173 | 551 | |

No daemon crashed. No run reported lost or stale data, an outdated name, a misordered transaction or an overtaken queued waiter. The one double
grant is the first find.

A sweep of second failures checked each restored handle's locks and caching from another node: 29 trials with 4,350 handles at de8c68e8, and 65 with
13,650 at 78bf9c7a. None had an outdated state. In the same 29 trials, de8c68e8 lost 318 handles and ffe0cf20 842, of which 564 were files that a colleague opened meanwhile. The project's
`check_continuity.py` ran three times on FUSE, with 162,838 operations and 69 faults.

## The reports

| Report | Explanation |
|---|---|
| Handles lost in two or more failures, or beside a silent node, within 3 s of their change; in a failure during their restoration; with unsynced writes and no sharing | Documented. These are most reports |
| 52 handles lost in one crash; an address without a holder; a connection without an answer for 20 s; an unlock that found no lock | The finds |
| A replayed create gets `OBJECT_NAME_COLLISION`; a directory's break is late beside a failed link; one idle connection got no reset after a kill in a move | Known issues. 32 further trials did not repeat the last one |
| Sessions lost "without a failure", breaks 0.6 to 0.9 s late, a grant that its client received after 36 s | The host: the load's own event loop lagged by up to 2.5 s. Or the checker, which takes a retransmitted answer for a live node, and misses a node that is killed twice |
| A write beside read caching (12) | The load, which ignored the flag of a break in progress. They ended once it read that |
| A request overtaken before its interim answer (7) | Its session was moving |

Not explained, or only by inference:

- **One `ceph-fuse` 16.2.15 lost 14 to 24 requests at once**, after 3 to 4.5 minutes, in four of five runs that long: at 576f5193, at ae3d7922, and twice at
  ffe0cf20. Three logged `getgroups failed`. Where it was examined, its threads were idle, the metadata server had no request, and later calls were answered.
  The node could not exit, so this test's agent could not fence it. That caused nearly all of the 941 and 135 reports: delays, and lost sessions. Whether
  Ceph, libfuse or this host's Linux 7.3 loses the requests is unknown.
- **Appends got `UNEXPECTED_IO_ERROR` on FUSE** in `check_continuity.py`: 3 of 53,843 operations at fb26eb98, none of 62,268 at ae3d7922, and 1 of 72,049 at
  ffe0cf20. The file's handles on the other nodes then failed too. No confirmed append was missing. The storage's reuse of inode numbers is a guess.
- **Idle handles were lost** in small numbers when a crash met two silent nodes, a returning one or a fourth failure, and when two nodes went silent 0.1 s
  apart. The manual allows that only "before others have copies", which the records cannot show. Where the same trials ran on ffe0cf20, it lost more.
- Eleven disconnected directory handles ended without a conflict in mixed clusters or after a drain and a crash; 0.4.0 has that bug. One idle persistent handle was
  lost after two partial partitions, beside a colleague's locks. Three handles ended when a colleague wrote during their restoration, as a break does.
  Losses beside a silent node were sampled, not all traced.
- Two SMB sessions were lost when their address's home was paused, probably after the yield of a failback. One lock request without an interim answer was
  overtaken after 0.38 s, beside two unfenced nodes on the saturated host.
- **A later run at ae3d7922 lost 75 durable and persistent handles.** A node was killed 68 ms after it had rejoined, during the failback of their address.
  Eighteen directed trials did not repeat that. A sweep has since [traced it to the speed work](bugs/failback-crash-loses-restored-handles.md). With the later runs there were 34, with 10.6 million
  operations and 1,498 faults. The seven at ae3d7922 had no double grant, stale read or lost data.

Not run: kernel clients, NFS, multichannel, more than nine nodes, direct changes on the storage, revoked permissions, and a load that saturates the nodes.

## A review of changed tests

| Test | Verdict |
|---|---|
| `CancellationRemovesTheEntry`, now `CancellationKeepsTheEntryOfAnotherHandle` | Reversed on purpose, because the removal destroyed another handle's file. It applies only until an upgrade is finalized, where nothing asserts the old behavior any more. `test_cancelled_deletion_leaves_no_entry` asserts it afterwards |
| `GrowsPastBlockedTransfers...`, 64 to 80 | As strict. It is still an equality: a window of 64, and 16 transfers that a renewal has overtaken |
| The two tests of named pipes with `fresh_cluster` | As strict. Their assertions are unchanged, and none concerned the other tests' handles |
| The set-ups of `handover_test.cc` and `crashed_handle_test.cc` | As strict. Their code was only moved or extracted |
| The simulator's draw of `replica_stall_timeout` | Weaker: a replica lagged in 1 of 40 seeds. The simulator delays its writes again, in 175 of 300 seeds, and requires that counter |

One simulator seed in 8,000 reported "a reconnection changed a lease". The checker was wrong: a handle had moved away, lost its lease beside a lock as
documented, and moved back. It now compares the handle instead of its node. Seeds 1 to 3,000 and the seeded defects passed with both changes.
