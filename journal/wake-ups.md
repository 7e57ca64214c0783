# The record thread and its wake-ups

## Problem

Under the headline load a lock had a p99 of 8 to 12 ms, although it makes no storage call. Each node's record thread was
[saturated](processor-time.md#the-tail-on-slow-storage) at 6,250 requests/s, and four I/O threads relieved it little.

## The hardware

A pointer chase on the test host, an AMD EPYC virtual machine with 1 MiB of L2 cache per core, beside other programs:

| Working set | 0.5 MiB | 2 MiB | 8 MiB | 32 MiB | 256 MiB | A line that another core wrote |
|---|--:|--:|--:|--:|--:|--:|
| ns per load | 7 | 20 | 157 | 203 | 383 | 60-250 |
| With huge pages | 7 | 21 | 157 | 175 | 181 | |

Callgrind with such a cache, on one of four nodes under `office-peak` on tmpfs, counts per request about 100,000 instructions, 3,000 misses of the first
instruction cache, and 600 code and 1,000 data misses of L2. The instructions need about 15 us. **The rest of a request is cache misses.**

## Where the record thread's time went

`perf` on a busy host, with four nodes at 3,500 requests/s each, on slow storage. Shares of the thread's time:

| Part | Before | Now |
|---|--:|---|
| `send` to peers, which includes the receiver's half of TCP | 8% | On the I/O thread |
| Waking I/O threads | 6% | None while the I/O thread polls |
| Waking storage threads | 4% | On the I/O thread |
| Polling | 5% | What is left over |
| The allocator | 13% | [About 8%](allocator.md#reusing-freed-blocks) |
| Handling peers' messages, with their parsing | 12% | |
| Starting clients' frames | 16% | |
| Continuing requests after a message or job; no function exceeds 3% | 35% | |

In a backlog, batches reduce the system calls to 3%. So a gain in user time hardly shows in the busy time, which stays near 90%: it makes
batches smaller, and shows in the latency.

A lock passes the I/O thread, its record thread, a master's, its own again, and the I/O thread. A scheduler trace on the busy host showed these waits
for a core, from each wake-up:

| Thread | p50, us | p90 | p99 | Mostly behind |
|---|--:|--:|--:|---|
| I/O | 17 | 515 | 3,970 | The record thread and the load generator, which woke it |
| Record | 22 | 390 | 2,250 | Threads that preempted it |
| Storage | 25 | 296 | 1,600 | Other storage threads |

The kernel often puts a woken thread on its waker's core, where it can wait for a whole time slice. One such wake-up in a request is enough for a p99 of 4 ms.

## Options

Six nodes at 37,500 requests/s on an otherwise idle host, from 20 s after the start. The variants of one group took turns in one run, three times for 2 s each.
Latencies are the medians of p50/p99 over periods of 0.5 s, in ms, so they omit rare stalls. Times are per request. The peers' sockets were still on the record thread.

| Run | Variant | Lock | Open | I/O threads: running + waiting, us |
|---|---|---|---|---|
| 4 I/O threads; 3% stolen | As before | 4.3/17 | 6.5/30 | 67 + 132 |
| | No I/O thread running | 10/35 | 13/68 | |
| | The record thread has a core to itself | 2.4/7.7 | 4.1/15 | 72 + 63 |
| 1 I/O thread | It sleeps | 1.5/5.9 | 3.0/10.9 | 55 + 21 |
| | **It polls (chosen)** | 1.3/4.6 | 2.6/9.2 | 121 + 26 |
| | The record thread has a core to itself | 1.2/3.6 | 2.4/9.0 | 54 + 15 |
| | Both poll, on cores that no other program uses | 0.8/2.5 | 1.9/7.0 | 159 + 1 |
| | Time slices of 100 us | 1.5/4.7 | 2.9/10.3 | 59 + 15 |
| | Nice -10 | 1.4/4.6 | 2.8/9.5 | 55 + 16 |
| The same, with 5 FUSE threads instead of 8 | It sleeps | 1.5/4.8 | 3.0/10.7 | 53 + 10 |
| | Both poll | 1.2/3.9 | 2.5/9.1 | 150 + 9 |
| | The record thread has a core to itself | 1.6/5.0 | 3.2/12.0 | 62 + 5 |
| | Both poll, on cores that no other program uses | 1.1/3.9 | 2.4/9.0 | 159 + 1 |
| | No I/O thread running | 2.3/6.4 | 4.0/14.7 | |

Pinning helps only while the host has no idle core, and several nodes on one host would have to agree on their cores, so it is not used.

## What was changed

| Change | Why | Gain by itself |
|---|---|---|
| The I/O loops share one thread until it is 90% busy, then two, four and so on. With three or more threads, the first polls and starts at a load of 0.65 | Each of four threads slept between its requests | See above. The first two runs differ in stolen time, so only the threads' waits compare well |
| The peers' transport runs on that thread, as do the wake-ups of storage threads | They took over 12% of the record thread | Not timed alone |
| Storage threads wait on semaphores, behind a mutex that spins. A permit of the call limiter is an atomic counter | They made 6 `futex` and 1.4 `sched_yield` calls per request | The storage threads took 116-155 us per request, against 170 in an earlier run |
| The slow storage's polling threads share one queue of replies, and yield while idle | A preempted one withheld all its replies. A call's p99 was 2.9-3.6 ms with 8 threads and 1.7 with 5, so the host's load set it, not the server's capacity. The delay is still 0.5 ms | A p99 of 1.1 and 1.8 ms with 8 threads. But 4 threads no longer keep up with 95,000 calls/s: the median was 2.5 and 3.0 ms, with 3% and 9% stolen |

A profile with timestamps also showed two checks that stop the record thread every 5 s: of idle records, for 2.8 to 3.6 ms, and of idle registrations, for
1.2 to 2.4 ms. Each now visits 128 keys at a time. That came after the runs below, and its gain was not timed.

## Results

The same load with those changes and the [block cache](allocator.md#reusing-freed-blocks), from 25 s, at 2.4 storage calls per request. The target of 2.7 ms is **missed**.

| Stolen time | Lock | Open | Lock, with pinned threads on cores that no other program uses |
|---|---|---|---|
| 0.6% | 0.87/3.5 | 2.0/7.5 | 0.74/3.5 |
| 3.1% | 1.4/7.2 | 2.7/12.3 | 0.83/3.9 |

The worst periods had a lock p99 of 12 and 93 ms. The one run of `--suite headline` had 10-16% stolen. It served the whole rate without an error, at a p99 of 300-700 ms, so
the record threads still have little reserve. The firm on tmpfs has no I/O threads, and is unchanged at 165-171 us per request in four runs.

On that host, one node with 7 I/O threads served 52,000 and 66,000 requests/s of `private-files`, and 153,000 and 158,000 of `hot-file`. 32 clients wrote 3,900 and 4,500 MiB/s and read 4,200 and 4,400;
one client wrote 1,160 and 1,350 and read 1,300 and 1,220. Only a busy host has a comparison. There, one node with 7 I/O threads served, in single runs of 2 s:

| Over SMB | Before | After |
|---|--:|--:|
| `hot-file`, 400 clients: requests/s; us each | 81,000; 51 | 118,000; 29 |
| `private-files`, the same | 25,600; 142 | 27,700; 86 |
| `private-files`, one client | 7,300; 116 | 8,400; 155 |
| `bulk-io`, one client: MiB/s written, read | 880, 900 | 1,350, 990 |
| `bulk-io`, 16 clients | 3,380, 4,880 | 2,840, 4,510 |

After the last row, further threads start at a load of 0.75 instead of 0.9.

The price is processor time: a busy node with four or more cores keeps two of them busy, so the time per request now includes about 100 us of polling. Polling yields its core to any
other thread, and pauses for 20 ms if one takes it. A node with fewer cores never polls, and one without I/O threads calls the peers' transport directly, as before. Two cores were not timed.

## Not used

| Option | Reason |
|---|---|
| Huge pages for the heap | Switched on and off within one run: lock 0.93/3.1 with them, and 0.80/2.7 to 0.93/3.4 without. Collapsing the pages stopped the nodes for 0.7 s |
| io_uring for sockets | It saves the entry to a call, while the cost is the work inside `send`. Only a polling kernel thread would move that, and the I/O thread does so already. [An echo](io-threads.md#io_uring) gained 2 to 3 us |
| io_uring for storage calls | Not built. FUSE calls block, so the kernel would run them on threads of its own with the same wake-ups, and it has no `listxattr` or directory read |
| Fewer storage threads | Idle ones cost no time, because the most recently used one is woken first. Their number comes from bursts of first listings |

## What remains

- **Code misses** are 40% of the misses of L2. A build with a profile and ThinLTO was prepared, but not timed: a node ends with `_exit`, so it was instrumented
  in Clang's continuous mode, and `llvm-profdata` rejected those profiles as truncated. The likely cause is value profiling, which that mode does not write.
- An open's p99 is that of creations and first opens, whose serial storage calls take 0.6 ms each.

## Wrong guesses

- **That system calls saturate the record thread.** They were a fifth of it.
- **That huge pages would halve the cost of a miss**, as they do in the pointer chase. Few of a request's misses are on cold pages.
- **That the FUSE server's tail came from bursts of calls.** Its threads were preempted.

## The whole headline afterwards

`scripts/benchmark.py --suite headline` ran 0.3.0 (c5d05f01) and 79d6e7d7 alternately on an otherwise idle host with 32 cores, in the order below. Both used the
load generator and the changed FUSE server of 79d6e7d7. That commit also makes fewer peer messages and storage calls in several operations, so these runs do not show
the gain of any one change. Latencies are p50/p99 in ms over the whole measurement. No run had a timeout, an error or a violation.

| Warm | Served/s | Open | Lock | Storage call | Calls per request | us per request | Unsent | Stolen | Echo p99 |
|---|--:|---|---|---|--:|--:|--:|--:|--:|
| 0.3.0 | 36,087 | 8.58/14,167 | 2.03/12,156 | 0.638/1.99 | 3.69 | 411 | 35,485 | 0% | 0.436 |
| 79d6e7d7 | 37,589 | 1.70/5.91 | 0.645/2.51 | 0.607/1.06 | 2.72 | 432 | 0 | 0% | 0.441 |
| 0.3.0 | 37,516 | 5.68/26.0 | 2.21/9.02 | 0.629/1.30 | 3.51 | 372 | 0 | 0.1% | 0.387 |
| 79d6e7d7 | 37,437 | 1.49/5.28 | 0.513/1.84 | 0.587/0.906 | 2.67 | 436 | 0 | 0% | 0.402 |
| 0.3.0 | 37,548 | 4.90/21.9 | 1.65/6.51 | 0.607/1.24 | 3.66 | 369 | 0 | 0% | 0.342 |
| 79d6e7d7 | 37,421 | 1.58/5.56 | 0.565/2.09 | 0.597/1.06 | 2.70 | 441 | 0 | 0% | 0.347 |

| Cold, with saves | Served/s | Open | Lock | Save | Storage call | Calls per request | us per request | Unsent | Stolen |
|---|--:|---|---|---|---|--:|--:|--:|--:|
| 0.3.0 | 32,248 | 1,005/12,088 | 204/10,385 | 11,878/16,626 | 0.622/1.81 | 3.98 | 576 | 11,609 | 0.1% |
| 79d6e7d7 | 37,588 | 2.50/18.4 | 1.13/12.5 | 76.6/206 | 0.618/1.87 | 2.74 | 436 | 0 | 2% |
| 0.3.0 | 35,312 | 29.3/8,015 | 4.98/5,720 | 9,904/15,022 | 0.612/1.38 | 3.83 | 468 | 897 | 0.1% |
| 79d6e7d7 | 37,443 | 1.65/7.45 | 0.606/2.51 | 57.7/83.7 | 0.598/1.03 | 2.52 | 433 | 0 | 0% |
| 0.3.0 | 36,920 | 5.72/4,706 | 1.61/3,311 | 8,156/13,123 | 0.601/1.23 | 3.68 | 378 | 0 | 0% |
| 79d6e7d7 | 37,444 | 1.61/6.64 | 0.612/2.40 | 56.3/84.7 | 0.592/0.837 | 2.57 | 434 | 0 | 0% |

- A warm lock meets the target of 2.7 ms in all three runs. A warm open misses it by a factor of two.
- The one cold run of 79d6e7d7 with stolen time, only 2%, has 2.4 to 5 times the p99 of the other two, and misses the target of 10 ms.
- A save's median already exceeds the target for its p99, 50 ms.
- The warm load makes 2.7 storage calls per request, as it did before these changes. The cause was not traced: these runs did not record the calls by kind.
- The processor time per request includes the polling of two threads per node. In 0.3.0 only the record thread polls.

Before these changes, three runs of 1b54a4bc with the earlier FUSE server had a warm p99 of 14, 18 and 19 ms for opens and 8, 11 and 12 for locks, at 2.7-2.8 calls
and 361-372 us per request. Their cold p99 was 12, 16 and 23 ms for opens, 5, 8 and 13 for locks, and 159, 193 and 256 for saves.

## The headline with the flush restored

After 79d6e7d7, the flush after each sync and one round trip of a lease break were restored. The same comparison then ran once with f5207801,
and the manual has these runs. None had a timeout, an error or a violation. One measurement, in bold, had over 3% stolen time.

| Warm | Served/s | Open | Lock | Storage call | Calls per request | us per request | Unsent | Stolen | Echo p99 |
|---|--:|---|---|---|--:|--:|--:|--:|--:|
| 0.3.0 | 37,430 | 6.98/45.5 | 2.78/14.3 | 0.650/1.77 | 3.64 | 382 | 0 | 1% | 0.447 |
| f5207801 | 37,498 | 2.24/9.76 | 0.965/5.31 | 0.624/1.67 | 2.90 | 444 | 0 | 0.4% | 0.431 |
| 0.3.0 | 37,513 | 5.43/26.8 | 1.95/7.96 | 0.627/1.76 | 3.65 | 372 | 0 | 0% | 0.440 |
| f5207801 | 37,432 | 1.96/8.66 | 0.818/4.79 | 0.606/1.10 | 2.71 | 436 | 0 | 0.2% | 0.383 |
| 0.3.0 | 37,542 | 5.49/24.5 | 2.06/9.16 | 0.608/1.25 | 3.55 | 351 | 0 | 0% | 0.417 |
| f5207801 | 37,422 | 1.84/8.91 | 0.712/5.49 | 0.602/1.13 | 2.77 | 437 | 0 | 0% | 0.392 |

| Cold, with saves | Served/s | Open | Lock | Save | Storage call | Calls per request | us per request | Unsent | Stolen |
|---|--:|---|---|---|---|--:|--:|--:|--:|
| 0.3.0 | 36,220 | 9.08/7,409 | 2.40/4,817 | 9,760/14,766 | 0.608/1.05 | 3.53 | 425 | 279 | 0% |
| f5207801 | 37,484 | 1.88/6.97 | 0.780/2.88 | 61.2/92.1 | 0.610/0.988 | 2.56 | 433 | 0 | 0.1% |
| 0.3.0 | 35,541 | 20.7/8,414 | 4.07/5,593 | 10,293/15,065 | 0.611/1.06 | 3.62 | 462 | 1,096 | 0.1% |
| f5207801 | 37,484 | 1.84/7.19 | 0.758/3.02 | 62.5/95.5 | 0.602/0.916 | 2.56 | 433 | 0 | 0% |
| 0.3.0 | 32,107 | 115/10,477 | 23.0/7,563 | 11,641/16,205 | 0.684/2.00 | 3.71 | 543 | 6,320 | **5.1%** |
| f5207801 | 37,486 | 1.95/7.38 | 0.828/3.36 | 65.3/96.4 | 0.611/0.965 | 2.53 | 430 | 0 | 0.1% |

A warm lock now misses the target of 2.7 ms in all three runs: its p99 rose from 1.8-2.5 to 4.8-5.5 ms, and a warm open's from 5.3-5.9 to 8.7-9.8 ms.
The cause was not isolated. The two commits did not run alternately, and the warm p99 of 0.3.0 was also somewhat higher than in its earlier runs without a backlog.
