# When a record migrates

## Problem

With 800 clients locking one file on 24 nodes, a record that always migrates visits every node in
turn, whole, and requests chase it through the location master.

## Options

24 nodes and 8 generator workers on one 32-core AMD EPYC virtual machine, TLS on, 2 s per run (4 s for
`office-peak`), three alternating runs on one commit. The hypervisor withheld processor time during
the second. The same generator's bare echo reached 515,000, 553,000 and 447,000 requests/s.

| | `always` | `sticky`, 1 ms | `adaptive` (chosen) |
|---|---|---|---|
| `hot-file`, 1,000 requests/s | 28, 28, 26 | 31, 27, 27 | 198, 161, 195 |
| `hot-file` lock p99, ms | 1,018, 1,022, 878 | 602, 938, 720 | 6.3, 9.2, 6.1 |
| `hot-file`, slowest client over the mean | 0.01, 0.03, 0.05 | 0.02, 0.03, 0.06 | 0.89, 0.89, 0.88 |
| `hot-open`, 1,000 requests/s | 15, 14, 15 | | 183, 105, 167 |
| `hot-queue` hand-off p50, ms | 0.22, 0.26, 0.23 | | 0.44, 0.49, 0.40 |
| `hot-queue` hand-off p99, ms | 1.7, 2.1, 1.7 | | 0.92, 1.04, 0.77 |
| `private-files`, 1,000 requests/s | 258, 178, 246 | | 288, 174, 307 |
| `office-peak` open p99, ms | 1,077, 2,829, 2,318 | | 80, 891, 145 |

The pindown hardly helps, because a node's operations already run as one batch when the record
arrives. Only one pindown time was tried.

`adaptive` decides by who has the file open, not by counting migrations, so it needs no warm-up. A
record that no other node has open moves at once, and a shared one stays. It loses in two cases:

- **The median hand-off of one contended lock.** Our guess is that a migration queues one node's
  waiters together, so that most hand-offs stay on a node.
- **Many files with a few users each, over slow links** ([separate-hosts.md](separate-hosts.md)). A
  lock and its unlock are two round trips when forwarded, and one when the record comes along.

## Pipelining

At first a node had one batch in flight per key, on the theory that batches would then size
themselves. But clients on the data master got 3.5 times the mean: half of a remote node's clients
were always waiting for the other half's reply. Up to four batches are now in flight. Three runs of one
later commit, with 12 workers for `hot-file`:

| `records.pipeline_depth` | 1 | 4 (chosen) |
|---|---|---|
| `hot-file`, 1,000 requests/s | 173 to 196 | 245, 261, 182 |
| `office-peak` open p99, ms | 13.7 to 16.9 | 10.6, 7.5, 17.1 |

The hypervisor withheld much processor time during the third run with depth 4.

## Afterwards

A profile of the hot file's data master had 62% of its time in the kernel, 11% in TLS and about 4% in
the range index, so its cost is per message. [Delegations and hand-offs](delegations.md) remove messages.
