# Measuring what desktops get

## Problem

The published p99 was for the native protocol, as root, on tmpfs, with 50 files per directory.

## Decisions

- Workloads call one `ProtocolSession`, so both protocols share each workload and the checker. The SMB
  generator needs 8 processes at about 55% of a core for 150,000 requests/s: 29 us per request.
- A directory's popularity for listings ignores its size. Choosing it by a random file would make the
  mean listing about 900 entries long (computed), and the workload would measure little else.
- `requests_per_second` misleads under overload: one listing of 8 s made a served 2,000/s read as 624/s.
  Dividing costs by the scheduled requests showed 50 storage calls per request where there are 10, since
  the cluster also works off the warm-up. Hence `completed_per_second`.
- The checker first reported refusals without cause over SMB, under overload. The history showed a lock
  that waited behind a write of 10 s, and that its client cancelled. That is no refusal by the server. A
  pending read or write now explains a cancelled wait, and still no other.

## Roofline

| Per request | Needed | Measured on slow storage |
|---|---|---|
| Lock, unlock | One round trip, and at most one between nodes; no call | Median 0.35-0.4 ms |
| Stat, absent name, listing | The same, if names were in memory | A call per path component, or more |
| Open and close with data access | Up to 6 calls, of which one must precede the answer | Median open 10-12 ms |
| `office-peak`'s mix | About 1.3 calls: 6 for the 18% that open, 1 for the 20% that transfer | 14 |
| Syncs | At most one per written file's close and per change of a name: 0.06 | 0.02-0.03 |

So below saturation the serial calls, not the network or the syncs, set the latency.

## The first release, `ba1ee5f`

Three runs each, over SMB, on 32 cores. Stolen time was under 1%, except where stated.

| Load | Result |
|---|---|
| Slow storage, 6 nodes, 2,000/s | Open p50 9.9-10.2 ms, p99 99-100; creates p50 18.4-18.8; lock p99 0.7-0.8 |
| The same at 37,500/s | 2,703, 2,863 and 3,075/s completed, with 9.8-10.5 calls each; over 90% never sent |
| tmpfs, 24 nodes, 150,000/s | Served; open p99 19, 106 and 1,234 ms; 143-166 us per request |
| The same at 100,000/s | p99 27 (3% stolen) and 398 ms; 60,000/s with 59% stolen |
| `save-storm` on tmpfs | 2,772, 2,587 and 2,331 (11% stolen) saves/s; open p99 10-11 s |

## What the corrections cost

Native rates in 1,000/s, alternating with the first release. Brackets mean over 3% stolen.

| Commit | `office-peak`, us per request | `private-files` | `hot-open` | SMB `office-peak` on tmpfs |
|---|---|---|---|---|
| `ba1ee5f`, all runs | 94-100, [117] | 708-827, [620, 675] | 759-815, [653] | See above |
| `edb4086` | 101-104 | 662, 766, [628] | | 150,000/s once; 83,000 and 86,000 |
| `565e6f0`: ACLs, coherent I/O | 111-115 | 768, [548, 591] | | At 100,000/s: served twice, 77,000 once |
| `050d837`: records per bucket | 116-118 | 660-688 | 612-655 | |
| `47c5274` | 117-119 | 670, 698, [310] | 642, 662, [223] | 92,000, 99,000, [81,000] |

The loss in opens exceeds the 10% that was allowed. An open now changes the thread's user ID twice and
lists extended attributes. A trace also showed four `setfsgid` calls, but `strace` itself had moved the
job to the thread pool. A native listing of 100,000 files went from 359 to 820 ms.

**Open: the collapse over SMB on tmpfs.** The host is nearly saturated at 150,000/s, and once a backlog
forms, a request costs about 300 us instead of 150-200. It was not profiled. Interim responses were a
first guess, but the first release, which sends none, also showed 229 us in one run. Scans of large
directories, and each node's cold directory cache, are the next suspects.

**Processor time on slow storage.** At `792cdd7`, 37,500/s gave 4,699, 4,673 and 4,492/s with 12
calls each, and an open p99 of 19-20 s. The nodes spent 5,300-5,700 us per request, which is 25 cores;
the first release spent 1,650-2,200. The guess was contention in the thread pool or the call limiter, and was
wrong: together they had under 1% of the profile. Four fifths of the storage threads' time was the kernel
spinning in `d_alloc_parallel` and `lockref_get_not_dead`. Lookups of one name that FUSE does not cache as
absent run one at a time, and each wakes all that wait. A tenth of the paths is in upper case, so probably that
name was the upper-case form of the top directory: about 1,700 lookups per second, of 0.55 ms each. The first
release allowed only seven calls at once, which hid this. Directory records never look an absent spelling up.

The slow storage itself took two cores in that run. More than half of its time is waking threads, so a
cheaper inode table or xattr path would gain little, and it was left as it is.

In the runs of `47c5274`, a timeout ended the preceding slow-storage cluster's script without its
clean-up. The rows that followed agree with those of `050d837`.
