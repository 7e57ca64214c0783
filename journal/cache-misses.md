# Cache and TLB misses of the record thread

## Problem

The firm on tmpfs takes 158 to 166 us per request, and so saturates its host. The target is 120 us. [Earlier work](processor-time.md) found that two thirds of the time are
first accesses to code and data, in hundreds of functions.

## Where the time goes

Half the firm: 12 nodes at 75,000 requests/s on 18 cores, with `--breakdown`, one run each at ffe0cf20 and at 88f3ea32. Compilers of the lowest priority shared those cores, so the latencies are worse than
[those of a quiet host](where-the-time-goes.md#the-table-again-for-040). Three figures with slashes are those of the median node, the node at 90%, and the last.

| | Before | After |
|---|---|---|
| Processor time per request; [this design's limit](where-the-time-goes.md#the-limits) | 170 us; 87 us | 161 us |
| Served | 70,000 requests/s | All 75,000 |
| The measurement of 8 s ends, s | 10.5/11.3/11.3 | 8.0/8.7/8.9 |
| Typical request and slowest 1%, ms | 166/174/178 and 587/669/670 | 32/40/42 and 189/200/202 |
| Record thread, us per request: computing, sending and receiving, storage calls, polling | 116, 18, 3, 1 | 109, 25, 4, 2 |
| Storage threads: computing | 12 | 6 |
| Waiting for a core: record and storage threads | 16, 82 | 11, 16 |
| Why the last were last | Saturation: the nodes' work differs by 3%. 99% of the slowest 1% were in no stall, and 78% were opens and listings, which pass the most queues | Still saturation, with smaller batches. 85% were in no stall, and 62% were opens and listings |

`perf` before the changes, in percent of the nodes' samples:

| Part | Share |
|---|--:|
| `send`, `recv` and `epoll` | 13 |
| Storage calls, of which 5 are the attributes of lookups | 11 |
| Storage threads, although the storage is tmpfs | 11 |
| The allocator | 8 |
| First accesses to a connection, its keys, its session and its tree | 10 |
| The path cache and the directories' use locks | 5 |
| Encoding and parsing peer messages | 5 |
| Scans of a popular file's leases and handles | 1.5 |
| Everything else; no function exceeds 1% | The rest |

The trace also showed 33 to 40 record threads for 12 nodes within 4 s: the watchdog moved each loop to a new thread about every 2 s.

## Method

Three clusters of four nodes without I/O threads ran at the same time on the same 18 cores, with the firm's load per node. Only figures of one run compare; equal
programs differ by up to 3%. ffe0cf20 and 0.4.0 took 156 and 157 us, so the fixes since then cost nothing here.

For smaller effects, a prototype changed its variant every 100 or 300 ms, in all nodes at once, and counted the time and the requests of each period. That resolves 1%. It
cannot judge a variant that changes how many requests are in progress, such as the size of a turn.

## What was changed

| Change | Gain by itself |
|---|---|
| The loop returns to its first thread after a blocked job. Before, each move abandoned a mimalloc heap, whose blocks every later free reached by an atomic operation | User time 110 to 104 us, and 13% less memory |
| That thread's heap has transparent huge pages | 104 to 92 us |
| Another thread faults those pages in, 4 MiB ahead | Not timed. A first access took 4.8 ms at the median, and 0.06 ms if the hypervisor had backed the page. Without this change, the record threads of two nodes stopped four times in 16 s, for 4 to 9 ms |
| Only the jobs' own time counts against an iteration's limit for inline jobs | With the above, the storage threads' share fell from 11% to 6% |
| That limit is 5 ms instead of 1 ms | 3.8 ± 0.9% of all time. 0.3 ms cost 3.3% more |
| A break examines the newest leases until it has seen all that the file's counts announce. A grant checks for contention before it visits the handles | Not timed; 1.4% of the samples at most |
| Lease keys and use locks are found by hash. A connection's keys and a session's trees are stored inline | Not timed; 3% of the samples at most |
| A directory's entry points to its cached value, instead of a second hash table | With the limit of 5 ms: 102 to 92 us of user time. That table's growth had also stopped the loop for up to 10 ms |
| Messages about names are built on an arena | 92.4 to 91.8 us, and 90.0 to 88.6: within the noise |
| The less busy of the record thread and the I/O thread wakes the storage threads | With the record thread always doing so, the headline's lock p50/p99 was 1.31/4.8 ms instead of 1.44/5.4, and in a second run 1.28/5.6 against 1.34/5.3. The rule itself was not timed |
| **All, at 7,500 requests/s per node** | **User time 117 to 89 us; all time 153 to 131 us; memory 714 to 469 MiB.** ffe0cf20 served only 6,600 per node |

| Invariant | Test |
|---|---|
| One thread at a time runs the loop, also if none can be started or the loop stops during a move | `InlineStorageTest` |
| The advisor's calls change no contents, and no other thread's heap | `AllocatorTest` |
| A file's counts cover each lease with caching, so a break misses none; and it examines no older one | `LeaseTest.BreakFindsEachLeaseAmongThoseWithoutCaching`, `BreakExaminesNoLeaseThatEarlierBreaksHaveEnded` |
| An entry's pointer is not followed after its table has discarded all values | `CacheTest.DiscardsTheValuesOfAFullDirectoryAndKeepsItsNames` |

**Huge pages cost memory**, as an independent tester (a model) measured in one run each. An idle node has 15 MiB of anonymous memory instead of 8. After a peak of 60,000 handles, of which one in 500 stayed open,
it fell from 63 to 52 MiB, and was back at 62 within 80 s, with more huge pages than at the peak; ffe0cf20 fell from 60 to 47. The likely cause is that `khugepaged` refills the released parts.

## What gained nothing

| Option | Result, against 1.011 ± 0.010 without it |
|---|---|
| The block cache keeps arrays; also prefetches its next blocks; also their further lines | 1.011; 1.001; 1.010 |
| The arrays with prefetching, and 512 KiB per class | 0.997 |
| Prefetching the next ready connection | 1.007 |
| Prefetching the next callback's state | 0.982. It would have to read the internals of `absl::AnyInvocable` |
| Prefetching a frame's connection, session and tree | 1.001 |
| The last four together | 0.982 |

A profile-guided build with split functions and `-fno-plt` took 114 us of user time instead of 125, and 160 in all instead of 168. It [stays an option](processor-time.md#builds-page-sizes-and-free-lists).

On a quiet host, the headline at 25 s after its start, in three runs with only the first, second and fourth change. Each row has the lock's p50/p99 in ms, from transmission, beside that of the same run without the variant.

| Variant | With | Without | us per request |
|---|---|---|---|
| The record loop does not poll | 2.06/6.9 | 1.44/5.4 | 380 instead of 408 |
| The I/O thread does not poll | 2.26/7.4 | 1.44/5.4 | 383 |
| Neither polls | 2.90/9.6 | 1.44/5.4 | 346 |
| The peers have an I/O thread of their own | 1.58/45 | 1.44/5.4 | 435 |
| An iteration admits an eighth of other threads' callbacks, and input is forwarded before output is encrypted (5.6% stolen) | 1.40/28 | 1.58/27 | The same |
| That, and polling spins without system calls | 1.31/11.6 | 1.34/5.3 | The same |
| Storage threads have time slices of 100 us (5.6% stolen) | 1.56/30 | 1.58/27 | 430 instead of 421 |

So polling stays: it costs 15% of the time and halves a lock's latency. These medians are twice those of [other hosts](cost-of-fixes.md), and no earlier commit ran on this one.

## What stands in the way

The target of 120 us is **missed**. On that quiet host, also with only those three changes:

| The firm's rate | Served | us per request | Open p50/p99, ms |
|--:|--:|--:|---|
| 110,000 | All | 213 | 6.3/39 |
| 150,000 | All | 165 | 34/236 |
| 200,000 | 179,000 | 144 | Overloaded |

- **The nodes are never idle, so the time per request is 24 cores over the rate.** A faster node has smaller batches, and then sends each of a request's three peer messages by itself. 120 us
  at 150,000 requests/s needs a capacity of 200,000 with small batches.
- **Waiting for batches does not help.** Iterations of at least 0.25, 0.5 and 1 ms changed nothing at 150,000 requests/s, where they take longer anyway. At 110,000 they saved 6, 10 and 12%, and
  lengthened a lock's median by 1, 14 and 28%.
- **The profile is flat.** The largest removable part is the walk through `/proc/self/fd` in a lookup's two calls for attributes, about 3%. `getxattrat` avoids it, but needs Linux 6.13.
- **A lock's tail** has the stalls of large listings, 1 to 5 ms for each page on a busy host.

## Single workloads

0.4.0 and 7515491c ran at the same time, four times, with six nodes and a quarter of the clients.

| Workload | 0.4.0 | 7515491c |
|---|---|---|
| `hot-file`, 1,000 requests/s | 273, 298, 262, 257 | 274, 298, 255, 257 |
| `private-files`, the same | 171, 187, 165, 135 | 184, 189, 158, 147 |
| `bulk-io`, MiB/s written | 1,361, 1,317, 1,250, 1,489 | 1,345, 1,416, 1,307, 1,475 |
| `bulk-io`, MiB/s read | 1,088, 1,228, 1,092, 1,159 | 1,134, 1,314, 1,114, 1,240 |
| `save-storm`, saves/s | 1,171, 1,035, 978, 1,067 | 1,304, 1,137, 1,093, 1,208 |
| `shared-database`, lock p99, ms | 7.9, 9.0, 7.3, 9.4 | 8.2, 8.6, 6.2, 10.0 |
| `assembly-storm`, a load's p50, ms | 122, 206, 204, 141 | 127, 201, 199, 140 |
| Its p99 | 348, 469, 491, 373 | **498, 728, 574, 391** |

That last loss is **not explained**. The p99 of 200 users is the second slowest. In six further runs its median was 493 ms for 0.4.0, 737 for ffe0cf20, and 644 now, or 710 without huge pages, so it
precedes these changes. With three users, the slowest is the second, who breaks every write lease, and its median open takes 1.24 to 1.51 ms in all three versions.

## Wrong guesses

- **That huge pages gain 2%**, as [measured before](processor-time.md#builds-page-sizes-and-free-lists). mimalloc's own option never covers a thread's first 32 MiB, and the loop kept changing threads.
- **That the allocator's samples come from prefetching a null pointer.** Without the prefetch, the time did not fall.
- **That a huge page costs as much to fault in as on a physical machine.**
