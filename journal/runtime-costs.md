# Runtime costs

## Problem

After [the first work on the request path](request-path.md), an `office-peak` request still cost 125 us
in the nodes and 42 us in the generator. The largest user-space part was [TLS](tls-records.md), which
has its own entry. Unless stated, figures are from 24 nodes on one 32-core virtual machine, in three
alternating runs of 1 to 2 s. The host's speed varied by half within minutes, so compare only figures
that stand together.

## The rooflines

| Echo, 800 connections | `godwit-bench` | A minimal epoll echo |
|---|---|---|
| 24 servers, 12 clients' workers | 745,000-888,000/s, on an earlier host | 946,000-1,013,000/s |
| 16 and 16 (now the default) | 1.47-1.59 million/s | 1.42-1.55 million/s |

Our echo was slow because of its division of the cores, not its code: idle servers sleep, and the
clients pay for waking them. For the same reason, a cluster's closed loops now get 24 workers:

| 1,000 requests/s | 16 workers | 24 workers |
|---|---|---|
| `private-files` | 580, 639, 677 | 649, 761, 806 |
| `hot-file` | 705, 812, 736; p99 4.9-5.5 ms | 716, 902, 847; p99 6.8-7.7 ms |

`open-loop-echo`, with `office-peak`'s 30,000 connections and 150,000 messages/s, has a median of
0.15 ms, a p99 of 0.39-0.42 ms and a p99.9 of 0.95-1.1 ms.

## Free lists in front of malloc

`malloc` and `free` took 7% of the nodes' time. glibc's thread cache holds nothing above 1 KiB and seven
blocks per size. Replacing the global `operator new` covers coroutine frames, callbacks and buffers at
once. The nodes' user time per request fell from 46.2, 44.6 and 47.8 us to 45.1, 42.1 and 44.6, for
0.3 MiB per node.

## Parallel sends

Sending is a third to a half of a saturated node's time, and more if it has to wake the clients.
It needs no shared state.
An iteration with at least 32 flushes therefore shares them with other threads, and waits for those.
Several event loops could also share the receiving, but that is a tenth of the time, and every
connection's flow control would cross threads. One node and 800 clients, in 1,000 requests/s:

| Cores | Send threads | `hot-file` | `private-files` |
|--:|--:|---|---|
| 8 | 0 | 38, 40, 46 | 38, 24, 38 |
| 2 | 1 | 81, 70, 55 | 41, 48, 59 |
| 4 | 3 | 97, 116, 128 | 53, 74, 56 |
| 8 | 3 | 127, 128, 105 | 78, 72, 69 |

On a faster host, `hot-file` reached 49-68 on one core, 69-73 on eight without send threads, and
105-123 on two with one. In one run each, seven threads reached 147 and three 150.

Without spare cores the threads gain nothing. With three in each of 24 nodes, a saturated `office-peak`
reached 290, 308 and 330 instead of 273, 329 and 336. A local cluster therefore divides the cores.

## Rejected

| Option | Result |
|---|---|
| Prefetching the connection, its keys and its handler before `recv`, and the next free block | Saturated `office-peak`: 271, 317, 322 instead of 273, 329, 336 thousand requests/s |
| Transparent huge pages for the heap | 1 us less user time, but an open p99.9 of 2.8, 10.7 and 11 ms instead of 2.2-2.8 |
| Each process pinned to a core | Open median 0.44-0.47 instead of 0.47-0.52 ms, but p99 1.6-3.2 instead of 1.5-1.8 |
| ThinLTO, `-fno-plt`, and static OpenSSL and protobuf (1) | `private-files`: 7.2-7.7 us of user time in the nodes instead of 7.8-10.5. The quieter pairs differ by 0.7 us, 2% of a request. It needs another LLVM package, and the installed client library would be bitcode |
| Reno instead of BBR; edge-triggered epoll (1) | `private-files`: 511-622 and 497-667 thousand requests/s, against 441-596: within the noise |
| 4 ms instead of 1 ms for inline jobs (1), two runs | Saturated `office-peak`: 233 and 240 instead of 222 and 234: within the noise |
| Scheduler slices of 0.1 and 0.4 ms (1), one run each | Open p99 91 and 161 ms instead of 9.8 |

1. Other programs were running, so a gain of a few percent would not show.

io_uring was not built. The entry to system calls and epoll take about 8% of the time, and it would
save only a part of that; the TCP stack takes the rest. Its requests also belong to a thread, while
the record loop changes threads.

## Wrong guesses

- **That saved processor time becomes idle time.** At a fixed rate, a faster node sleeps more often.
  When the TLS layer saved 10 us of user time, context switches rose from 0.8 to 1.1 per request, and
  the system time by 2 us. Throughput at saturation shows small gains better.
- **That cache misses can be hidden.** The profile puts many samples on a function's first load, yet
  neither prefetching nor a shared cipher context changed the total.

## What remains

`office-peak` on a quiet host, with these changes, delegations and fewer file system calls:

| Offered, 1,000 requests/s | Answered | Open p99, ms |
|--:|---|---|
| 150 | 150 | 1.5, 1.5, 1.3 |
| 200 | 200 | 4.3, 3.6, 3.2 |
| 250 | 248-250 | 6.7, 15.5, 9.1 |
| 400 | 382, 328, 383 | 277, 788, 249 |

At saturation a request costs 82-89 us: about 54 in the kernel, 21 in the nodes' code and 8 in the
generator's. 400,000 requests/s would allow 80 us with no idle core, so that target is **missed**.

## A comparison that the hypervisor spoiled

`hot-open` reached 573,000-700,000 requests/s at `628fa85`, after 703,000-834,000 at an earlier commit, so we
suspected the [control heap](priority-inversion.md) or the idle echo. Four alternating pairs could neither show
nor exclude that, because other guests took up to 12 cores. No run had a violation or lost a session. Each cell
is `8936e7a`, then `628fa85`:

| Cores withheld | Echo, 1,000/s | `hot-open`, 1,000/s | `office-peak`, 1,000/s | Its open p99, ms |
|---|---|---|---|---|
| 9.6; 12.4 | 68; 130 | 204; 47 | 64; 50 | 6,858; 7,893 |
| 11.1; 6.0 | 344; 201 | 59; 421 | 69; 101 | 6,917; 2,840 |
| 4.2; 0.6 | 966; 1,326 | 117; 365 | 149; 150 | 174; 12 |
| 1.5; 0.6 | 940; 1,064 | 746; 743 | 149; 150 | 96; 33 |

## Traces of other shapes

Twelve new traces of 240 clients ran once each at `4364e8b`, without a violation. The slowest were left as
they are. Saves by rename reach 54,000 requests/s in private directories, 14,000 in one common directory of 500
files, and 6,400 in one of 20,000. With 500 files the host is 63% idle, and the kernel's directory lock is the
probable limit. Opens whose 14 path components all have the wrong letter case reach 25,000 requests/s, because each
component costs two lookups.
