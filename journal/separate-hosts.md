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
included. A database above 16 MiB still has 8,000 entries between snapshots; catching up before the
admission would remove that delay, and is not done.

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
