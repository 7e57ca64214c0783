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
