# The request path

## Problem

`office-peak` should have an open and lock p99 of 2 ms at 150,000 requests/s. It reported about
120,000 requests/s and a p99 of 80 to 890 ms. The changes below brought the open p99 to
4 to 8 ms on a quiet host, which then saturated near 200,000 requests/s.
[Runtime costs](runtime-costs.md) continues from there.

All figures are from 24 nodes and the generator on one 32-core AMD EPYC virtual machine, with TLS,
tmpfs and 3 s of measurement. The hypervisor's other guests matter more than most changes: while it
withheld about four cores, the same code had a p99 of 282 ms. Compare only within one table.

## Roofline

| Per request | System calls | Wake-ups before | Wake-ups now |
|---|---|---|---|
| Any request, in the node and in the client | `epoll_pwait2`, `recv`, `send` in each | 2 | 2 |
| A round trip to another node | The same again | 2 | 2 |
| Open | 2 `openat2`, 3 `statx`, later 2 `close` | 4 | 0 |
| Stat | `openat2`, 2 `statx`, later `close` | 2 | 0 |
| Read or write | 1 | 2 | 0 |

A bare echo reaches 1.44 million requests/s with 16 server and 16 client threads, which is 11 us per
request on each side. With 24 and 8 it reaches 547,000, because the clients pay for waking idle
servers. Its round trip is 95 us.

An `office-peak` request costs 127 us of processor time in the nodes and 45 us in the generator, so
at 150,000 requests/s every node is 80% busy, and the tail is queueing. The nodes' time divides into
`send` 30%, `recv` and epoll 10%, file calls 11%, our code 18%, OpenSSL 15%, libc 8% and protobuf 3%.
No function of ours reaches 1%. The nodes spend 2.6 times as long in `send` as the generator, which
suggests 1.6 sends to peers per request. Removing those is the largest remaining gain.

## Short jobs on the loop's thread

A job that its caller marks as short runs between two iterations of the record loop. If it blocks,
a watchdog continues the loop on a new thread within 2 ms. The watchdog sleeps on a timer that the
loop postpones once per millisecond, so it wakes neither under load nor in an idle node. The pool
gets the short jobs while their average exceeds 100 us, and those left after a batch has taken 1 ms.
These limits were not tuned.

Three alternating runs with 12 generator workers; the third had the quietest host:

| | Thread pool only | Short jobs inline (chosen) | Inline, and coalescing |
|---|---|---|---|
| `office-peak` open p50, ms | 8.1, 16, 7.5 | 4.2, 3.1, 1.8 | 2.5, 1.6, 1.3 |
| `office-peak` open p99, ms | 51, 304, 46 | 41, 24, 11.5 | 88, 30, 9.7 |
| `private-files`, 1,000 requests/s | 371, 407, 445 | 416, 482, 493 | 494, 527, 577 |
| `private-files` open p99, ms | 11.1, 10.0, 9.4 | 7.1, 6.3, 6.1 | 10.4, 8.5, 8.6 |
| `hot-file`, 1,000 requests/s | | 184, 189, 204 | 177, 188, 187 |

## Rejected

Except for coalescing, each variant had one or two runs, with 8 workers.

| Option | Result |
|---|---|
| Coalescing: in dense traffic, sleep 30 us on a timer, so that no sender pays for a wake-up | See above: better medians and `private-files` throughput, but mostly worse tails |
| Busy polling for up to 1 ms in dense traffic, with `sched_yield` and a backoff after preemption | Open p50 fell from 1.3 to 0.56 ms, but p99 rose from 7.2 to 58 ms. `hot-queue` hand-off fell from 0.45 to 0.25 ms; `hot-file` fell from 199,000 to 177,000 requests/s |
| The same without the backoff; also with `pause`, or with each process pinned to a core | Open p99 of 82 to 329 ms. Where examined, the tail belonged to one or two generator workers: with all 32 cores busy, a worker that falls behind stays behind |
| Busy polling for 100 us | Open p50 0.81 instead of 1.2 ms, the same p99, and 9% more processor time |
| jemalloc or mimalloc | 3% less user time, 7 to 9% more resident memory; open p99 5.4 to 6.2 instead of 7.2 to 7.4 ms |
| jemalloc with transparent huge pages | Open p99 9.1 instead of 5.9 ms |

Not tried: fewer credential calls for users other than root, and directories of 1,000 changing entries.

## Wrong guesses and measurement errors

- **That the cluster saturated at 120,000 requests/s.** The rate was divided by the time until the
  last request *ended*, and one lock wait of 1 s extended that. It now ends with the last answer.
- **That one worker count fits all workloads.** 8 workers limit echo to about 550,000 requests/s,
  and 12 reach 790,000 to 860,000. For `office-peak`, 12 are worse (below), so the default stays 8.
- **That the data master of the hot file causes the tail.** It is 90% busy and the others 77 to 83%,
  and all nodes have nearly the same p99 for a stat.

## Two precautions

The descriptor table is allocated at start-up, because its growth waits for an RCU grace period.
There is one malloc arena, because a loop that changes threads would leave its free memory in the
old one. Neither makes `office-peak` faster, and the arena may cost a tenth of the p99. The host grew
quieter during these runs, which were made in the order of the rows:

| Variant | Open p99, ms | Lock p99, ms |
|---|---|---|
| 12 workers | 17.3, 9.5, 7.6 | 15.1, 8.0, 6.2 |
| 12 workers, an arena per thread | 13.2, 8.3, 6.9 | 11.3, 6.8, 5.6 |
| 12 workers, a growing descriptor table | 9.1, 11.8, 6.7 | 7.6, 9.9, 5.5 |
| 8 workers (the defaults) | 8.3, 6.2, 4.3 | 7.1, 5.1, 3.5 |

## Overload

Offered 400,000 requests/s, the cluster answered 191,000, with no error and no violation. Each client
has one request outstanding, so the backlog was in the generator.
