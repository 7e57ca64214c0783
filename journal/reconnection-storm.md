# The way back of a crashed node's clients

## Problem

With one public address per node, one survivor gets all 1,250 desktops of a crashed node, with 3,600 durable handles. Under an independent load of
150,000 requests/s they worked again after 10 to 16 s, and the survivors' p99 was 2.1 to 3.7 s. The targets are 3 s and 0.3 s.
Our `failover` had hidden this, because its clients spread over all survivors. `--public-addresses` now reproduces it.

Unless stated, the figures are single runs on 18 cores of a busy host, with 6 nodes, 7,500 desktops and 30,000 requests/s on tmpfs.
A record thread is then 70% busy.

## Where the time went (ffe0cf20)

**The limit.** The first waiter is granted after 0.1 s. A logon takes the record thread about 0.4 ms, and a restoration cannot cost less than an open's
0.11 ms: 0.9 s for all. So one idle node needs 1 s, and a busy one that serves its own clients first needs 3 s.

| Phase | Since the crash | What the nodes did |
|---|--:|---|
| The address has moved | 0.1 s | |
| The restarted node has joined | 1.1-1.6 s | It waited, idle, for 30 times the recovery's duration |
| The connections have moved back | 2.4 s | 0.3 s of delay, 0.33 s for the requests in progress, 0.14 s for the adoptions, 0.18 s for the rest. Only 322 of 1,250 had a session. This row is from a run at 37,500 requests/s |
| Half of the clients work | 3.4 s | The one node with the address computed throughout, mostly for the backlog of the clients that were back (profiled after the first changes) |
| 99%; the last | 6.3 s; 6.7 s | By the count of sessions, the last were last in the queue of logons, which got 8 of a turn's 64 starts, and need three each |
| The survivors' p50 and p99 | 12 and 912 ms | Before the crash: 6 and 34 ms. The takeover node's own clients shared their users' queues with that backlog |

| Per handle, in an idle cluster | An open | A restoration | Now |
|---|--:|--:|--:|
| Processor time of its node, us | 110 | 560-620 | 190 |
| Of the master of a file that all have open, us per handle of that | | 1,400 | Under 100 |
| Requests to other nodes, with N members, by the code | 2 and a backup | N + 6, and two backups | 6, and two backups |
| Resolutions of its path on the storage | 1 | 2 | 1 |
| Calls on slow storage, without ACLs | 5.3 | Not counted | 9.1 |

## Processor time

1,250 desktops reconnect 5,000 handles through one node of an idle cluster; a quarter are of one file. Their opens take 0.5 to 0.6 s. Each row adds to the previous one.

| Change | That node, s | The busiest other node | With 24 nodes |
|---|--:|--:|--:|
| ffe0cf20 | 2.81; 3.08 as the shared file's master | 2.03; 0.36 | |
| A summary of each file's guards, and leases adopted in shared round trips | 1.43, 1.70 | 0.20, 0.22 | |
| Only the master is asked, and no removal of the orphan follows | 1.30, 1.30 | 0.19, 0.15 | |
| The permissions are read in a short job | 1.35, 1.28, 1.24 | 0.20, 0.14, 0.15 | 1.33 |
| One lookup, and one read of the attributes | 0.92, 0.95 | 0.12, 0.11 | 0.96 |

The first two changes were measured together. In the profile, visits of guards were a third of the master's samples, and the leases' waiters 7%.

| Change | Why it is safe | Tests |
|---|---|---|
| `GuardSummary` | It is an upper bound: whatever a guard gains is added. Guards with locks are still visited | `ConflictsEndExactlyTheirGuardsOfASharedFile` |
| Concurrent adoptions of leases | They only add to the caching entry. A new one joins only after a whole round, so a reduction is never starved | `HandlesOfOneFileShareRoundTripsAndVisitNoOtherGuard` |
| Asking only the master | The other answers matter only if a live node has a copy, which needs a move. A backup says that its handle is in none, and each move replaces that backup before its yield | `OrphanOfAnInterruptedMoveIsNotRestoredBesideItsCopy`, `YieldAwaitsTheReplacementOfTheBackups`, `RestorationAsksOnlyTheFilesMaster` |
| No removal | The guard is consumed, and an orphan without one is never handed out. The holders of copies have always relied on that | The last of those |
| One lookup | The path's rights are those of the same request and tree. The file's own permissions are still read through its descriptor | `test_restoration_needs_the_permission`, `RestorationLooksItsFileUpOnce` |

A move of connections did not await its backups, so the mark would have been false after a lost message. It now does, which adds a round trip to it.

| Not done | Why |
|---|---|
| Batches of requests to all members | Their size depends on the load, and the cost still grows with the cluster |
| One request for all of a client's orphans | They are at all masters, and can end before their use |
| Restoring without the open that has no access (13% of the profile) | That open sees renames, interrupted changes and directory locks. The adoption would have to repeat all of it, after consuming the guard |
| No backup before the handle is attached (2%) | It would lengthen the time in which a second crash loses the handle |
| Fewer requests in progress, for the processor's caches | Tried with 3 and 200 per user: 1.23 and 1.25 s |

## Scheduling

**Our first guess was wrong.** Halving the restorations' cost, and limiting them to a part of each turn, gained nothing at 37,500 requests/s: the last client
worked after 7.13 s instead of 7.19. The logs showed why: after 2.4 s three quarters had not even logged on. Each client that is back sends its backlog
at once, so the turns are always full, and the logons keep their minimum.

| Change, added to the previous ones | Reconnection: p50, p99, last, s | Survivors' p99 before and during, ms |
|---|---|---|
| ffe0cf20 | 3.4, 6.3, 6.7 | 34, 912 |
| The first three rows above; reconnections get a part of each turn; new connections' other requests follow the logons and the earlier clients | 2.6, 4.3, 4.5 | 34, 143 |
| Those requests do not fill the rest of a turn. By an estimate, a client needs 55 turns, and a full one took 15 ms | 3.1, 3.9, 4.1 | 54, 166 |
| The restarted node joins after 0.5 s instead of 1.2 s | 2.3, 2.9, 3.1 | 34, 152 |
| All, on 12 nodes at 48,000 requests/s | 2.2, 2.9, 3.4 | 32, 105 |

A larger fixed part for logons would have come from the takeover node's own clients, which are 4% of the survivors, and so decide their p99.
The price of the deferral: a client that is back early gets few answers until the others are back, and catches up afterwards.

An earlier join moves buckets during more restorations, so [that loss](bugs/join-during-restoration-loses-handle.md) had to be fixed first.
The failback also lists its sessions once, and its leases share round trips; neither was measured by itself.

On slow storage, with 4 nodes and 14,000 requests/s, the last client worked after 7.6 s instead of 14.8, and the survivors' p99 was 1.9 s instead of 2.6.
In both, [the killed process took 2.1 s to exit](silent-node-at-peak.md). The other 5.4 s were not broken down.

Turns that [shrink to 1 ms](hot-files.md) came later, and hurt `logon-storm --event crash` on 12 nodes at 30,000 requests/s:

| Variant | The last client works after, s | Survivors' p99, s |
|---|---|---|
| 26ef9488; ffe0cf20 | 6.5; 5.0, 5.1 | 1.5; 0.8, 1.8 |
| The changes above | 3.4, 4.3, 4.7 | 0.37, 0.70, 0.60 |
| With short turns | 2.6-3.6 | 1.1-1.4 |
| The fixed parts of a short turn are not rounded up. Our guess; not kept | 3.9, 2.6, 2.9 | 1.4, 1.2, 1.4 |
| **Turns stay long once a logon or reconnection has waited for 50 ms** | 2.7, 2.9 | 0.49, 0.61 |

Why short turns cost the earlier clients so much was not traced. That run's `--event logon` is unchanged, at 2.3 s against 2.4.

**A fixed part for reconnections was withdrawn.** An independent review (by a model) found that it weakened a promise: an overloaded node started 4 per turn, whereas the manual
puts them first. They again start at once, within their user's quota, and held ones get 16 per turn as in 0.4.0. The limit of 256 in progress and the deferral stay.
All figures of this entry precede that change.

## Where the time goes now

Half of the firm: 12 nodes, 15,000 desktops and 60,000 requests/s on 18 cores of a busy host. The runs of 26ef9488 alternated with those of the
second row. **The whole firm at 150,000 requests/s was not run.** Stolen time was not recorded.

| | Reconnection: p50, s | The last, s | Survivors' p99, ms | Handles lost of about 3,500 |
|---|---|---|---|---|
| 26ef9488 | 3.3, 2.8, 3.4 | 6.5, 5.8, 6.5 | 153, 100, 155 | 206, 178, 231 |
| Before the last change | 2.2, 2.0, 1.9 | 3.4, 3.2, 3.2 | 84, 154, 92 | 174, 131, 137 |
| Final | 2.5, 2.3, 2.3 | 3.3, 3.1, 3.1 | 133, 87, 100 | Not recorded |

The first final run had a p99 of 479 ms after the last reconnection, while the returned clients caught up. The losses were not counted by cause; other
desktops keep opening the same files. This profile is of 8 nodes at 40,000 requests/s, before the last change:

| Phase | Since the crash | What the nodes did |
|---|--:|---|
| The address has moved | 0.1 s | |
| The restarted node has joined | 0.6 s | The takeover node computed 92-100% of the time, 68% for its own clients. The restarted one waited |
| The connections have moved back | 0.9 s | The move took 0.17 s |
| Half of the clients work | 1.8 s | The restarted node's record thread computed 98% of the time. Its I/O thread was a third busy |
| 99%; the last | 2.2 s; 2.2 s | There is no tail: all clients advance together. The limit is 1 s |

**What stands in the way** is one record thread: it does nearly all logons and restorations with cold caches, beside its part of the cluster's records.
Each logon also asks all members to end the previous session. A node that does not come back leaves one survivor with 140% of its capacity, which only
[several addresses per node](../docs/public-addresses.md) avoid.
