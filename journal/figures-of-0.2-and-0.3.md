# Figures of 0.2.0 and 0.3.0

These are from one host with 32 cores, and each row has three runs. [The manual](../docs/performance.md) has the current figures.

## The firm on 0.3.0

| 0.3.0 on tmpfs, 24 nodes, 30,000 desktops | Target | At the peak | While 800 more load an assembly |
|---|--:|--:|--:|
| Requests/s served | 150,000 | 148,800, 149,800, 151,500 | 134,900, 137,600, 145,400 |
| Open p50, ms | | 17, 38, 62 | 134, 201, 266 |
| Open p99, ms | 1.3 | 117, 331, 405 | 1,220, 2,650, 3,310 |
| Lock p99, ms | 1.3 | 97, 293, 316 | 1,120, 2,530, 3,240 |
| A whole load's p99, s | 0.5 | | 11.0, 11.8, 12.2 |
| The nodes' processor time per request, us | 80 | 164, 167, 167 | 130, 136, 139 |

Here the nodes take 25 of the 32 cores and the load generator up to 5, so requests wait for a processor. So does
the generator: at the peak, its p99 delay is 14-21 ms.

The target for a warm p99 is three times the sum of one storage call and the p99 of a bare TCP echo at the same
load, which is 0.33-0.45 ms. [Budgets](../docs/budgets.md) has the storage calls and round trips of each operation.

## Version 0.3.0

It ran alternately with 0.2.0. Its additional syncs and checks of paths slow down saves and creations. A figure in brackets
is from a run in which other guests of the hypervisor took over 3% of the processor time, which lengthens the tails many times over.

| Workload | Measure | 0.3.0 | 0.2.0 |
|---|---|--:|--:|
| `save-storm` over SMB without durable handles, tmpfs, 24 nodes | Saves/s | 2,551, 2,569, 2,569 | 2,363, 2,725, 2,728 |
| | 1,000 requests/s; both are overloaded | 63, 64, 69 | 79, 82, 84 |
| `hot-file`: 800 clients lock one file, 24 nodes | 1,000 requests/s | 882, 893, 907 | [760], 859, 926 |
| `recovery` of 2 million records under the native office, 24 nodes | Crash to the first waiter's grant, ms | 119, 139, 141 | 128, 137, [229] |
| | Longest stall of a survivor, ms | 348, 350, 386 | 360, [386], 393 |

The remaining sections have the targets, and were measured on 0.2.0; rows marked \* on a build of it that made one storage
call less in most lookups on FUSE. *Previous* is 0.1.0 with its own load generator, run alternately.
[Another page](../docs/performance-across-hosts.md) has CephFS on separate machines.

## Listings and saves over SMB

| Over SMB | Target | Measured | Result |
|---|---|---|---|
| `first-listing` of 10,000 files on slow storage | 1 s | 0.54, 0.56, 0.56 s | Met |
| `save-storm` on tmpfs, 24 nodes\* | 10,000 saves/s, p99 10 ms | 2,705, 2,711, 2,782 saves/s; open p99 5.3-5.7 s at that overload | **Missed** |

## The native protocol\*

24 nodes on tmpfs, as the administrator, with TLS. Rates are in 1,000 requests/s. The roofline is a bare
TCP echo with 800 connections, which reaches 1,403, 1,637 and [1,124]. The previous version's generator does not
report stolen time; its first run was disturbed.

| Workload | Target | Measured | Previous | Result |
|---|---|---|---|---|
| `office-peak` at 150: open p99, ms | 3 x the echo's | 14.5, 15.2, [43] | 16, 3.5, 2.1 | **Missed** |
| `hot-file` | 50% of echo | 822, 913, 1,102 | 715, 906, 976 | Met |
| `hot-open` | 35% of echo | 519, 531, 623 | 562, 719, 784 | 32-44% |
| `private-files` | 50% of echo | 553, 560, 660 | 562, 752, 816 | **Missed** |
| `hot-queue`, median hand-off, ms | | 0.18, 0.21, 0.24 | 0.17, 0.17, 0.21 | |
| `shared-database` at 100: lock p99, ms | 10 | 1.2, 1.5, [4.4] | | Met |
| The same with `--one-node` | 10 | 48-54 served; 1,900-2,600 | | **Missed** |
| `bulk-io`, MiB/s written | | 1,033, 1,052, 1,379 | 1,123, 1,231, 1,260 | |
| The same, read | | 908, 935, 1,023 | 1,003, 1,327, 1,344 | |

**On tmpfs, opens are about a quarter slower than in the previous version**, and `office-peak` has a longer tail. An
open now checks an ACL and asks its directory's master, which costs more than a lookup in the host's own cache.
`office-peak` takes 136-141 us of the nodes' processor time per request. The hot files rely on
[delegations](../docs/records.md#delegations).

## A crash\*

The recovery master is killed under native `office-peak` on tmpfs: `failover --duration 4`.

| Measure, in ms | Target | Measured | Previous | Result |
|---|--:|--:|--:|---|
| Fault to the first waiter's grant | 250 | 64, 79, 83 | 97, 124, 164 | Met |
| Fault until 99% of its 1,250 clients work again | 1,000 | 512, 786, 1,092 | 362, 434, 663 | Met twice |
| The survivors' p99 until then | 25 | 79, 116, 443 | 74, 107, 125 | **Missed** |
| Longest stall of a survivor | 500 | 146, 149, 345 | 133, 187, 210 | Met |

## 0.3.0 beside 0.4.0

The targets are those of 0.4.0.

The two versions ran alternately under one load generator, and each cell lists three runs in order. No answer was wrong, and no request failed or timed out, except
those of a killed node. The hypervisor withheld at most 2.1% of the time. "0.4.0" is commit 5f267b38. It precedes four fixes of the release, one of which adds a
storage call when a file's last block is not in the data cache.

SMB is 3.1.1, encrypted, with leases and durable handles, for ordinary users with ACLs. Latencies of seconds are those of a backlog.
`save-storm` and the overloaded runs of 0.3.0 on slow storage ended with unsent requests, so their latencies are lower bounds.

### The office on storage with latency

**The cluster serves the office's peak, also just after a start. A warm open's p99 is twice its target.** Six nodes serve 7,500 SMB desktops, which send 37,500 requests/s,
and each storage call takes 0.5 ms. The warm target is three times the sum of one such call and the p99 of a bare TCP echo.

| Measure | Target | 0.4.0 | 0.3.0 | Result |
|---|--:|--:|--:|---|
| Warm: 1,000 requests/s served | 37.5 | 37.4, 37.6, 37.5 | 34.3, 37.5, 37.4 | Met |
| Open p99, ms | 3 | 7.0, 5.5, 7.4 | 14,800, 22, 25 | **Missed** |
| Lock p99, ms | 3 | 3.4, 2.0, 3.8 | 13,000, 6.7, 9.5 | **Missed twice** |
| Storage calls per request | 1 | 2.2, 2.2, 2.2 | 3.7, 3.6, 3.5 | **Missed** |
| Processor time per request, with polling, us | | 430, 426, 431 | 450, 369, 368 | |
| From 12 s after a start, with saves: 1,000 requests/s | 37.5 | 37.4, 37.4, 37.4 | 30.9, 34.7, 31.3 | Met |
| Open p99, ms | 10 | 21, 10.6, 7.0 | 13,100, 9,100, 12,300 | **Missed twice** |
| Lock p99, ms | 10 | 9.5, 6.2, 2.8 | 11,800, 6,200, 10,500 | Met |
| A whole save's p99, ms | 50 | 232, 130, 88 | 17,000, 15,400, 16,700 | **Missed** |

### The whole firm

24 nodes on tmpfs serve 30,000 SMB desktops, which send 150,000 requests/s. **That saturates the host with either version.**

| Measure | Target | 0.4.0 | 0.3.0 | Result |
|---|--:|--:|--:|---|
| 1,000 requests/s served | 150 | 154, 150, 151 | 152, 150, 150 | Met |
| Open p50, ms | | 217, 58, 54 | 75, 45, 32 | |
| Open p99, ms | 1.5 | 1,750, 309, 332 | 468, 395, 249 | **Missed** |
| Lock p99, ms | 1.5 | 1,510, 239, 276 | 413, 367, 191 | **Missed** |
| Processor time per request, us | 80 | 167, 167, 165 | 167, 165, 165 | **Missed** |
| 800 more users load an assembly: p99, s | 0.5 | 13.5, 12.5, 12.9 | 12.9, 12.0, 11.8 | **Missed** |
| A node is killed: the first waiter's grant, ms | 250 | 226, 187, 201 | 149, 212, 225 | Met |
| 99% of its clients work again, s | 1 | 3.7, 4.2, 3.5 | 1.9, 1.1, 1.2 | **Missed** |
| Their durable handles that are not reclaimed | | 218, 200, 157 | 2,052, 1,655, 1,827 | |
| The survivors' p99 until then, s | 0.025 | 2.2, 2.3, 1.8 | 2.4, 0.86, 0.93 | **Missed** |

### Single workloads

24 nodes on tmpfs, without other load. A bare TCP echo with 800 connections serves 1,420,000 to 1,570,000 requests/s.

| Workload | Measure | Target | 0.4.0 | 0.3.0 | Result |
|---|---|--:|--:|--:|---|
| `assembly-storm`, SMB | A load's p99, ms | | 660, 590, 639 | 696, 712, 636 | |
| `save-storm`, SMB | Saves/s, overloaded | 10,000 | 2,671, 2,764, 2,744 | 2,192, 2,478, 2,411 | **Missed** |
| `shared-database`, SMB | Lock p99 at 100,000 requests/s, ms | 10 | 3.7, 4.7, 4.9 | 1.8, 2.1, 1.3 | Met |
| `hot-file`, native | 1,000 requests/s | | 934, 975, 944 | 875, 986, 969 | |
| `private-files`, native | 1,000 requests/s | | 526, 528, 511 | 503, 546, 553 | |
| `bulk-io`, native | MiB/s written | | 1,053, 1,259, 1,186 | 984, 1,147, 1,192 | |
| | MiB/s read | | 926, 971, 852 | 830, 1,005, 922 | |

Not measured: twice the firm, a silent node under the firm's load, one node on 8 cores, `shared-database` through one node, and copies beside Samba on one host.
