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
