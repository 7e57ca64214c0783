# The full size on separate machines

## Questions that one host cannot answer

On one host the nodes, the clients and the storage share 32 cores, and a round trip takes 20 us.

1. What rate and p99 do 24 nodes keep on their own machines and on CephFS, with 30,000 desktops? Where does the time go, and what
   breaks first?
2. Do that rate and P3 hold through a partition and a power loss?
3. On four machines, how far is Godwit from the storage's own limit, and from Samba with CTDB?
4. With 128 nodes, how do the time from a crash to the first grant and an idle node's processor time compare with those of 24?

## Method

Virtual machines with AMD EPYC cores, whose links are tunnelled in software. A bare round trip took 2.2 to 3.1 ms at the median, and 5 to 10 ms at p99. The tunnel uses each
machine's own cores, and the hypervisor withheld up to 60% of a machine's time, so every figure varies, some by a factor of two.

| Machines | Cores each | Run |
|--:|--:|---|
| 24 | 4 | One node on a `ceph-fuse` 16.2.15 mount. No public addresses |
| 8 | 6 | Two active metadata servers (MDS), and one BlueStore OSD without replicas. The tree's subtrees are pinned evenly to 15 ranks |
| 6 | 4 | `godwit-bench`: `office-peak` over encrypted SMB, 30,000 desktops of 10 users, 120,000 handles, leases and durable handles |

Two things are less than the full size. The tree has 250,000 files, not a million, which would take 10 minutes to create. And the
generator was patched to list no directory of over 1,000 entries ([why](#what-broke-first)); it still opens their files. Each machine
sampled its processors, processes, FUSE calls in flight, Ceph's counters and the node's metrics every 2 s. Each figure on 24 nodes is from one run.

*The probe* is a program on the same 24 mounts that makes only the storage calls that a server with cached names needs, in a closed
loop. It has 240,000 files in directories of 50, which it keeps open, and no hot file, clients or traffic between nodes.

## Where the time goes

*Before* is e1e574d2, with Ceph's default mounts and without the hot file, which it could not serve. *After* is 380df76f on other
machines, with the hot file and `client_cache_size = 200000`. So the columns do not isolate the code's changes.

| | Before | After |
|---|--:|--:|
| **Asked for 150,000 requests/s: served** | 17,400 (1) | **18,200** |
| The limit: the probe's rate on those machines | 27,900 | 37,400 |
| So one second of the peak takes, and needs at least | 8.6 s, 5.4 s | 8.3 s, 4.0 s |
| **Asked for 10,000 requests/s: served** | 9,870 | **10,060** |
| *When half, 90% and all of the nodes had finished* | | |
| Logons, 1,250 per node (2) | 11, 12, 12 s | 9, 12, 16 s |
| The first 5,000 opens per node, from the first logon (2) | 24, 37, 44 s | 21, 30, 45 s |
| The requests of 20 s | 23.7, 27.1, 27.2 s | 20.1, 21.2, 25.1 s |
| Closes and logoffs | 4, 6, 7 s | 3, 4, 4 s |
| *Single requests, from their scheduled time. The limit is one round trip* | | |
| Open, p50 and p99 | 56 ms, 12.1 s | 38 ms, 6.2 s |
| Lock, p50 and p99 | 52 ms, 8.7 s | 35 ms, 4.6 s |
| The p50 of the median node, the 22nd and the last | 39, 550, 1,102 ms | 25, 62, 2,614 ms |
| Their p99 | 1.3, 18.8, 21.4 s | 0.42, 0.61, 21.2 s |
| *The cores of the 21 fastest nodes* | | |
| Computing: `godwitd`, with its system calls | 14% | 14% |
| Sending: the tunnel and interrupts | 14% | 15% |
| Storage: `ceph-fuse` | 15% | 14% |
| Other kernel threads, and the sampler | 4% | 5% |
| Withheld by the hypervisor | 17% | 12% |
| Idle. Every sample had storage calls in flight; their mean number | 37%; 23 | 40%; 11 |
| *Waits of those nodes, per request. They overlap, and include background work* | | |
| Time of a request in its node | 87 ms | 48 ms |
| For an MDS: requests, and their mean time | 1.08 x 42 ms | 1.06 x 16 ms |
| For an OSD's reads, of which about 3 in 4 confirm the node's lease | 0.56 x 6.2 ms | 0.68 x 4.7 ms |
| For an OSD's writes | 0.07 x 24 ms | 0.07 x 27 ms |
| Messages to other nodes, whose waits were not timed | 7.0 | 7.5 |
| *Why the last were last* | Slower machines: four lost 52-58% of their time to the hypervisor, and had 77-174 calls queued in `ceph-fuse` | The same: one lost 56%, and had 79 queued. The next slowest had a p99 of 1.2 s |

1. Asked for 30,000, with `confirm_lease = false` and the larger client cache.
2. The generator's workers set the pace, with 32 logons and 1,024 opens at a time each.

The machines mostly wait, and for the MDS. At saturation each node has 150 calls in flight, and the 16 ranks answer 20,100 requests/s
after 88 ms: 0.64 lookups and 0.36 `getattr` per request, against the probe's 0.27 and 0.02. A `getattr` of a file that another
host has open for writing revokes that host's capabilities. With 120,000 leased handles and no request at all, the refreshing of cached
names still made 2,100 of those per second (before).

| After | Saturation, requests/s | At 10,000/s: open and lock p50 | MDS requests per request there |
|---|--:|--:|--:|
| Defaults | 18,200 | 38 and 35 ms | 1.04 |
| `--storage-access exclusive`, `confirm_lease = false` | 28,400 | 18 and 16 ms | 0.60 |

**What stands in the way.** This storage serves at most a quarter of the peak to the probe, so these runs cannot show whether 24 nodes
keep 150,000 requests/s. Godwit gets 49% of the probe's rate, and 76% without noticing direct changes and confirming leases; those two
were not measured apart. libcephfs was not built.

## What broke first

**First writes of the hot file waited up to 38 s.** In the first run, at 10,000 requests/s, 24 nodes completed only 37 of its writes per second.
The first guess was the `statx` after a writer's idle 100 ms, but that needs a cached value, which a file with many writers never has. A
script on the 24 mounts then showed which calls hurt, with one reader and one writer of 4 KiB blocks per host:

| After each write | Nothing | `getxattr` | `close(dup())` | `fdatasync` | `fstat` |
|---|--:|--:|--:|--:|--:|
| Writes/s of all hosts | 870 | 950 | 800 | 650 | 200 |

The cause was the creation time, which a file that was made outside Godwit gets before its first write. All 800 handles had been opened
before that, so each one's first write took the file's attribute lock, and read current metadata under it. Now a handle that shares
writing first repeats its open's test, without the lock and with the host's cached metadata.

| 800 clients of a new hot file, 3,000 requests/s | Served | Write p50 | Write p99 |
|---|--:|--:|--:|
| e1e574d2, the first machines | 2,010 | 11.0 s | 17.5 s |
| e1e574d2, the second machines | 2,810 | 1.2 s | 5.7 s |
| 380df76f, the second machines | 3,000 | 31 ms | 0.30 s |

That build has other changes too, so this is not the fix's gain by itself. A flag per file on each node would save the extra job, but needs state that
outlives handles, or a scan of the directory's handles.

**Found and left:**

- **A listing of 30,774 entries took about 160 s.** Each entry costs a round trip to the MDS, and a mount makes one lookup per directory
  at a time. A plain `scandir` and `stat` took 84 s. After a takeover, opens in that directory waited up to 14 s.
- **A slow machine is the whole tail**, and is often not found degraded, because only its storage calls queue. When it is, clients
  without public addresses stay on it.
- **Lease confirmation**, the default on virtual machines, puts one or two OSD reads before every answer. A read from the node's
  cache took 11-14 ms, and the assembly's 600 serial requests 13 s at the median and 38 s at p99 (before).
- **Overload** at 3 to 15 times the rate gave no wrong answer and no eviction. In one of the three runs, four listings had no answer in 60 s,
  so their clients reset the connection. Scans then time out 90 times per second, and are repeated by another node.
- **Creating the files** took 428 s, mostly because a few hosts had the largest directory. With blocks of 256 files dealt to the hosts in
  turn it took 155 s; that patch is not in the generator.

## Failures under load

The rate is what the cluster keeps, not the peak. No answer was wrong, and only the failed nodes were evicted.

| Build, requests/s | Fault | Result |
|---|---|---|
| After, 10,000 | A host goes silent and loses power | First grant after 5.9 s; 10,070/s served. The survivors' p99 rose from 0.23 to 2.5 s; one listing took 18 s. 3,761 of 3,999 durable handles were reclaimed |
| Before, 8,000, exclusive, no confirmation | The same | 5.1 s; 7,820/s; p99 from 0.24 to 3.0 s, at most 23 s |
| Before, 7,000 | 4 nodes are cut from 20 for 15 s; then another loses power | All four were dead after 8 s, and the fifth after 5 s; 6,730/s. The reconnections overloaded the slower machines, where requests took up to 65 s, and one timed out |

Without public addresses, a silent node's clients notice only when its host answers again, so their 30-55 s measure the fault.
The longest stall twice matched the partition's length, which suggested a wait for the dead node. In the second run's history, the 31 requests
over 7.5 s were nearly all listings or in the large directory, and ended at scattered times. The cause of the longest is not known.

## Four machines

Four nodes of 4 cores, one MDS and OSD on 8 cores, 400 desktops and 20,000 files; 66e43b65 with the fix above. A round trip took
1.1 ms. Ceph's machine lost 14-42% of its time in the four runs in which that was read. The rounds alternated between the servers.

| | Shared | Exclusive | Samba 4.17 with CTDB | The probe |
|---|--:|--:|--:|--:|
| Requests/s at saturation | 4,240, 2,190, 4,390 | 5,270, 4,990, 3,670 | 840, 700, 700 | 3,320 (1), 13,070, 9,860 |
| The assembly's p99, s | 31, 26, 31 | 31, 17, 23 | | 6.0 (1), 3.6, 0.1 (2) |

1. It followed an interrupted run of Samba at once. The other two came last, up to 20 minutes after Godwit's runs.
2. The page cache had the parts.

Samba's clients asked for no leases: with them, its first 1,600 opens took 151 s, and that run was ended. The checker rejected four
refusals in the next two runs, perhaps for handles that it had left. The probe of the assembly opens each part once per host, while
Godwit answers 480,000 requests, each after a lease confirmation.

## 128 nodes

Machines of 2 cores, one MDS, the build of about 04e4a223; 24 of the same machines for comparison. The daemon is killed under 200 requests/s.

| | 24 nodes | 128 nodes |
|---|--:|--:|
| Crash to first grant, s | 4.5, 4.7, 4.7 | 4.5, 4.8 |
| An idle `godwitd`, median, of one core | 3.2% | 4.3% |
| From the start until all are active | 5 s | 61 s |

On separate hosts a crash takes as long as a silence, since only the fence proves it. No healthy node was evicted, but several idle
ones on the slowest machines became degraded. A third run with 128 nodes ended in its set-up: when all nodes first connect a share,
their coherence tests exceeded the 2 s of a turn, and a node that became degraded meanwhile closed a logon.
