# Figures of the first release

These were the manual's figures at `ba1ee5f`: the native protocol, as root, on tmpfs, with records that
migrated and a cluster-wide freeze. Later changes invalidated them; [the manual](../docs/performance.md)
has the current ones.

24 nodes and all clients share one virtual machine with 32 AMD EPYC cores. The share is on tmpfs, and
all settings are the defaults, so TLS and authentication are on. A range covers three runs, which
alternated with those of the comparison. `godwit-bench` checked its answers, and found no violation.
[Benchmarks](../docs/benchmarks.md) defines the workloads; [another page](../docs/performance-across-hosts.md) has
figures from separate machines.

*Baseline* is the Git tag `baseline`: CTDB's design made safe, in which records always migrate and
the recovery master selects them all. Other guests of the hypervisor took processor time from some
runs, which lengthens the tails. Those runs are included. `scripts/plot-performance` draws the plots.
Figures are from commit `628fa85`, except those marked \*, which are from earlier commits.

## Throughput and latency

![Median throughput of the baseline, Godwit and echo](../docs/plots/throughput.svg)

The roofline is a bare TCP echo. With 800 connections it reaches 1.23-1.50 million requests/s, and one
client's round trip is 85-102 us. With the connections and rate of `office-peak`, its p99 is 0.6-2.9 ms.
Percentages and round trips refer to the echo of the same run.

| Workload | Target | Measured | Baseline | Result |
|---|---|---|---|---|
| `office-peak`, 150,000 requests/s; six runs | Open and lock p99 2 ms, p99.9 10 ms | Open p99 1.6, 2.2, 2.5, 3.5, 3.6 and 285 ms (1); p99.9 2.6-8.5 and 419. Locks are slightly faster | 95,000-145,000/s; open p99 239-4,208 ms | p99 **missed** in five runs, p99.9 in one |
| The same, 400,000 offered | p99 10 ms | Saturates at 269,000-357,000/s | | **Missed** (2) |
| `hot-file` | 50% of echo | 778,000-1,007,000/s: 63-70% | 5,900-28,000/s | Met |
| | p99 10 ms; each client gets half the mean | 6.4-7.5 ms; 74-80% | 6-1,295 ms; some clients get nothing | Met |
| With 8,000 ranges held | The same | 774,000-1,050,000/s: 63-70%; p99 6.7-7.7 ms; 57-76% | 1,800-4,700/s | Met |
| `hot-open` | 35% of echo | 573,000-700,000/s: 40-57% | 3,200-15,000/s | Met |
| `hot-queue`, median hand-off | 2.5 round trips | 0.17-0.21 ms: 1.9-2.0 | 0.18-0.30 ms | Met |
| `private-files` | 50% of echo | 669,000-845,000/s: 54-57% | 27,000-469,000/s | Met |
| One client's lock, median | 1.3 round trips | 109-130 us: 1.16-1.28 | 138-366 us | Met |
| `assembly-storm`, p99 load time | 1 s | 0.35, 0.39 and 5.7 s (1) | 4.5-21 s | **Missed** in one run |
| `bulk-io` | 80% of an OpenSSL stream (855-963 MiB/s), whose cipher is slower than ours | Read and write 959-1,243 MiB/s: 111-136% | 267-1,181 | Met |
| `persistent` | 5,000 commits/s | 23,900-28,000 | 4,200-24,000 | Met |

1. The hypervisor withheld 10 cores from the baseline's worst run. The 5.7 s directly preceded that run,
   and the 285 ms directly followed it. [The journal](runtime-costs.md) has the profile, and
   four more runs on an overloaded hypervisor.
2. At saturation an `office-peak` request costs\* 82-89 us in the nodes and the generator together, about
   54 of them in the kernel. 400,000 requests/s would take about all of the host's 32 cores.

One run of 10 minutes with 450,000 requests/s offered answered 316,000 per second. It evicted no node, lost
no session, and gave each client at least 89% of the mean.

The hot files rely on [delegations](../docs/records.md#delegations). Locks on ever new ranges, and handles
that ask for fencing tokens, still go through one data master.

```sh
scripts/build
options="--duration 2 --warmup 0.5"    # For closed loops and rooflines.
python3 scripts/benchmark.py "office-peak --duration 5" "hot-file $options" "echo $options"
```

`--server-directory` selects another build's programs, such as the baseline's.
`--parent-directory` selects other storage. On a virtual disk with ext4, `private-files` reached
680,000-765,000 requests/s and `persistent` 17,800-19,600 commits/s. One run of `office-peak` held its rate
there, with an open p99 of 9.4 ms.

### One node

The node is restricted with `taskset`, and four generator workers run on other cores. One thread executes
all requests; up to three more share its sends. Rates\* are in 1,000 requests/s.

| | 1 core | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| `hot-file` | 66-74 | 86-101 | 122-137 | 90-126 |
| `private-files` | 48-54 | 55-72 | 63-71 | 65-69 |

## Failures

A node fails under `office-peak`: 30,000 clients, 120,000 handles and 150,000 requests/s. The
baseline gets 50,000 requests/s. The crashes with 120,000 handles are six runs, three of which kill
the recovery master; in the other rows, and for the baseline, it is always the node that fails. That
node's clients have their own generator processes, so that their handshakes do not delay the others.

![Latency through a crash with 2 million records, in the run with the longest freeze](../docs/plots/failover.svg)

| Fault | Measure | Target, ms | Measured, ms | Baseline, ms | Result |
|---|---|--:|--:|--:|---|
| Crash | Freeze to thaw | 50 | 54-82 | 58-65 | **Missed** |
| | The same for the rejoin | | 27-34 | 42-51 | |
| | Fault to the first waiter's grant | 1,000 | 102-176 | 97-128 | Met |
| | Fault until all 1,250 clients work again | 1,000 | 322-451 | 305-323 | Met |
| | Longest stall of a survivor | | 157-265 | 547-633 | |
| Pause | Freeze to thaw | 50 | 39-44 | | Met |
| | Fault to the first waiter's grant | 5,000 | 3,242-3,343 | | Met |
| | From then until all 1,250 clients work again | 1,000 | 169-310 | | Met |
| Crash, 2 million records | Freeze to thaw | 250 | 74-96 | 4,328-6,438 | Met |
| | The same for the rejoin | | 52-58 | | |
| | Fault to the first waiter's grant | 1,000 | 140-168 | 4,415-6,513 | Met |
| | Fault until all 1,250 clients work again | 1,000 | 377-473 | 4,519-6,860 | Met |
| | Longest stall of a survivor | 500 | 214-269 | 8,286-11,235 | Met |

No waiter was overtaken in these 12 runs. The survivors notice a crash: until the last client has
reconnected, their p99 is 104-168 ms, since that period includes the freeze. The roofline of the freeze with
120,000 handles is 12 ms. Its largest cost is serving clients meanwhile, and not serving them raises their
p99; [the journal](failover-latency.md) has the profile.

```sh
python3 scripts/benchmark.py "failover --duration 5 --failed-node 7" "failover --duration 5" \
  "failover --duration 7 --fault pause" "recovery --duration 5"
```

### Scale

Time and memory grow about linearly with the records. Every grant is verified after the recovery.

| `recovery --records` | Freeze to thaw, ms | For the rejoin, ms | All nodes' peak memory, MiB |
|--:|--:|--:|--:|
| 2 million | 74-96 | 52-58 | 1,576-1,588 |
| 10 million | 361, 484\*, 616\* | 332, 282\*, 375\* | 4,980 |

| Nodes | Freeze to thaw, ms | For the rejoin, ms | All nodes' peak memory, MiB |
|--:|--:|--:|--:|
| 24\* | 41, 49 | 27, 22 | 416 |
| 64\* | 62, 90 | 49, 72 | 711 |
| 128 | 224; 696 with 8 cores withheld | 227; 499 | 1,313 |

The freeze limits the number of nodes: from 64 to 128 it grows almost with their square, as do a
recovery's all-to-all messages, which here share 32 cores. Each row has two runs of
`--nodes N "failover --duration 7 --rate 20000 --files 200000"`.

## Samba and CTDB

The same SMB clients drive 24 nodes of each, with the same security settings: unsigned guest sessions
for the request workloads, which last 5 s, and a signed or encrypted `smbclient` session for the rest.
Samba is Debian's 4.17.12. Each round has its better result of two, with and without sticky records.

| Workload | Samba and CTDB | Godwit | Speed-up of the median | Target |
|---|--:|--:|--:|--:|
| 800 clients lock one file, requests/s | 74-401 | 608,000-907,000 | 1,100 (3) | 300 |
| Its p99, ms | 8,637-10,723 | 1.8-6.6 | | |
| 800 clients open one file, requests/s | 83-248 | 612,000-883,000 | 1,500 (3) | |
| Its p99, ms | 8,138-9,459 | 2.5-5.1 | | |
| 800 clients, Zipf files, requests/s | 3,786-8,087 | 632,000-872,000 | 110 | 50 |
| Its p99, ms | 5,039-8,023 | 3.5-6.0 | | |
| 800 clients, private files, requests/s | 57,200-65,200 | 591,000-764,000 | 11 | 8 |
| Its p99, ms | 46-58 | 2.5-5.5 | | |
| One client locks, requests/s | 7,292-9,045 | 9,746-11,528 | 1.2 | 1 |
| One client, private files, requests/s | 1,218-1,904 | 4,877-6,703 | 3.3 | 1 |
| Put 1 GiB, signed, MiB/s | 502-534 | 552-709 | 1.2 | 1 |
| Get 1 GiB, signed, MiB/s | 450-487 | 490-553 | 1.1 | 1 |
| Put 1 GiB, encrypted, MiB/s | 593-662 | 732-785 | 1.2 | 1 |
| Get 1 GiB, encrypted, MiB/s | 567-659 | 668-817 | 1.2 | 1 |
| List 100,000 files, entries/s | 11,800-13,500 | 64,800-68,600 | 5.1 | 1 |

3. These runs are shorter than Samba's latency, and may understate its rate. The ratios therefore use
   677 and 450 requests/s, its best results in separate runs on the same type of host.

The table has three rounds of [`scripts/compare-samba`](../docs/smb-comparison.md), each started separately:

```sh
sudo scripts/compare-samba --duration 5 --copy-size 1024 --rounds 1
```

## Memory

One run of `scripts/measure-memory`, on 3 nodes:

| Measure | Target | Measured | Result |
|---|---|---|---|
| Per session, with 30,000 | 64 KiB | 5.9 KiB | Met |
| Per record with one handle, with 1 million | 512 B | 471 B | Met |
| The same after a recovery\* | 512 B | 474 B | Met |
| During file churn | Flat | 24.5 MiB after 2 minutes, then 25.1-25.7 from the 5th to the 10th | Flat after 5% growth |

## Single operations

Medians in ms, from one run of `scripts/time-operations` on 3 nodes. A command's time includes about
12 ms for its process start, and its logon.

| Operation | C++ | Python | `godwit` command |
|---|--:|--:|--:|
| Connect and close | 2.1 | 4.6 | |
| Open and close | 0.21 | 0.20 | |
| Lock and unlock | 0.22 | 0.22 | 27 |
| Stat | 0.10 | 0.12 | 21 |
| Write 128 MiB | 109 | 139 | 193 |
| Read 128 MiB | 157 | 233 | 191 |
| List 100,000 files | 359 | 391 | 610 |
| Commit a transaction | 0.60 | 0.88 | 23 |

## Migration modes, across hosts

These have 24 nodes and local copies. Everything that a node sends is delayed by 0.25 ms, which adds
0.5 ms to a round trip between nodes. The time is a lock's p99.

| | `adaptive` (default) | `always` | `sticky` |
|---|---|---|---|
| `hot-file` | 57 (44–63); 31 ms | 8.9 (8.5–9.0); 622 ms | 8.8 (7.6–9.2); 642 ms |
| `hot-file`, 8,000 held ranges | 59 (58–75); 31 ms | 2.6 (2.3–2.6); 596 ms | 2.9 (2.6–3.1); 1,025 ms |
| Moving hot spots | 33 (32–34); 14 ms | 15 (14–17); 148 ms | 15 (7.9–15); 193 ms |
| Warm files, own ranges | 30 (28–34); 14 ms | 25 (24–28); 20 ms | 18 (18–24); 23 ms |
| Warm files, new ranges | 20 (19–21); 18 ms | 24 (22–24); 20 ms | 18 (18–26); 27 ms |

The last three are traces of 240 clients that lock and unlock. *Moving hot spots* alternates between 6
files that all nodes use and 24 that one node each uses. In *warm files* each client picks at random
among its 16 of 1,000 files. It locks either its own range, or a new one each time, for which the
default is slower than `always`.
