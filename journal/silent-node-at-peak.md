# A silent node at peak

`scripts/benchmark.py --suite failure` pauses one of six nodes at 30,000 requests/s on slow storage. With 0.4.0 the survivors' p99 rose from 6.5 ms to 4.9 s.

## Where the time went

One run of ffe0cf20 at half size (3,750 desktops, 15,000 requests/s, 100,000 files) on 18 shared cores, with 1% stolen time. The phases are from its history.

| Time after the pause | What happens | Limit, and why |
|---|---|---|
| 0 to 0.3 s | A request for a file or directory of that master waits, as does one whose master has it as its witness | 0.26 s: the suspicion |
| 0.3 to 3.4 s | 1,326 of the 3,125 surviving desktops come to a request that waits until the death. A desktop sends one request at a time, so its later ones wait too | 3.25 s: the node lease and the kill timer |
| 3.4 to 4.5 s | The backlog runs beside the reconnections. 4,000 further requests take over 100 ms, also reads and listings | The freeze took 30 ms |
| 5.4 to 6.8 s | The node rejoins. 750 requests take over 100 ms | |

| Survivors' latency, ms | p50 | p99 |
|---|--:|--:|
| Before | 3.1 | 19 |
| Until the last reconnection, at 7.1 s | 19 | 3,007 |

The last were last because they waited for the death. By what the silent node's clients had of that file:

| Request | Had it open | Had used it within 10 s | Neither |
|---|--:|--:|--:|
| Lock | 454 | 66 | 203 |
| Unlock | 18 | 11 | 33 |
| Open for reading | 233 | 75 | 44 |
| Open for writing | 106 | 15 | 14 |
| Write | 37 | 7 | 10 |
| All | 848 | 174 | 304 |

The last column waited for a backup on the silent node: a lock or unlock for its own, and an open or write for that of a lease that it had to break. So did all unlocks.

## Bypassing a suspected node's backups

An outdated backup could restore too much, so each change waited for every node with a copy. A suspicion alone proves nothing: the
suspect may never learn of it, and restore its copy after the origin's death.

| Option | Verdict |
|---|---|
| A view that names the suspect | A silent host can block the log, and a blocked append starts its fence |
| The origin notes it in its lease file, and the view of its death repeats that | Works for three nodes too. But that file can be blocked at the death, and "unknown" would have to discard all backups |
| Versions, compared at the reconnection | A withdrawal would need a tombstone, and the node with the later version can die |
| **The origin awaits every other member's announcement of the absence** | Chosen. The takeover sends those anyway, so it costs no message |

The suspect then hears of its absence from any surviving member. If none survives, it cannot tell a bypass from a simultaneous crash of all others, and
must discard its backups. A handle is promised to survive any three failures, so a cluster of three or four nodes cannot bypass.
The price for larger ones is that the only survivor of four or more simultaneous failures restores nothing; it used to restore the handles whose backups it had.

**Its own gain**, in one run each: the desktops that wait for the death fell from 1,326 to 726, and those with a file that the silent node had not used from 304 to 1.

## Bounds of claims and holds

A moved directory's record was provisional until the silent master's death, because that master could have a claim of its own in it. It cached no value and gave no hold, so each
path through one directory in six read the storage again, and each listing scanned twice. At the death these records were cleared, just before the backlog and the reconnections needed them.

A master already has its witness confirm each request of its own client. It now registers the directory with that confirmation, and other claims enter the bounds as locks do.

| Option | Verdict |
|---|---|
| Derive the claims from the bounds of files and entry locks | No new state, but it relies on every claim having an open or a lock, which nothing enforces |
| A bound per entry | A listing or a scan would have to enumerate the bounds, whose keys are hashes |
| **A bound per directory** | Chosen. The directories high in the tree, which every path passes, rarely have a claim |
| Ending the registration with its last claim | A message for each release. It ends up to 0.5 s later instead |

Bounds must not grow, so a node that is absent or not yet active gets no claim and no hold.

**Its own gain**, in one pair of runs on a busy host: storage calls per request over the 12 s around the pause fell from 4.08 to 3.27, and the survivors' p50 during the outage from 59 to 36 ms.

Holds are bounded in the same way. That lets a directory be deleted while its parent's master is silent, unless that has a hold in the parent.

## Where the time goes now

One run of ae45e0b8, of the same size and on the same cores, with 0.2% stolen time and other work on the host. Four earlier runs with the bypass had a p99 of 2.6 to 3.0 s.

| Time after the pause | What happens | Limit |
|---|---|---|
| 0 to 0.3 s | As before | 0.26 s |
| 0.3 to 3.4 s | 854 of the 3,125 surviving desktops come to a request that waits until the death | 3.25 s |
| 3.4 to 5.1 s | The kernel closes the killed process's files. Its clients still have their connections | 0 |
| 5.1 to 8.4 s | They reconnect, and half of them work again at 5.9 s. The survivors' p99 is 150 to 400 ms | |

| Survivors' latency, ms | p50 | p99 |
|---|--:|--:|
| Before | 3.9 | 26 |
| Until the last reconnection | 33 | 2,761 |

The full suite ran once, at 8449c5de, on those 18 cores. It overloads them: the p99 was 55 ms before the pause, and a storage call took 1.4 ms. The survivors' p99 was 3.4 s, and the
silent node's clients worked again after 14 to 16 s. That is not comparable with the 4.9 and 9.3 s of 0.4.0 on 32 quiet cores, and no runs alternated with that release.

A temporary build logged why each operation waited, in a run with 726 waiting desktops:

| The request | Waits for the silent node's | Count | A promise demands it |
|---|---|--:|---|
| An open | Write caching | 380 | Yes, where a handle has that lease: its client may have cached writes and locks. About 90 were for a file that the node had closed, but could reopen without a message |
| A lock or write | Read caching | 260 | Yes: it must follow the break |
| A lock | Ranges in a file that it managed, which its registration has merged into one block | 195 | Only for those that it held |
| Any | Handle caching, share mode or delegation | 50 | Yes, except for unused delegations |

The counts add up to more than the desktops, because a repeated operation counts again.

## What stands in the way

**The survivors' p99 of 100 ms.** A desktop that waits for the death has about seven late requests, so 1% of the outage's requests is about 100 desktops. Some 550 wait for a lease that a client of the
silent node really has. The popular files are open on every node, and a sole reader gets write caching too. No node can break such a lease before the silent one's own lease has ended.

| Not built | It would remove | Why not |
|---|--:|---|
| A lock beyond the end of the file does not await the break of read caching | Up to 250 | No cached read could be stale, but the manual promises that order for every lock |
| No write caching for a handle without write access | About 200 | Its client could no longer cache locks, and smbtorture expects it |
| Exact ranges in a shared file's registration | Up to 195, if the silent node manages a hot file | Each lock of the master's own clients would take a round trip and a copy of all their ranges |
| Returning a closed file's record after 1 s | About 90 | A later reopen would take a round trip |

The p99 falls only slowly with the number of these desktops, because each waits for up to 3.3 s. With all four it would still be about 1 s, by an estimate.

**Its own clients within 4.5 s.** On tmpfs, the same pause has them all working after 3.9 s. On FUSE the kernel sends a `FLUSH` for each open file of the killed process, one at a time, and
releases its sockets only afterwards. That took 1.7 to 2.1 s with 2,500 handles, and grows with them. After a kill it also delays the proof of death, and so the survivors: their p99 was 2.0 s on slow storage, and
0.30 s on tmpfs (12 nodes, 60,000 requests/s). On several hosts the node's addresses move at 3.5 s whatever its exit does, so this is a cost of one host.

| Option | Why not |
|---|---|
| A helper process that shares the descriptors and closes the sockets first | The daemon would be reaped while the helper still has its locks, ports and mounts |
| A peer destroys the sockets by `SOCK_DESTROY` | It needs `CAP_NET_ADMIN`, and the kernel names no owner of a socket. By its address, a peer could hit the destination of a move |
| Closing idle descriptors | Three more storage calls for each handle that is used again |

## The second round trip of a durable handle's lock

It remains. These designs were examined, and none was built or measured:

| Option | Why not |
|---|---|
| The master stores the backup only if it has granted the preceding lock | It is safe, but helps only a handle with one backup, which is under 3 s old. By an estimate that is a quarter of the office's locks, and a refusal would cost a backup again |
| A tentative lock in every backup, which the guard drops if it conflicts at the death | Only the master knows of that conflict. Its copies would differ from its guard, and a second failure would lose the handle |
