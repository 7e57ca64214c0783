# I/O threads

## Problem

One thread received, decrypted, parsed and executed every request of a node, and further threads shared only the
sending. With 800 SMB clients on one node with 8 cores, `private-files` reached 31,000 requests/s while 5 cores
idled. Four clients that copied large files got 1,100-1,400 MiB/s, against 2,900-3,800 from Samba, which has a
process per client.

## Options

A wake-up of a thread on an idle core takes about as long as a whole small request, so a design is judged by its
thread switches at low load as much as by its rate at saturation.

| Option | Verdict |
|---|---|
| Threads that always own the sockets | Two more wake-ups per request, which a single client pays in full |
| The thread that has decoded a request takes a lock and executes it | No wake-up at low load, but the records move between the cores' caches at high load, and the watchdog and the loop monitor follow one thread |
| Move single connections between loops | Every connection needs a protocol for its timers, queues and messages in flight |
| Move whole loops between threads | Chosen. An `EventLoop` never depended on its thread, and an epoll descriptor can be watched by another loop |
| A record loop per group of buckets | Not built. Sessions, handles and paths span buckets, so it changes the core's invariants |

## The design

The loops [later came to share threads](wake-ups.md), and the peers' sockets joined them.

A connection's socket, TLS or SMB cipher, and parser belong to one of `io_thread_count` loops. The record loop sees a
`ClientSocket`, and the two exchange callbacks in batches of up to 32. Without threads the same code runs on the record
loop, so there is one behavior to test.

- **Read-ahead is counted in credits**: 32 frames or 256 KiB. A pause is exact on the record loop, which queues what
  is already on its way and charges it to the user.
- **Before a logon there is no read-ahead.** Otherwise a request that is pipelined after the logon would meet the old
  frame limit, or find no key.
- **Output under 32 KiB is not confirmed.** A confirmation per response would wake the record thread twice per request.
- **Peers stay on the record loop.** Their messages are batched per iteration already, and a hop costs them latency.

## What each change gains

One node on 8 cores and tmpfs, with clients on 24 others, in 1,000 requests/s. These are single runs of 1.2 to 2 s
unless stated, on a virtual machine whose speed varied by a third between sets, so compare only within a row.

| Change | Workload | Before | After |
|---|---|---|---|
| 7 I/O threads instead of none (1) | SMB `hot-file` | 42 | 215 |
| | SMB `private-files` | 26 | 42 |
| The record loop starts only 16 to 47 frames per I/O loop and iteration | SMB `private-files` | 41; open p99 48 ms | 50; 25 ms |
| | SMB `hot-file` | 149; p99 9.9 ms | 146; 7.8 ms |
| Short storage jobs go to the pool while the threads run (1) | `private-files`, three pairs | 34, 42, 42 | 38, 52, 46 |
| The record loop polls for 200 us while work is dense | `private-files` | 98 | 113 |
| | `hot-file` | 211 | 230 |
| | One client | 6.5 | 13.0 |

1. Other programs were running.

In the last set, one core reached 31 and 62, so 8 cores give 3.6 and 3.7 times as much. The target of 5 is **missed**.
The record thread is the limit. Its profile is flat, and its largest items are first accesses to memory: the allocator
with 14%, and the frames that another core has decoded.

32 SMB clients with `bulk-io` wrote 3,800 and read 4,600 MiB/s. A write is copied by the kernel, decrypted into the
buffer that `pwrite` gets, and copied to the file; a read is the reverse. Copies of our own take 5% of that profile.

## When the threads start

The first rule was a load of 0.75 over 4 ms to start, and 0.6 to stop. Six nodes with 4 I/O threads each, under
`office-peak` over SMB at 6,250 requests/s per node, then ran their threads nearly all the time. Latencies are p50/p99
in ms; slow storage has two runs, and tmpfs one.

| Variant | Slow storage: open | Lock | us per request | tmpfs: lock | us per request |
|---|---|---|---|---|---|
| No threads | 3.8/10.7, 3.4/10.7 | 1.09/3.1, 0.87/4.5 | 264, 250 | 0.82/3.1 | 146 |
| No threads, polling | 3.0/7.5, 3.7/11.9 | 0.65/1.9, 0.84/3.1 | 266, 291 | | |
| The first rule | 4.1/12.7, 3.4/9.2 | 1.19/4.1, 0.86/2.7 | 334, 335 | 0.81/1.9 | 288 |
| The same, polling | 5.7/19.4, 3.3/9.1 | 1.16/6.2, 0.73/2.1 | 376, 361 | 0.61/1.5 | 299 |
| The I/O loops poll too | 3.3/13.6, 3.1/8.3 | 0.81/3.7, 0.75/2.5 | 431, 434 | | |
| 0.92 over 12 ms, 1.0 to stop; polling (chosen) | 3.5/10.7, 3.0/8.9 | 0.90/3.7, 0.70/2.0 | 346, 346 | 0.55/1.7 | 272 |

At this load one thread is about 90% busy, and the threads buy a shorter tail on tmpfs with twice the processor time.
On slow storage the differences are within the noise. Polling [was rejected before](request-path.md) because it
ruined the tail on a host without idle cores. It now needs three I/O threads, that is, four cores per node, and stops
for 20 ms whenever another thread wants its core.

## Plumbing that stays

| Code | Measurement |
|---|---|
| Short jobs on the record thread, with the watchdog | One client's open takes 0.07 ms, and 0.19 ms through the pool. A saturated cluster is as fast without them (129 and 169 against 147 and 162 thousand requests/s), and then takes a quarter less memory, presumably because each move of the loop abandons a heap |
| Our TLS record layer | See [its entry](tls-records.md#measured-again) |

The parallel sends are removed: the I/O threads do their work.

## io_uring

A one-thread echo server, with multishot receives and one submission per iteration, against epoll. Two runs each, in
microseconds of the server's processor time per message:

| Load | epoll | io_uring |
|---|---|---|
| 800 connections, 64 bytes, closed loop | 14.8, 15.3 | 10.7, 8.8 |
| 1,248 connections, 6,250 messages/s | 23.5, 25.0 | 20.4, 23.1 |
| 4 connections, receiving 256 KiB | 77, 81 | 78, 89 |

It is not used. It would save 2 to 3 of the 140 us of an office request and nothing in bulk transfers. Its gain at
saturation falls on the I/O threads, which are not the limit, and a ring in its fastest mode belongs to one thread,
while our loops change threads.

## Processor time per request

The target for 24 nodes on 32 cores is 60 us per SMB request. Such a node has no spare core, and so no I/O thread.
The echo above is the roofline: at a node's rate, one received and one sent message cost 24 us, mostly to wake the
receiver. A request with one round trip to a peer has three such pairs, 72 us, before any storage call or any code of
ours, so **the target is below the roofline of TCP on this host** for every request that needs a peer.

| Two runs with 20-40% of the processor time stolen | Served, 1,000/s | User and system time, us |
|---|---|---|
| SMB `office-peak`, 150 offered | 118, 135 | 86 + 61, 80 + 62 |
| With last-in-first-out free lists in front of mimalloc | 104, 142 | 89 + 67, 78 + 58 |
| With transparent huge pages | 95, 144 | 95 + 64, 78 + 62 |

Neither variant gains anything beyond the noise. `send` is 27% of the nodes' time, mimalloc 11%, Protocol Buffers 2% and
the cipher 1%; no function of ours exceeds 1.2%. A request makes 128 allocations of 30 KB in all, of which only string
appends, 16, come from one place more than 7 times.

Delaying peer messages to batch them was not built. A node sends each of 23 peers an estimated 400 messages per second,
so a delay of 0.5 ms would rarely find a second one.

## Against Samba 4.25

One node of each on 8 cores, encrypted, in two rounds of 1 s. The host's load average was 45 to 140, and its other
programs used the same cores, which favors the server with more runnable processes. A quiet host was not measured.

| Workload | Samba | Godwit | Target |
|---|---|---|---|
| 32 clients write, MiB/s | 5,741, 6,541 | 5,669, 5,298 | Twice Samba's: **missed** |
| 32 clients read, MiB/s | 7,462, 5,754 | 4,891, 4,477 | The same: **missed** |
| 400 clients, private files, requests/s | 45,590, 31,332 | 43,075, 40,957 | Ten times Samba's: **missed** |

The reported failures of `scripts/compare-samba --nodes 1` did not recur in two runs of `hot-open` and `hot-lock` with
three rounds each, so their cause is unknown. A failure now costs one cell instead of the table.

## What remains

`shared-database --one-node` sends 100,000 requests/s through one of 24 nodes. On 32 cores that node has no I/O thread,
and one thread serves about 60,000 lock requests per second; on a busy host it served 43,000. Since the threads now start
only under load, every node could have some. That was not tried: if all 24 are saturated, they would all start them.

## Wrong guesses

- **That the allocator's 11% was the allocator's.** The samples are on the first load from a free block. Lists that
  return the most recently freed block helped once by 20% on one node, and not at all on 24.
- **That a large batch is efficient.** Starting 800 requests at once made all their coroutine frames leave the cache
  before their storage jobs ran.
