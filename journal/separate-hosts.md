# Separate hosts on a network file system

Until this work, every node had run on one kernel. The method and the final results are in
[docs/guarantees.md](../docs/guarantees.md#separate-hosts). A round trip between two hosts took about
2 ms, and every MooseFS lookup or `stat` is at least one.

## Lost updates without any fault

The first run had 50 clients, 10 s and no fault: 15 `lost_update`, 19 `saved_data_lost` and 14
`stale_write_applied` in 17,477 operations. All five nodes had passed the joiner's coherence test.

The first guess was write-behind. A script on two mounts confirmed that it exists, even with
`mfscachemode=DIRECT`:

| After an overwrite, the writer calls | Stale reads on the other mount | Write and read |
|---|---|---|
| Nothing | 17 of 17, for about 120 ms | |
| Nothing, with `O_SYNC` | 17 of 17 | |
| `close(dup(fd))` | 0 of 131 | 15.3 ms |
| `fsync` | 0 of 145 | 13.8 ms |

But the recorder flushes before it unlocks, and the reported examples were all a counter's first
increment, which extends the file. The second cause was that a descriptor keeps the size that it saw:

| Before reading published, appended data, the reader calls | Stale reads |
|---|---|
| Nothing | 12 of 12 |
| `fstat` | 0 of 12 |
| `open` again | 0 of 12 |

| Option | Verdict |
|---|---|
| A stricter joiner's test | It would refuse MooseFS, and a delay can always be shorter than the test |
| `fsync` after each write | A disk flush per write, also on storage that needs none |
| Only when there are several hosts | A second mode, which no test on one host would exercise |
| **Always close a duplicate after a write, and `statx` before a read** | On tmpfs, 0.62 us per write and 0.58 us per read |

Afterwards the same run had no violation in 21,282 operations. `test_network_storage.py` reproduces
both caches with a small FUSE file system.

## Starting the fence agent killed the master

A host was cut off from the storage during a write. The master evicted it, logged that it was running
the agent, and got SIGKILL from its own timer 3 s later. So did the next master, and the next: two
minutes later one node of five was active.

The `vfork` child closed its copies of the daemon's descriptors. On FUSE each close is a flush, and
one file had a write that waited for the failed host's chunk lock. The control loop was suspended
meanwhile.

| Option | Verdict |
|---|---|
| Let `execve` close them | The loop resumes, but the agent still does not start |
| `close_range(CLOSE_RANGE_UNSHARE)` at each start | The kernel still copies and closes the first 64 descriptors |
| A helper process | Needs a protocol, and supervision |
| **A thread that leaves the descriptor table at start-up** | About 50 lines; its children inherit nothing |

The regression test stalls every close of an open file and pauses a node. It timed out before the fix.

## A joiner delayed all commits for 19 s

After a power loss the unsynced SQLite replica is invalid, so the node reads the log again, and P5
makes commits wait for it. With about 1,200 entries the checker reported 49 `late_answer`s. A snapshot
came only every 8,000 entries, so a joiner could also have exceeded the 30 s after which it is evicted.

| Reading the log's files, in a script | Per entry |
|---|---|
| One at a time | 11.6 ms |
| 64 threads, each opening the directory | 3.5 ms |
| 64 threads and one directory descriptor | 3.0 ms |

Concurrent reads were expected to suffice, and did not: 1,850 entries still took 9 s, presumably because
FUSE serializes the lookups in a directory. The snapshot interval now also follows the size of the data,
from 256 entries up. With both changes, no commit in six power losses took over 4.7 s, the fault's 4 s
included. A database above 16 MiB still has 8,000 entries between snapshots, so a joiner now
[catches up before its admission](persistent-store.md). That was not measured on MooseFS.

## Writes blocked for 30 s without any fault

A new installation of commit `4366627` had one chunk server and MooseFS's default replication goal of 2.
The recorder's reads and writes blocked within its first second.

| Run, of 100 sessions | Goal | Operations | Violations |
|---|---|---|---|
| A pause, a partition and a power loss | 2 | 5,880 | 82 `late_answer`, 10 `late_grant` |
| No fault; the script below also used the mounts | 2 | 4,081 | 39 `late_answer`, 6 `late_grant`, 20 `session_lost_without_fault` |
| The same three faults | 1 | 136,787 | 11 `late_answer`, on two files after the power loss |
| No fault | 2 | 4,281 | 40 `late_answer`, 2 `late_grant` |

A script that read and wrote one file from five hosts reproduced it without Godwit: `close` returned
after about 30 or 60 s. The first guess, unallocated chunks, was wrong: preallocated files blocked too,
and so did one thread per host. With goal 1 nothing blocked.

The 20 sessions were those of one node, which was evicted 6 s after its opens began to block. It had
five blocked calls when sampled, and the script added four, so libfuse's limit of ten threads is the
likely cause. The manual then recommended `max_threads=2000`, which these mounts had. But `mfsmount`
calls libfuse's older loop function, and the option has no effect: with or without it, and also with
`max_idle_threads`, `ls` took 10 ms beside nine blocked `flock` calls, and blocked beside ten. A limit on
the daemon's concurrent file operations now reserves threads for the lease; see
[blocked storage calls](blocked-storage-calls.md).

## Found and left

- **MooseFS cannot fence.** Its master removes only sessions that are already disconnected, and a
  client then registers a new one. The test's agent blocks the host at the storage host's firewall.
- **Chunk locks.** To make a failure during a write likely, the victim got 40 ms of delay first. Ten reads
  and writes of one file then waited for up to 124 s, and so did the waiters behind their locks. The checker reported the ten as
  `late_answer`, and nothing else in 316,091 operations. The victim was declared dead after 4.2 s.
  Two later runs met the same stall without the delay: 8 and 13 late answers, after up to 132 s. Two
  partitions during such a stall took 7 s instead of 4 s.
- **A failing agent stops nearly all clients**, not only those that need the evicted node's locks: the
  recovery begins only after fencing, and until then a fifth of the keys has no location master.
- **A host that loses only the storage** is declared dead after 7 s, not 5 s: its lease ends after 3 s, and
  peers wait 3 s more to tell that from an outage of the whole storage.

## Measurements

The method is in [docs/performance-across-hosts.md](../docs/performance-across-hosts.md). The modes, the
cores and the node counts were measured on three successive builds, so compare rows only within a group.
At 55,000 requests/s the tunnel's process on the clients' machine used 88% of a core, and each load
generator 35%. `hot-queue` has 96 clients because 800 need longer than a run for one turn each.

| Three runs of | Requests/s | Lock p50, ms | Lock p99, ms | Open p99, ms |
|---|---|---|---|---|
| 3 nodes, `hot-file` | 74069, 70108, 68918 | 8.3, 7.7, 7.9 | 27, 30, 33 |  |
| 12 nodes, `hot-file` | 75262, 77437, 82485 | 9.6, 8.8, 8.7 | 28, 31, 26 |  |
| 24 nodes, `hot-file` | 66281, 69517, 76020 | 11, 11, 9.7 | 25, 22, 21 |  |
| 3 nodes, `hot-queue` | 452, 356, 360 | 4.5, 4.2, 4.9 | 10, 16, 14 |  |
| 12 nodes, `hot-queue` | 336, 376, 403 | 5.5, 4.8, 4.6 | 12, 12, 11 |  |
| 24 nodes, `hot-queue` | 352, 379, 416 | 5.2, 4.7, 3.9 | 12, 11, 11 |  |
| 3 nodes, `private-files`, MooseFS | 3571, 2387, 2697 | 5.0, 4.7, 4.4 | 17, 14, 15 | 1040, 1720, 1446 |
| 12 nodes, `private-files`, MooseFS | 10040, 11005, 11867 | 2.1, 2.2, 2.0 | 7, 7, 7 | 399, 403, 355 |
| 24 nodes, `private-files`, MooseFS | 16275, 21642, 15663 | 2.4, 2.4, 1.9 | 7, 7, 8 | 266, 233, 285 |
| 3 nodes, `private-files`, local copies | 66989, 69061, 67400 | 7.6, 7.0, 7.6 | 18, 19, 16 | 50, 55, 51 |
| 12 nodes, `private-files`, local copies | 69051, 76916, 84147 | 7.8, 8.0, 6.1 | 37, 32, 33 | 42, 34, 34 |
| 24 nodes, `private-files`, local copies | 64502, 72555, 80526 | 11, 10, 9.1 | 22, 21, 19 | 29, 23, 22 |
| `hot-file`, `adaptive` | 48570, 51334, 71491 | 16, 14, 10 | 34, 34, 23 |  |
| `hot-file`, `always` | 9965, 9426, 10811 | 6.0, 91, 5.8 | 574, 257, 731 |  |
| `hot-file`, `sticky` | 9146, 8943, 8115 | 6.7, 8.8, 11 | 519, 362, 283 |  |
| `hot-file`, 8,000 held ranges, `adaptive` | 58698, 56771, 75010 | 13, 13, 9.9 | 31, 30, 21 |  |
| `hot-file`, 8,000 held ranges, `always` | 2538, 2445, 2595 | 313, 312, 308 | 444, 375, 406 |  |
| `hot-file`, 8,000 held ranges, `sticky` | 2107, 2514, 3125 | 395, 41, 18 | 496, 577, 792 |  |
| Moving hot spots, `adaptive` | 25556, 24189, 36907 | 5.7, 5.9, 3.8 | 18, 17, 13 | 35, 29, 21 |
| Moving hot spots, `always` | 18632, 21845, 23518 | 4.8, 3.8, 3.3 | 102, 99, 112 | 465, 374, 587 |
| Moving hot spots, `sticky` | 16580, 20339, 20289 | 4.6, 3.4, 4.4 | 119, 120, 124 | 547, 603, 326 |
| Warm files, `adaptive` | 16313, 16243, 21997 | 8.3, 7.6, 5.7 | 21, 20, 15 | 25, 26, 24 |
| Warm files, `always` | 21748, 26374, 26930 | 8.3, 7.0, 7.6 | 22, 18, 20 | 26, 23, 26 |
| Warm files, `sticky` | 23184, 28233, 25410 | 7.5, 6.6, 8.1 | 21, 19, 20 | 26, 24, 21 |
| `hot-file`, `adaptive`, +0.5 ms | 55549, 64792, 64151 | 14, 12, 12 | 29, 25, 24 |  |
| `hot-file`, `always`, +0.5 ms | 9058, 9599, 9503 | 6.9, 6.8, 6.5 | 764, 907, 811 |  |
| `hot-file`, `sticky`, +0.5 ms | 8745, 9644, 8378 | 7.2, 6.5, 7.5 | 642, 713, 640 |  |
| `hot-file`, 8,000 held ranges, `adaptive`, +0.5 ms | 61071, 63329, 61454 | 12, 12, 13 | 28, 26, 24 |  |
| `hot-file`, 8,000 held ranges, `always`, +0.5 ms | 3295, 3107, 3039 | 18, 23, 30 | 1187, 871, 647 |  |
| `hot-file`, 8,000 held ranges, `sticky`, +0.5 ms | 2931, 2695, 3368 | 18, 371, 17 | 710, 641, 1192 |  |
| Moving hot spots, `adaptive`, +0.5 ms | 30777, 37911, 31420 | 5.4, 4.7, 4.6 | 15, 12, 14 | 22, 22, 21 |
| Moving hot spots, `always`, +0.5 ms | 17998, 21924, 20212 | 4.5, 4.0, 4.3 | 134, 114, 115 | 415, 508, 692 |
| Moving hot spots, `sticky`, +0.5 ms | 19478, 20628, 19258 | 4.4, 4.0, 3.8 | 135, 130, 125 | 395, 396, 775 |
| Warm files, `adaptive`, +0.5 ms | 19566, 22786, 19895 | 7.9, 7.3, 7.3 | 17, 16, 17 | 21, 19, 21 |
| Warm files, `always`, +0.5 ms | 22124, 26840, 27413 | 7.8, 7.7, 7.7 | 22, 18, 19 | 39, 22, 22 |
| Warm files, `sticky`, +0.5 ms | 25462, 28094, 23981 | 8.1, 7.6, 7.7 | 19, 18, 22 | 26, 21, 26 |
| `hot-file`, one node, cores: 1 | 54780, 53763, 56744 | 14, 15, 14 | 22, 21, 19 |  |
| `hot-file`, one node, cores: 2 | 54205, 55078, 58417 | 14, 14, 13 | 24, 21, 22 |  |
| `hot-file`, one node, cores: 4 | 66001, 49104, 58165 | 12, 15, 14 | 20, 27, 21 |  |
| `hot-file`, one node, cores: 8 | 63639, 56666, 58825 | 13, 14, 14 | 18, 22, 21 |  |
| `private-files`, one node, cores: 1 | 32777, 42842, 37866 | 14, 11, 13 | 35, 28, 31 | 55, 46, 43 |
| `private-files`, one node, cores: 2 | 34828, 35109, 34482 | 13, 12, 13 | 35, 36, 35 | 51, 54, 69 |
| `private-files`, one node, cores: 4 | 38304, 32374, 35671 | 12, 13, 13 | 26, 34, 35 | 54, 56, 53 |
| `private-files`, one node, cores: 8 | 31314, 33770, 33201 | 14, 13, 13 | 39, 34, 35 | 64, 48, 56 |
