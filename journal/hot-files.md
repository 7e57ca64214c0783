# A hot file on slow storage

A shared database whose clients wait for a record's lock, read and write the record, and unlock it. `record-updates` is that load: 200 clients, 2,500 updates/s, 1,024
records, and 4% of the updates on one record. The figure that matters is `grant_time_ms`, from an update's scheduled time to its grant, so it includes the queue.

## Where the time went

ffe0cf20, 6 nodes on `slow`, over SMB, on 18 cores of a shared host. Times are p50/p99 in ms; the threads' shares are from `--breakdown`.

The limit: an update holds its lock for a read and a write of 0.55 ms each, and for three round trips of 0.1 ms, so 1.4 ms. The hot record gets 100 updates/s and is then
locked 14% of the time, which gives a grant a p99 of about 1.5 ms.

| | Limit | One file | Four files, 10,000/s | One file, one node |
|---|--:|--:|--:|--:|
| Grant, with the queue | 0.1/1.5 | 0.74/106 | 6.0/2,433 | 6,495/9,134 |
| Hold time | 1.4 | 7.6/31 | 11/36 | 154/295 |
| Read | 0.65 | 2.2/11 | 3.0/13 | 94/174 |
| Write | 0.65 | 4.8/21 | 5.8/22 | 118/199 |
| Lock, first answer | 0.1 | 0.51/2.5 | 1.3/11 | 0.36/5.0 |
| Unlock | 0.1 | 0.37/1.8 | 0.97/9.7 | 0.38/5.6 |
| Updates served per second | | 2,500 | 9,090 | 460 |
| Per update, us: computing | | 560 | 310 | 780 |
| Sending and receiving | | 220 | 100 | 330 |
| In storage calls | 1,100 | 1,530 | 1,390 | 2,420 |
| Awaiting a core | | 360 | 430 | 600 |

All nodes finished within 0.12 s of each other. Of the 7.6 ms of a hold, 1.5 were storage calls and under 1 computing. The other 5 were waits in `CallLimiter` for the file's one
position: three calls per update keep it busy 75% of the time on each of six nodes. The slowest 1% were writes (93 to 100%), which queue twice. At that hold time the hot record
is locked 76% of the time, so its queue turns a p99 of 21 ms into one of 106.

## The limits on calls

| Option | Verdict |
|---|---|
| No limits except on MooseFS | One blocked file then takes all ten threads of any libfuse 3 server, and the node loses its lease |
| A setting | Nobody would have the gain by default |
| The connection's `max_background` | It says nothing about threads, and needs `fusectl` |
| Fixed limits of nine | 16,000 calls/s at 0.55 ms, but 1,800 at 5 ms, and no reserve |
| **Two additional calls at once, and more after a measurement of the server** | Chosen |

[An earlier entry](blocked-storage-calls.md#seven-calls-were-too-few) rejected the measurement because it finds nothing where calls are fast. But there few permits suffice.

**Invariant.** A node's calls that can block leave three of the server's threads, and fewer than five blocked files stop no other. The thread count is ten, or a measured lower
bound. The burst reads the cluster directory's attributes, which a withheld file does not block, and a node could always have 256 such calls in flight. If the fastest of about
1,000 calls took t, each occupied a thread for at least t - 75 us, so n calls within a period p need n (t - 75 us) / p threads. A busy host lowers that figure. It could raise it only by
delaying every one of those calls, of which 32 run alone.

Deferred closes still run alone on their file, because a sync beside them could miss the loss that one of them is told of.

**Wrong guesses.** The first version measured only when a call waited. The host is then busy, and all nodes of a mount measured at once: the results were 13 to 32 threads, and each
attempt took about 100 ms, in which it competed with the clients. A node now measures at its start, after a random delay, and again only after 200 further waits. Four calls per
thread instead of eight showed fewer threads. The result is bounded by the server's throughput times its latency, so the test storage shows about 30 with 4 threads of its own.

## The flush after each write

The test between two nodes now also writes a file without a flush in each round, and reads it first in the next. A handle that shares writing omits the flush once all seven
writes were seen.

**Invariant.** An acknowledged write is visible to all hosts, and a sync reports a loss. The manual has always required the first of direct writes; a sync includes a flush, and so does a failed write.

| Case | Flushes |
|---|---|
| A handle that denies writing | Yes. It is one call of a save's 100, and shows a loss at once |
| A single node, a partner of release 0.4.0, or a test that failed | Yes, until a later test passes |
| Any node has missed a write | Yes, on all nodes: two nodes of one mount share its cache, and so pass the test with each other |
| ceph-fuse, GlusterFS | Yes. The first reports lost writes only to a flush, and the second needs a sync |

A server that acknowledges a direct write early, but sends it at once, can pass the test. It breaks the manual's requirement, and the flush used to hide that.

## The claim of the entry

A write claims its file's entry at the directory's master, and keeps the claim for 100 ms. At 12 updates/s per client, 29% of the writes made that round trip under their lock, and at 3/s, 73%. The handles of one node
now share a claim. **Invariant:** a handle joins only a claim of exactly its names, and a shared claim stores no value, as overlapping ones never did.

## The holder on a busy node

In an overloaded node an unlock took as long as a read, 50 ms, although it passes the backlog. A turn started 64 frames, so an iteration of the record loop took about 10 ms, and every step needs several.
Turns now shrink to 1 ms during a backlog, and the first 12 small frames after a lock pass it. That lock has waited for its own turn, and a user's limits still apply, so nobody starves.

## Each change's gain

Shared host, one run each; p50 in ms, because its tails are the other programs'.

| After | Storage calls per update | Read | Write | Hold time | One node: updates/s of 2,500 |
|---|--:|--:|--:|--:|--:|
| ffe0cf20 | 3 | 2.2 | 4.8 | 7.6 | 460 |
| Limits sized to the server | 3 | 0.89 | 1.56 | 3.3 | 2,500 |
| No flush, and shared claims | 2 | 0.81 | 0.82 | 2.2 | 2,500 |

The last two were not timed apart: the flush is a call of 0.6 ms, and a claim a round trip of 0.2 ms in 29% of the updates.

The scheduling was compared on a quiet host with 32 cores and 6 nodes, in three alternating runs, with at most 0.7% stolen. Each load has 2,500 updates/s.

| Load | Figure, in ms | Before | After |
|---|---|---|---|
| Alone | Grant p99 | 1.8, 2.1, 2.2 | 1.8, 1.9, 2.0 |
| The office at 37,500/s | Grant p99 | 27, 37, 53 | 5.7, 24, 48 |
| That and 200 saves/s | Read p99 | 7.5, 37, 47 | 9.5, 15, 85 |
| The office at 60,000/s, which overloads it | Read p50 | 72, 94, 131 | 12, 15, 20 |
| | Unlock p50 | 35, 48, 50 | 17, 20, 21 |
| | Requests served per second, in thousands | 40, 48, 49 | 42, 46, 49 |

So it helps only under overload. The two parts were not measured apart. On tmpfs, with 8 nodes on a shared host, an overloaded office served 89,000 and 103,000 requests/s before and 96,000 and 103,000 after.

## Where the time goes now

`scripts/benchmark.py --suite hot-file` on a quiet host with 32 cores, alternating, three runs each, in order. No run had an error or a violation.

| Grant p99, in ms | 26ef9488 | 5b388b5e |
|---|---|---|
| `alone` | 17, 18, 16 | 1.9, 2.1, 1.8 |
| `databases` | 34, 112, 17 | 1.8, 2.4, 1.8 |
| `office` | 13,158, 14,958, 2,038 | 23, 14, 100 |
| The office's own open p99 | 20, 44, 6.7 | 28, 14, 26 |
| Percent stolen in `office` | 0.2, 6.5, 0 | 0.4, 0.5, 0.4 |

The office's own opens are no faster, and may be slower: its nodes now serve all updates, and these runs cannot separate that from the stolen time.

| p50/p99 in ms | Limit | `alone` | `office` |
|---|--:|--:|--:|
| Grant, with the queue | 0.1/1.5 | 0.42/1.9 | 1.8/23 |
| Hold time | 1.4 | 1.72/2.3 | 2.9/19 |
| Read | 0.65 | 0.72/1.0 | 1.05/5.9 |
| Write | 0.65 | 0.76/1.1 | 1.08/5.2 |
| Unlock | 0.1 | 0.22/0.49 | 0.69/5.0 |
| A bare storage call | | 0.57/0.69 | 0.60/1.4 |

The four middle rows are from the median run of the previous comparison. Alone, 1.13 ms of a hold are the two storage calls, and the rest four messages' round trips, so it takes 1.2 times the limit. The slowest 1% of the grants
have waited for one holder. In the office an unlock, which makes no storage call, has the same tail as a read, so that tail is the nodes' queue and not the storage. `--breakdown` was not repeated on the quiet host.

## Other shapes

3 nodes on a shared host, 1% of the updates on one record, one run each; grant p50/p99 in ms.

| Shape | 0.5 ms per call | 5 ms per call |
|---|--:|--:|
| 2,500 updates/s | 0.56/17 | 0.67/20 |
| All through one node | 0.36/5.0 | 73/1,703, at 2,310/s |
| Records of 64 KiB, 1,000/s | 0.76/5.9 | 0.80/13 |
| `shared-database`, 8,000 requests/s: lock | 0.48/2.6 | 3.5/29 |

The one miss needs 26 calls of one file in flight on one node. It gets about 24, and a file never has more than 32 jobs.

## What stands in the way

One record serves at most one update per cycle of hold and hand-over. That cycle passes a record loop nine times: the grant, the backup and its answer, the read and its completion, the write and its
completion, the unlock and its release. With 200 saves/s beside the office, the host has no idle core, the p99 of a bare storage call is 3 to 6 ms, and the saves themselves queue for 4 to 10 s. The cycle then takes over 10 ms, so
the queue of a record with 100 updates/s grows: the grant's p99 was 5.4 to 8.1 s after 12 s. Only less processor time per request, or fewer steps, can change that.

| Not built | Would save | Why not |
|---|---|---|
| Send the durable handle's backup with the lock's request | 2 of the 9 steps | A backup with a lock that was refused, or still waits, would cost the handle after a crash |
| The master adds the lock to its own backup | The same | It needs the record and the first backup on one node, and a second path for all other cases |
| Read the range at the grant | One call's time | Most locks are not followed by a read of their range |
