# Figures of earlier builds

These precede directory records and I/O threads, and were not measured again. The first three sections are
from one host with 32 cores.

## Samba and CTDB

The same SMB clients drive 8 nodes of each on tmpfs, with the same security settings: unsigned guest
sessions for the request workloads, and a signed or encrypted `smbclient` session for the rest. Samba is
Debian's 4.17.12. Each round has its better result of two, with and without sticky records.

| Workload | Samba and CTDB | Godwit | Speed-up of the median |
|---|--:|--:|--:|
| 800 clients lock one file, requests/s | 308-448 | 694,000-752,000 | 1,800 (1) |
| Its p99, ms | 5,600-6,000 | 2.0-2.2 | |
| 800 clients open one file, requests/s | 424-446 | 310,000-356,000 | 780 (1) |
| Its p99, ms | 4,900-5,300 | 5.0-5.9 | |
| 800 clients, Zipf files, requests/s | 7,595-8,662 | 293,000-303,000 | 37 |
| Its p99, ms | 3,200-3,800 | 7.4-7.7 | |
| 800 clients, private files, requests/s | 68,900-76,400 | 321,000-337,000 | 4.3 |
| Its p99, ms | 64-95 | 6.6-7.0 | |
| One client locks, requests/s | 6,790-7,320 | 8,134-8,459 | 1.2 |
| One client, private files, requests/s | 2,623-2,755 | 5,934-6,908 | 2.5 |
| Put 512 MiB, signed, MiB/s | 534-560 | 708-752 | 1.3 |
| Get 512 MiB, signed, MiB/s | 574-618 | 596-683 | 1.1 |
| Put 512 MiB, encrypted, MiB/s | 629-693 | 861-920 | 1.3 |
| Get 512 MiB, encrypted, MiB/s | 822-869 | 748-868 | 1.0 |
| List 100,000 files, entries/s | 14,200-14,300 | 73,000-77,600 | 5.3 |

1. These runs are shorter than Samba's latency, and may understate its rate.

The table has three rounds of [`scripts/compare-samba`](../docs/smb-comparison.md), each started separately:

```sh
sudo scripts/compare-samba --nodes 8 --duration 3 --copy-size 512 --rounds 1
```

## Memory

One run of `scripts/measure-memory`, on 3 nodes:

| Measure | Target | Measured | Result |
|---|---|---|---|
| Per session, with 24,000 | 64 KiB | 7.9 KiB | Met |
| Per record with one handle, with 1 million | 768 B | 598 B | Met |
| During file churn | Flat | 22.9 MiB after 1 minute, 25.4 after 10 | 11% growth, not shown to end |

## Single operations

Medians in ms, from one run of `scripts/time-operations` on 3 nodes. A command's time includes about
7 ms for its process start, and its logon.

| Operation | C++ | Python | `godwit` command |
|---|--:|--:|--:|
| Connect and close | 2.2 | 3.1 | |
| Open and close | 0.25 | 0.41 | |
| Lock and unlock | 0.29 | 0.34 | 20 |
| Stat | 0.16 | 0.24 | 14 |
| Write 128 MiB | 154 | 128 | 177 |
| Read 128 MiB | 163 | 196 | 171 |
| List 100,000 files | 820 | 926 | 1,120 |
| Commit a transaction | 0.62 | 0.79 | 20 |

## Separate hosts on MooseFS, version 0.1.0

Each node had its own virtual machine with 4 AMD EPYC cores. The clients had one with 8 cores, and so
did [MooseFS](../docs/internals/storage.md#glusterfs-and-moosefs). Processors can differ between machines by a factor of 2.
These figures are from an earlier release, and were not measured again.

**The links were tunnelled in software.** A round trip took about 2 ms, and the clients' machine
carried at most 50,000 to 85,000 requests/s. Figures in that range show the tunnel's limit, not
Godwit's; [one host](../docs/performance.md) shows more.

The [workloads](../docs/benchmarks.md) ran alternately, three times for 3 s, with TLS and 800 clients. No answer
was wrong. Tables give thousands of requests/s: the median and the range. With *local copies*, every node
has the same empty files on its own tmpfs, which measures lock traffic without the storage.
[The journal](separate-hosts.md#measurements) lists every run.

### Nodes

| | 3 nodes | 12 | 24 |
|---|---|---|---|
| `hot-file` | 80 (63–85) | 65 (59–78) | 57 (50–66) |
| `private-files`, local copies | 88 (86–88) | 62 (52–71) | 66 (63–66) |
| `private-files`, MooseFS | 4.8 (4.8–6.0) | 18 (16–19) | 25 (24–26) |
| `hot-queue`, 96 clients: mean time between grants, ms | 2.1 (2.0–4.1) | 2.8 (2.6–3.6) | 3.9 (3.3–4.1) |

Locks do not touch the storage. An open needs several round trips to it, so MooseFS limits every
workload that opens files.

### A failure with 2 million live records

In one run of `recovery` on 24 nodes and MooseFS, the recovery master went silent and lost power.
No fence agent ran, so the times omit its own. MooseFS kept its data on tmpfs, and the office
load was reduced:

```sh
godwit-bench --workers 4 --share-directory /mnt/storage/data run recovery --fault external \
  --duration 45 --clients 2400 --handles 9600 --rate 2000 --files 5000 --hot-clients 0
```

| Measure | Result |
|---|---|
| Fault to the first waiter's grant | 4.2 s |
| Longest stall of a surviving client | 4.4 s |
| Freeze to thaw | 86 ms |
| The same when the node rejoined | 276 ms, which **misses** the target of 250 |
| The failed node's 100 clients have a new session | Within 4.3 s: 0.16 s after the first grant |
| Records still enforced; released | 1,916,666; 83,334, as expected |
| Waiters granted; overtaken | 901; 0 |

Three runs of `failover --duration 16` had the same load and fault, on other nodes and without the 2 million
records. The first grant came after 4.0–4.2 s, and the last client's new session 0.15–0.27 s later. The
freeze took 43–55 ms, and 50–60 ms for the rejoin.

## The office over SMB without durable handles

Version 0.3.0 alternately with 0.2.0, without leases, after 20 s of warm-up, for 6 s:

| Workload | Measure | 0.3.0 | 0.2.0 |
|---|---|--:|--:|
| The office over SMB at 25,000 requests/s, slow storage, 6 nodes | Open p99, ms | 13.7, 14.0, 15.1 | 6.2, 7.0, 7.6 |
| | Slowest open, ms | 214, 346, 1,461 | 16, 19, 20 |
| | Lock p99, ms | 1.4, 1.6, 1.7 | 1.3, 1.6, 1.7 |
| | Storage calls per request | 3.4, 3.6, 3.9 | 2.4, 2.5, 3.0 |

The rest is of 0.2.0, without leases unless stated. Rows marked \* are of a build that made one storage call less in
most lookups on FUSE. Brackets mean over 3% of the processor time stolen.

`office-peak` over encrypted SMB 3.1.1, as ordinary users with ACLs, in deep directories of uneven size, with
1,250 desktops and 6,250 requests/s per node. Times are in ms.

| Storage, nodes | Requests/s | Open p50 | Open p99 | Lock p99 | Target for both |
|---|--:|--:|--:|--:|---|
| Slow, 6 | All 37,500; [overloaded twice] | 3.3 | 10.6, [15,100], [15,600] | 2.8, [15,100], [15,600] | 2.9: **missed** by opens |
| The same, with leases and 4 s of warm-up | A backlog forms | 13.5 | 2,670, [8,600], [9,600] | 2,580, [8,500], [9,600] | |
| Slow, 6\* | All 37,500 | 2.7, 2.8, [4.5] | 6.3, 7.4, [15] | 1.7, 2.1, [7.6] | |
| The same, with leases and 4 s of warm-up\* | All 37,500 | 3.5, 3.6, [14] | 10.9, 11.3, [2,290] | 2.2, 2.9, [2,070] | |
| tmpfs, 24\* | 148,500-149,900 of 150,000 | 3.4, 3.4, 7.8 | 20, 25, 280 | 18, 20, 276 | 1.2-1.6: **missed** |

The first two rows have only one undisturbed run each; the others lost 24-44% of the processor time. The load
leaves this host little reserve, so it does not keep up with much time stolen, or soon after its caches were emptied.

The target is three times the sum of one storage call and the p99 of a bare TCP echo at the same load, which is
0.45-0.48 ms for 6 servers and 0.41-0.52 for 24. On slow storage a request makes 2.6 calls. An open with data
access waits for two round trips between nodes and at least four calls in a row; waking a thread adds about 0.08 ms
to each step. The nodes use 320-340 us of processor time per request there, including their polling, and 155 us
on tmpfs, where the target is 60. Version 0.1.0 [served](measuring-over-smb.md) 2,700-3,100
requests/s on slow storage.

## Four hosts on CephFS, version 0.2.0

Four machines of 4 cores on `ceph-fuse`, one metadata server, tunnelled links and no leases. The roofline is
[the probe](full-size-on-separate-machines.md#method), and *direct* the same without a name cache.

| Workload | Godwit | Samba | Roofline | Direct | Target |
|---|--:|--:|--:|--:|---|
| `office-peak` at saturation, requests/s | 7,507, 7,826, 8,099 | 1,071, 1,093, 1,431 | 11,900-13,000 | 8,400-8,700 | 10 x Samba, 80% of the roofline, 2 x direct: **missed** |
| `save-storm` in one directory, 1 user, saves/s | 1.9, 2.2, 2.9 | | 0.3, 0.3, 0.7 | | 80% of the roofline: met |
| 4 users | 13, 14, 17 | 0.2, 0.3, 1.3 (1) | 24, 43, 45 | | **Missed** |
| 16 users | 39, 52, 62 | | 41, 58, 74 | | Met by the medians |
| 64 users | 58, 73, 81 | | 77, 83, 91 | | Met by the medians |
| `assembly-storm`, p99 load time, s | 40, 42, 55 | | 1.3, 2.0, 2.7 | | 1.5 x the roofline: **missed** |

1. The checker rejected answers in that run.
