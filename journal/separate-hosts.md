# Separate hosts on a network file system

Until this work, every node had run on one kernel. The method and the final results are in
[fault-runs-0.2.md](fault-runs-0.2.md#separate-hosts). A round trip between two hosts took about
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
- **Chunk locks.** To make a failure during a write likely, the failed node got 40 ms of delay first. Ten reads
  and writes of one file then waited for up to 124 s, and so did the waiters behind their locks. The checker reported the ten as
  `late_answer`, and nothing else in 316,091 operations. The failed node was declared dead after 4.2 s.
  Two later runs met the same stall without the delay: 8 and 13 late answers, after up to 132 s. Two
  partitions during such a stall took 7 s instead of 4 s.
- **A failing agent stops nearly all clients**, not only those that need the evicted node's locks: the
  recovery begins only after fencing, and until then a fifth of the keys has no location master.
- **A host that loses only the storage** is declared dead after 7 s, not 5 s: its lease ends after 3 s, and
  peers wait 3 s more to tell that from an outage of the whole storage.

## Measurements

The method is in [docs/performance-across-hosts.md](../docs/performance-across-hosts.md). These runs are
of commit `5162ce1`, with 8,000 files in `private-files`. `hot-queue` has 96 clients because 800 need
longer than a run for one turn each; its time between grants is that of two requests.

In earlier runs, at 55,000 requests/s, the tunnel's process on the clients' machine used 88% of a core,
and each load generator 35%. Behind that link one node was as fast with one core as with eight. Before
delegations, `adaptive` reached 20,000 requests/s on warm files, and `always` 27,000.

| Three runs of | Requests/s | Lock p50, ms | Lock p99, ms |
|---|---|---|---|
| 3 nodes, `hot-file` | 85179, 79714, 63460 | 6.8, 6.7, 9.6 | 57, 76, 57 |
| 12 nodes, `hot-file` | 77508, 58783, 65414 | 7.7, 10, 9.7 | 35, 47, 42 |
| 24 nodes, `hot-file` | 66227, 57360, 49972 | 11, 13, 14 | 27, 34, 38 |
| 3 nodes, `hot-queue` | 991, 975, 489 | 3.1, 3.1, 5.2 | 6.5, 5.8, 15 |
| 12 nodes, `hot-queue` | 709, 768, 548 | 3.6, 3.4, 4.4 | 10, 7.4, 11 |
| 24 nodes, `hot-queue` | 608, 511, 484 | 3.8, 4.7, 4.4 | 13, 13, 16 |
| 3 nodes, `private-files`, MooseFS | 5971, 4765, 4780 | 4.5, 2.4, 2.4 | 23, 6.9, 6.7 |
| 12 nodes, `private-files`, MooseFS | 18216, 15901, 18676 | 2.3, 2.8, 3.1 | 7.0, 7.9, 10 |
| 24 nodes, `private-files`, MooseFS | 24521, 26022, 24282 | 2.4, 7.4, 4.3 | 8.2, 35, 15 |
| 3 nodes, `private-files`, local copies | 86066, 87889, 88101 | 7.3, 6.9, 7.1 | 40, 42, 42 |
| 12 nodes, `private-files`, local copies | 61725, 70728, 51936 | 10, 9.2, 12 | 43, 37, 56 |
| 24 nodes, `private-files`, local copies | 62988, 66006, 66389 | 12, 11, 11 | 28, 27, 27 |
| `hot-file`, `adaptive` | 63179, 44175, 56510 | 12, 16, 13 | 28, 43, 31 |
| `hot-file`, `always` | 9033, 8483, 8891 | 7.2, 7.6, 7.1 | 621, 622, 1168 |
| `hot-file`, `sticky` | 7563, 8846, 9177 | 112, 6.9, 6.9 | 252, 642, 914 |
| `hot-file`, 8,000 held ranges, `adaptive` | 75152, 57626, 58994 | 9.7, 13, 12 | 24, 33, 31 |
| `hot-file`, 8,000 held ranges, `always` | 2638, 2344, 2634 | 301, 369, 337 | 596, 599, 472 |
| `hot-file`, 8,000 held ranges, `sticky` | 2567, 2856, 3133 | 320, 19, 17 | 817, 1025, 1042 |
| Moving hot spots, `adaptive` | 33743, 33414, 31596 | 4.2, 5.1, 5.5 | 12, 15, 14 |
| Moving hot spots, `always` | 15075, 14497, 17143 | 2.9, 3.2, 2.7 | 143, 150, 148 |
| Moving hot spots, `sticky` | 7910, 14607, 15197 | 7.3, 3.5, 3.1 | 207, 193, 183 |
| Warm files, own ranges, `adaptive` | 33629, 30281, 28429 | 4.3, 5.2, 5.0 | 14, 14, 15 |
| Warm files, own ranges, `always` | 24981, 23767, 27512 | 8.0, 7.4, 7.1 | 20, 20, 17 |
| Warm files, own ranges, `sticky` | 17900, 18247, 24497 | 12, 8.8, 8.2 | 27, 23, 20 |
| Warm files, new ranges, `adaptive` | 20919, 20213, 18592 | 6.5, 8.0, 7.9 | 15, 18, 19 |
| Warm files, new ranges, `always` | 23704, 22221, 24394 | 8.3, 7.4, 7.4 | 20, 21, 19 |
| Warm files, new ranges, `sticky` | 17794, 17538, 26043 | 10, 11, 7.5 | 28, 27, 19 |
