# Where the time goes

## Method

`scripts/benchmark.py --breakdown` measures all of this. `perf` samples every core 199 times per second, and a sample's system call gives its activity.
The waits for a core are the kernel's run queue delays, and those for the storage are samples of each thread's wait channel. The nodes' phases and the
slowest requests come from the load generator's history; those latencies count from a request's transmission, not from its scheduled time.

Here a *machine* is a node, and all share one otherwise idle virtual machine with 32 cores. Each column is one run of e1e574d2 over SMB, with at most 1% stolen.
The measurement itself takes 1% of the host. That matters only for the firm, which has no reserve: without it, the same load's open p50/p99 was 69/460 ms.

## The table

Three figures with slashes are those of the median node, the node at 90%, and the last.

| | Headline: slow storage, 6 nodes, 37,500/s | The firm: tmpfs, 24 nodes, 150,000/s | 800 users load an assembly: tmpfs, 24 nodes |
|---|---|---|---|
| **Time, and [its limit](#the-limits)** | | | |
| Latency, measured | Open p99 7.4 ms, lock 3.9 | Open p99 2,600 ms, lock 2,400 | A load's p50 212 ms, p99 716 |
| Its limit | Open 1.0 ms, lock 0.4 | 0.4 ms | 60 ms |
| Processor time per request | 422 us, of which 87 are polling | 171 us | 177 us |
| Its limit: any server; this design | 24; 160 us | 24; 87 us | 24 us; not counted |
| **Phases: when the nodes had finished, s** | | | |
| Logons and first opens | 1.62/2.41/2.41 | 2.62/2.63/2.63 | Not measured |
| Warm-up, of 40 and 5 s | 40.05/40.06/40.06 | 5.83/6.43/7.63 | None |
| Measurement, of 10, 10 and 5 s | 10.05/10.50/10.50 | 10.33/10.78/11.37 | 5.10/5.16/5.17 |
| Requests per node, in 1,000 | 62.6/63.1/63.1 | 64.3/64.8/65.4 | 19.8/20.4/20.4 |
| Processor time per node, s | 25.1/25.4/25.4 | 9.59/9.70/9.75 | 3.59/3.67/3.73 |
| **Single requests, ms** | | | |
| Typical: p50 | 0.93/0.97/0.97 | 129/145/158 | 0.30/0.30/0.31 |
| Slowest 1%: p99 | 9.1/11/11 | 514/551/564 | 2.5/2.7/2.9 |
| **The threads' time, us per request** | | | |
| Computing: record, I/O and storage threads | 105, 38, 37 | 110, -, 9 | 105, -, - |
| Sending and receiving | 59, on the I/O thread | 19 | 53 |
| In storage calls, running | 33 | 9 | 8 |
| Polling, sleeping and waking threads | 87 + 41 | 2 + 3 | 8 + 1 |
| Waiting for the storage | 889, on storage threads | 0 | 0 |
| Waiting for a core: record, I/O and storage threads | 0.3, 7, 102 | 9, -, 107 | 14, -, - |
| A record thread computes, sends, is in the storage, waits | 66%, 0, 0, 34% for input | 69%, 12%, 3%, 16%, a third of it for a core | 41%, 21%, 3%, 35%, mostly for input |
| The host: nodes, storage server, generator, idle | 49%, 24%, 6%, 20% | 81%, -, 17%, 1% | 51%, -, 18%, 31% |
| **Why the last were last** | | | |
| Nodes | Not more work, which differs by 1%. The last waited for a few slow requests | Saturation: 2% more work becomes a backlog of 1 s | Users arrive until 5 s. The long tail is 10 ms |
| The slowest 1% of requests | 66% renames, with the most serial storage calls. 73% were slow alone, 20% while all nodes stalled, 7% while their own did | 50% opens and 20% listings, which pass the most queues. 99% without a stall | 97% opens, which 800 users make of the same files. 14% while their node stalled |

The shares are over the whole measurement: the nodes' work differs by 2%, so the first 90% are like the rest. A request is charged to a *stall* if the median of
its 5 ms, on all nodes or on its own, was over three times the usual.

## The limits

- **Latency.** A bare TCP echo with the same connections and rate has a p99 of 0.4 ms. An open must make one storage call, of 0.6 ms. An assembly is 600 serial
  requests, each of at least 0.1 ms.
- **Any server** receives and answers each request. [That takes 24 us](io-threads.md#io_uring) at a node's rate, and 15 us in batches.
- **This design** adds [3.2 to 3.7 peer messages](peer-messages.md) at that cost each, [100,000 instructions](wake-ups.md#the-hardware), which need 15 us without cache
  misses, and the measured time in storage calls. That is 4.7 x 24 + 15 + 33 us in the headline, and 4.2 x 15 + 15 + 9 us in the firm.

## What it says

- **The firm's nodes are busy**, and two thirds of that is user time. So each must get less to do. Its processor time per request is no measure of a saving:
  it is simply 24 cores over the rate, because a faster node makes smaller batches. Earlier trials that compared it could not show a gain. The rate that is served under overload can.
- **The headline's requests wait for the storage**, for 0.9 ms each on average. Creations are 2.6% of the opens, and their median is 5.4 ms, so they set the open's p99.
  A lock's tail is queueing at a record thread and an I/O thread that are each two thirds busy.
- No node is slower than another, and none has more work.

## The table again, for 0.4.0

One run each of 5f267b38, with the same method and limits, and at most 0.7% stolen. [Another entry](figures-of-0.2-and-0.3.md#030-beside-040) has three runs without the profiler.

| | Headline | The firm | The assembly |
|---|---|---|---|
| Latency; its limit, ms | Open p99 12.7, lock 8.4; 1.0 and 0.4 | Open p99 358, lock 296; 0.4 | A load's p50 209, p99 761; 60 |
| Processor time per request; this design's limit, us | 424; 160 | 166; 87 | 179; not counted |
| Logons and first opens end, s | 1.86/2.50/2.50 | 2.37/2.38/2.39 | Not measured |
| Warm-up ends, s | 40.05/40.06/40.06 | 5.33/5.42/5.44 | None |
| Measurement ends, s | 10.29/10.33/10.33 | 10.06/10.93/10.99 | 5.10/5.16/5.17 |
| Requests per node, in 1,000 | 62.5/62.6/62.6 | 62.6/63.0/63.2 | 19.8/20.4/20.4 |
| Typical request: p50, ms | 0.98/1.02/1.02 | 42/52/64 | 0.29/0.30/0.31 |
| Slowest 1%: p99, ms | 10.3/15.6/15.6 | 206/237/286 | 2.8/3.0/3.1 |
| Computing: record, I/O and storage threads, us per request | 110, 40, 37 | 113, -, 5 | 98, -, - |
| Sending and receiving | 60 | 26 | 48 |
| In storage calls, running | 33 | 9 | 7 |
| Polling, sleeping and waking threads | 82 + 39 | 2 + 3 | 7 + 1 |
| Waiting for the storage | 725 | 0 | 0 |
| Waiting for a core: record, I/O and storage threads | 0.1, 7, 97 | 9, -, 33 | 12, -, - |
| The host: nodes, storage server, generator, idle | 49%, 24%, 6%, 21% | 78%, -, 15%, 6% | 50%, -, 16%, 33% |
| Why the last were last | 81% of the slowest 1% fell into stalls of all nodes. The probe's storage call had a p99 of 3.9 ms, against 0.9 without the profiler | Saturated nodes, whose work differs by 1%. 98% of the slowest 1% were in no stall; 45% were opens and 26% listings | 98% opens of the same files, 15% while their node stalled |

## What stands in the way

- **The record thread's 110 us are first accesses to code and data**, in hundreds of functions. [Compiler options, page sizes and the allocator](processor-time.md#builds-page-sizes-and-free-lists)
  saved 12% of them at best. The firm's target needs a request path with half the footprint, or several record threads per node on a larger host.
- **The headline's opens make serial storage calls**: see [their causes](headline-storage-calls.md).
- **Three results are worse than those of 0.3.0 by over 10%.** Their causes were not isolated. A killed node's clients work again after 3.5-4.2 s instead of 1.1-1.9, and the survivors wait
  longer; but those clients now reclaim about 1,700 more handles, on saturated nodes. A lock of `shared-database` has a median of 1.1-1.6 ms instead of 0.3-0.4, presumably because it awaits its backup. The
  firm's median open is 54-217 ms instead of 32-75, where a few percent more work multiply the queues.

## The headline before the speed work of 0.5.0

26ef9488 (0.4.0) and ffe0cf20, which adds about 270 fixes, ran alternately three times each, on a new cluster after 65 s of warm-up, under the profiler. The first run of 0.4.0 waited
for its host for 0.9% of the time, and the others for at most 0.2%. A list has the three runs in order, and a single figure is that of the run with the median open p99.

| | 0.4.0 | ffe0cf20 | Limit |
|---|---|---|---|
| **Latency, ms** | | | |
| Open p50 | 2.09, 1.65, 1.89 | 2.00, 1.79, 1.62 | |
| Open p99 | 8.4, 5.9, 7.0 | 7.8, 6.7, 5.9 | 1.0 for an existing file; 4.1 with [a creation's six calls](overlapped-calls.md#what-stands-in-the-way) |
| Creation p50 | 6.14, 5.29, 5.70 | 6.26, 5.86, 5.51 | 4.1 |
| Rename p50 | 10.2, 9.2, 9.7 | 10.0, 9.5, 9.1 | |
| Lock p99 | 4.4, 2.7, 3.4 | 4.6, 3.8, 3.2 | 0.4 |
| One storage call, p50 and p99 | 0.62, 4.5 | 0.62, 1.5 | 0.5 |
| Storage calls per request | 2.65, 2.68, 2.62 | 2.74, 2.67, 2.88 | [1.5](headline-storage-calls.md#where-the-calls-go) |
| **Nodes: median/90%/last** | | | |
| The measurement ends, s | | 10.00/10.01/10.01 | 10 |
| Requests, in 1,000 | | 62.4/62.9/62.9 | |
| All requests' p50 and p99, ms | | 1.03/1.13/1.13 and 8.3/8.8/8.8 | |
| **The threads' time, us per request** | | | |
| Processor time | 439, 442, 439 | 442, 440, 444 | 160 |
| Computing: record, I/O and storage threads | 114, 39, 44 | 111, 39, 45 | |
| Sending and receiving | 60 | 58 | |
| In storage calls, running | 39 | 41 | |
| Polling, and waking threads | 83 + 42 | 86 + 42 | |
| Waiting for the storage | 1,199 | 973 | |
| Storage threads waiting for a core | 163 | 142 | |
| The host: nodes, storage server, generator, idle | 51%, 24%, 6%, 18% | The same | |
| **Why the last were last** | 60% of the slowest 1% are renames, 16% listings and 11% opens. 87% were slow alone | 62%, 16%, and 13% opens and creations. 88% were slow alone | |

The requests wait, mostly for storage calls in a row: no node is slower than another, and few slow requests fall into a stall. Creations are 2.6% of the opens, so the open p99 lies a little
above a creation's median, which is 3.7 ms of calls and about 2 ms of round trips and thread switches.

## The headline with overlapped calls

4b8ffdee, which has [those changes](overlapped-calls.md), ran alternately with the same commit without them, three times each, after 35 s of warm-up, under the profiler. **Only one run had an undisturbed
host**, so the tails compare nothing. The single figures are from that run. The nodes' later changes for processor time are not included.

| | Without | With | Limit |
|---|---|---|---|
| Stolen time, % | 3.8, 0.7, 1.3 | 10.4, 1.7, 0 | |
| **Latency, ms** | | | |
| Open p50 | 2.33, 1.94, 2.10 | 8.35, 2.17, 1.65 | |
| Open p99 | 14.1, 8.0, 9.3 | 49.6, 9.1, 5.5 | 4.1 |
| The same from the scheduled time | 15.0, 8.7, 10.2 | 52.6, 9.6, 6.1 | |
| Creation p50 | 6.90, 6.10, 6.42 | 17.9, 5.45, 4.80 | 4.1 |
| Rename p50 | 10.9, 9.8, 10.1 | 24.1, 9.2, 8.2 | |
| Deletion p50, which has not changed | 6.46, 5.59, 5.93 | 21.2, 6.12, 5.07 | |
| Lock p99 | 11.9, 5.3, 7.2 | 38.0, 6.7, 3.2 | 0.4 |
| Storage calls per request | 2.15, 2.16, 2.18 | 2.11, 2.12, 2.13 | 1.5 |
| **Nodes: median/90%/last** | | | |
| The measurement ends, s | | 10.00/10.42/10.42 | 10 |
| Requests, in 1,000 | | 62.4/62.8/62.8 | |
| All requests' p50 and p99, ms | | 0.90/0.95/0.95 and 6.9/7.2/7.2 | |
| **The threads' time, us per request** | | | |
| Processor time | 417, 423, 424 | 372, 422, 425 | 160 |
| Computing: record, I/O and storage threads | | 104, 39, 35 | |
| Sending and receiving | | 57 | |
| In storage calls, running | | 35 | |
| Polling, and waking threads | | 92 + 42 | |
| Waiting for the storage; storage threads waiting for a core | | 832; 108 | |
| The host: nodes, storage server, generator, idle | | 49%, 24%, 6%, 20% | |
| **Why the last were last** | | 67% of the slowest 1% are renames, 12% listings, and 13% opens and creations. 94% were slow alone | |

The runs with 1.3 and 1.7% stolen are the closest pair: a creation's median fell by 1.0 ms and a rename's by 0.9, while an open's and a deletion's rose by 0.1 and 0.2. A creation is now within a fifth of its limit.
