# Who goes first on a busy node

## The problem

Requests started in their order of arrival, 16 per I/O loop and iteration. Under overload an unlock waited as long as an open, although
it would have freed something. A user with many connections got as many shares, and one user's 256 requests could fill the storage's queue.

## Where a backlog waits

| Option | Verdict |
|---|---|
| In the I/O loop's queue, as before | It holds opaque callbacks, so nothing can pass |
| In the node, reading everything | Unbounded memory, and reordering within a connection breaks a write that precedes its unlock |
| **One held frame per connection** | Chosen. The rest stays in the read-ahead and the socket. An urgent frame behind an ordinary one of its own connection waits for that one's turn |

The scheduler needs to know when an iteration of the event loop ends. A timer in each iteration would cost a system call per wake-up at a low load.
So a turn's timer starts only with its 32nd frame, or when a frame is held. A frame that starts at once costs one reading of the clock and a few comparisons.

## Limiting one user

A quota per turn bounds the processor time between two steps of another user's request, but not the queue in the storage or at a master.

| Limit on requests in progress | Verdict |
|---|---|
| A fixed one, always | A sole user, such as a nightly backup or a benchmark, would lose most of a network storage's throughput |
| A base, plus what all others have in progress | Two floods raise each other's limit without end |
| The bandwidth-delay product, probed as in BBR | Fits any storage, but needs a base latency. A user's requests take 20 us to 100 ms, so the estimate can be wrong a hundredfold. Not built |
| **8, and only beside other active users** | Chosen. The cost: on storage with 5 ms per call, one user gets 1,600 requests/s from a node by day. `--concurrent-requests` raises it |

Eight requests that wait for a lease break or a silent node must not stop their user. If none ends for 10 ms, they stop counting. A first design subtracted a
count of stalled requests; for a flood that never falls again, so each request now remembers the stall in which it began.

## The overload signal

The age of the oldest held frame is a metric, but does not feed the flag that lengthens the peers' timeouts. Peers are served before any client frame, so a backlog of clients
does not make their messages late, and the flag would only slow failure detection fivefold at the worst moment. The round trips of [degraded nodes](degraded-nodes.md) measure the peers' input.

## Results

`noisy-neighbor` on an idle 32-core host: 6 nodes, 3,000 desktops, 12,000 requests/s, three alternating runs of b3d5565e and a7c0c2ef. The p99 is that of the
other users on the neighbor's node, in ms. The quotas and the limit on requests in progress were added together, so their separate gains are unknown.

| Storage and noise | p99 without the neighbor | With it, unscheduled | With it, scheduled | The neighbor's requests/s |
|---|--:|--:|--:|--:|
| Slow, flood | 9.2-10.2 | 20.4-23.2 | 12.7-14.0 | 19,200-21,800, then 9,000-9,800 |
| Slow, scan of 100,000 files | 9.3-10.6 | 21.5-25.8 | 11.3-13.2 | 11,900-13,800, then 4,900-5,200 |
| Slow, bulk write | 9.5-10.4 | 11.8-11.9 | 11.0-12.1 | 322-359 with both |
| tmpfs, flood | 1.6-2.0 | 10.7-11.8 | 4.3-5.0 | 26,000-27,700, then 13,000-16,000 |
| tmpfs, bulk write | 2.1-3.9 | 3.2-4.0 | 2.9-3.2 | 388-440 with both |

The flood on tmpfs still multiplies the p99 by 2.5 to 2.9, which misses the target of 2. The price of the rest is about half of the neighbor's rate.
Without a neighbor, at 60,000 requests/s, a request took 228-233 us before and 228-230 after. Native `hot-file` served 600,000-757,000 requests/s before and 676,000-750,000 after.

`logon-storm` with 24 nodes, 30,000 desktops of 100 users, NTLM and 60,000 requests/s, in three runs:

| Event | The last client works again after | Also |
|---|--:|---|
| All log on | 2.7-2.8 s | |
| 8 nodes crash | 1.9-2.2 s | The survivors' p99 is 301-335 ms. Only 4 to 6% of the durable handles were reclaimed, which is not explained |
| All nodes crash and restart | 3.0-3.2 s | No durable handle was reclaimed |

## Scans and the caches

The caches of directories' records, of paths and of directory descriptors were plain LRU lists, so a backup that reads more than they hold evicted everybody's entries.

| Option | Verdict |
|---|---|
| A quota per user | Not built. A master's record serves all users, and does not know them |
| Protect an entry at its second use, as plain segmented LRU does | A scan uses a directory once for each of its files, so it would protect them all |
| **Protect it at a use 1 s or more after its first** | Chosen (`SegmentedLru`). It costs one comparison per use, and 24 bytes per entry |

New entries keep a quarter of the capacity, or a cache full of protected ones could load nothing. There is no demotion: the victim comes from the protected list while that is too large, which keeps both lists in order
of use for the idle timeouts. A directory that a scan needs over 1 s for is protected too. Unit tests show that 10,000 scanned entries evict none of 70 in a cache of 100; the gain under load was not measured.

## Four times the capacity

The benchmark `overload`, with three nodes on three cores, 3,000 desktops over SMB, 5,000 requests/s before and after, and a surge of 30 s. The host's load average was 75 to 220, and those cores were not reserved.

| Offered, as a multiple of the peak | Peak of 3 s | Served during the surge | Response p50, p99 during it | p99 before; in the next 5 s; after | The nodes' memory |
|--:|--:|--:|--:|--:|--:|
| 5.2 | 23,241/s | 20,514/s (88%) | 151, 382 ms | 9; 76; 80 ms | At most 287 MiB |
| 3.4 | 26,264/s | 22,315/s (85%) | 137, 356 ms | 38; 31; 27 ms | At most 316 MiB |

Neither run had an error, a violation, a lost session or an eviction, and the median was back at 0.9 ms in the first 5 s. The target of 90% is not shown: on such a host, the best 3 s of a run
overstate its capacity. The first run's later p99 is not explained. A whole minute on a quiet host is still to be run.

## Not done

The flood on tmpfs was not tuned further: on that host the p99 without a neighbor was 49 to 71 ms.
TLS handshakes keep their own budget on the I/O loops, of up to half of an iteration.

With 240 desktops at 500 requests/s, a crash of 1 of 3, 2 of 6 and 4 of 12 nodes let 67%, 59% and 46% of the durable handles be reclaimed, in one run each.
By the code, a backup is lost with its node, and each further death cancels the restorations in progress. The shares of those causes are not measured.
