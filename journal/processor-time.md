# Processor time per request

## Problem

`office-peak` over SMB costs the nodes 165 us per request on tmpfs, against a target of 80, and 365 us on slow storage. There a
lock has a p99 of 8 to 17 ms, although it makes no storage call. The guess was messages, wake-ups and polling.

## Method

On a busy machine, alternating runs differ by 20%. Two or three clusters that run *at the same time* on the same cores, with the same
seed, agree within 1% while those cores keep up. Figures marked *local* are of that kind, with 4 nodes at 8,000 requests/s, and most are single runs. The others
are from an otherwise idle host with 32 cores; runs with over 3% stolen are omitted.

## Where the time goes

On tmpfs, two thirds are user time, and no function of ours exceeds 1%. Sending takes 12-14%, the allocator 11%, a lookup's storage
calls 8%, `epoll` 3-5%, the encoding and parsing of peer messages 4%, durable backups about 4% and the path cache 2%.

With 12 nodes, a request caused 2.95 peer messages, replies included:

| Cause | Messages per request |
|---|--:|
| Backups of durable handles that nobody awaits | 0.33 |
| Backups that a lock or unlock awaits | 0.23 |
| Acquiring and reducing a lease's caching | 0.48 |
| Probes, mostly of stats | 0.35 |
| Locks, reservations and releases | 0.38 |
| Lookups of names and holds | 0.34 |
| Migrations, delegations, lease breaks, entry locks, stored entries and others | 0.84 |

## What was changed

| Change | Gain by itself |
|---|---|
| A lock request of a handle without write caching withdraws its backup at once, since a grant would. Both go to the same master | `lock_shared_file`: 2 round trips to 1. A refused request now costs 2 more messages |
| A lock change awaits no backup if the handle had none, since none can be outdated | `unlock_shared_file`: 2 round trips to 1, and 4 messages to 3 |
| A backup stays encoded at its recipient, a handle's first use sends a flag instead of a second copy, and creates are in hash tables | Not measured by itself |
| The first stat of a name stores that it is not delete-pending; before, only the second did | `stat_known_file`: 3 round trips to 1, and 7 messages to 2. The first stat has one more message |
| "." and ".." use the attributes that their compound's `CREATE` has read | `list_directory`: 8 calls to 4, 7 round trips to 6, and 15 messages to 12 |

## What gained nothing

The firm's load saturates the host, so its nodes rarely sleep, and no saving of wake-ups can show. It took 169 and 164 us.

| Option | Result |
|---|---|
| Backups, stored entries and released claims wait up to 4 ms for the next message on a busy link | 168 and 169 us. With 8 nodes, 5.5% fewer `send` calls, and no less time. It would also lengthen the time in which a crash loses a new handle |
| A loop with dense input starts an iteration at most every 200 or 450 us | 171 and 170 us |
| Last-in-first-out free lists behind `operator new` | 167 us; local, 223 against 222 |
| Huge pages for the heap | 165 us; local, 224 against 225 and 226 |
| jemalloc, tcmalloc | Local, on overloaded cores: 201 and 203, against 200 and 211 |
| io_uring | Not built again: `epoll` and the entry to system calls are at most 6%; see [I/O threads](io-threads.md#io_uring) |

## The tail on slow storage

Six nodes at 37,500 requests/s, from 22 s after their start, two runs each. *Busy* is the share of the time in which a record thread runs or
waits for a core.

| Variant | us per request | Lock p99, ms | Record thread busy |
|---|---|---|---|
| Defaults | 379, 386 | 36, 14 | 100% |
| No polling | 375, 370 | 20, 26 | 99% |
| No I/O threads | 338, 337 | 15, 19 | 99% |
| The same with `SCHED_BATCH` | 297, 303 | 14, 25 | 96-100% |
| Record thread at nice -10 | 379, 391 | 6, 13 | 100% |
| The same without I/O threads | 336, 341 | 31, 49 | 100% |

**The record thread is saturated**, at 140 to 160 us per request even without polling, so a lock's latency is queueing: its median is
already 2 to 6 ms. A local trace of that thread showed no blocking outside `epoll` and no long callback. The I/O threads cost 45 us and
relieve it little, and they wait for a core twice as long as they run. The 3,900 storage threads take another 170 us.

`SCHED_BATCH` for the storage threads saves a tenth of the time, and was the default briefly. But a thread that wakes then waits for
other programs' time slices. On a busy host, 60 users' median load of an assembly took 3.9, 6.1 and 3.6 s instead of 1.6, 6.7 and 1.2.

A p99 of 3 ms therefore needs less work on the record thread, or more nodes. A higher priority helps only together with I/O threads, needs a
privilege, and was not adopted on two runs. [The next attempt](wake-ups.md) changed the threads.

## What remains

Both targets are **missed**. [Bare TCP](io-threads.md#processor-time-per-request) costs 24 us per message at a node's rate, so 80 us leaves
room for about one peer message per request, not three.

- A first stat still probes the file's record and verifies the name. One message would need the directory's master to know every pending
  deletion, also after a takeover and during a handle's move. That is a protocol change with a model of its own.
- A listing opens a real handle, because Windows closes it in a later frame. The directory's own times are never cached, since a change of an
  entry does not claim its directory's entry. Zero calls need that claim.
- A profile-guided build, with `-ffunction-sections -fno-plt`, took 212 us instead of 228 (local, one run, trained on the same workload). It is not used: it needs
  a 3 MB profile in the repository or a second build, and the profile ages with each change.
- The first backup of a handle is still a message of its own, after the lease's grant.

## Wrong guesses

- **That wake-ups explain the difference from a saturated core's 69 us.** At the firm's load the nodes are saturated too. That core had no peers.
- **That the allocator's samples are cache misses on free blocks.** With free lists, `operator new` still took 4%, and the total did not change.

## Cache misses on the record thread

On this virtual machine a miss of the second-level cache costs 170 to 250 ns, and the profile of the record thread is a list of first accesses. These
changes were made together. Each figure is its function's share of that thread's samples before the change, and so an upper bound of its gain.

| Change | Share |
|---|--:|
| A directory whose path is known to be locked skips the search of each level's use lock | 1.7% |
| Names and UTF-16 text that are plain ASCII are converted without decoding | 1.3% |
| The descriptors of a file are found through 2,048 small trees, not one | 0.7% |
| SHA-256 is fetched once, not for each digest of POSIX permissions | 0.8% on tmpfs |

Together they saved 1 to 3% of the nodes' time (local, two nodes at 12,500 requests/s: 191 to 189 us without I/O threads, and 340 to 329 with them).
No function is left whose removal would save over 3%. The periodic checks for idle locks, records and registrations each stall the loop for 2 to 4 ms
every 5 s, which is below the 99th percentile.

## Builds, page sizes and free lists

[The breakdown](where-the-time-goes.md) showed that a record thread computes for 105 to 110 us per request, and that the firm's time per request
cannot show a saving. So seven clusters of three nodes ran at the same time on an otherwise idle host, under `office-peak` over SMB on tmpfs: twice at 13,500
requests/s, and twice overloaded. Its cores have 512 KiB of L2 cache, which five requests replace.

| Variant | User time, us | All time, us | Requests/s, overloaded |
|---|--:|--:|--:|
| The default build | 123, 118 | 201, 202 | 21,620, 24,980 |
| `-Os` | 131, 125 | 206, 206 | 19,770, 23,500 |
| A profile, with `-fno-pie`, `-fno-plt` and a static libprotobuf | 109, 102 | 187, 190 | 23,390, 26,620 |
| That with ThinLTO | 110, 103 | 191, 194 | 22,830, 27,020 |
| That without ThinLTO, and the program on a tmpfs with huge pages | 108, 102 | 189, 189 | 22,840, 26,660 |
| The [block cache](allocator.md#reusing-freed-blocks) keeps its blocks in arrays | 124, 121 | 197, 203 | 21,310, 24,230 |
| That with huge pages for the heap | 122, 114 | 200, 199 | 21,710, 25,060 |

In single runs of 24 nodes, the default served 161,000 requests/s, ThinLTO 165,000, the profile 167,000 and both 178,000.

- **The profile is an option**, `scripts/build-with-profile`, which changes no other flag. Three clusters of each build, at the same time, took 193-195 us against 203-206, and served
  27,700-28,600 requests/s against 27,300-27,900 when overloaded. That does not justify three compilations by default, or a profile of 3.4 MB in the repository.
- **The block cache's arrays were a wrong guess.** 3.4% of all samples were in `operator new`, on the load of a free block's link. With arrays it had 1.2%, and the total did not fall: the
  callers took the same misses.
- **Huge pages gain 2% at most.** A pointer chase over 16 to 256 MiB is twice as fast with them, but a request's misses are on pages that it keeps using.
- **io_uring** was not built again. The record thread of the headline makes no system call besides its polling, and the I/O thread's time is the work inside `send`: see [the earlier trial](io-threads.md#io_uring).

## Stalls of the record thread

A lock passes two or three record threads that are two thirds busy, so stalls that add up to 0.3% of their time set its p99. `perf` sampled one such thread 3,000 times
per second, with call chains, and a script listed the functions with consecutive samples.

| Stall | Length | Change |
|---|---|---|
| The check of the directories' use locks, every 5 s | 2.3 and 3.3 ms, at the headline's rate | It checks 64 per millisecond, and no longer appears |
| The export of the further backups of durable handles, twice every 400 ms | 1 to 2.3 ms, at 40% of that rate | It pauses for 0.5 ms after each 16, and no longer appears |
| The count of the sessions for the address report, every second | About 1 ms with 1,250 sessions. Each public address adds a further pass | None. It needs an index of the sessions by address |
| The growth of the hash table of a large directory's values | 3 to 8 ms, three times in 22 s | None |
| The return of free memory, every 15 s | 1 ms | None |

The two changes were not timed by themselves: a p99 varies more with the stolen time.
