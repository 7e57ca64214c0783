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
