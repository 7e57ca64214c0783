# Asserting the cost of each operation

## Problem

The safety fixes between 0.2.0 and 0.3.0 doubled the p99 of opens on slow storage, and no test noticed. A timed test
cannot run on a shared CI machine. The number of serial storage calls and round trips sets the latency, and does not depend on the machine.

## Options

| Option | Result |
|---|---|
| Real nodes on FUSE; raise the delay of calls or messages by 5 ms, and divide the added latency by that | Needs root and minutes. On a loaded host, Word's save had 59 round trips, and 52 on a quiet one |
| The simulator, with a fixed latency | Wrong by up to 13 for Word's save at 0.1 ms: each posted callback takes 1-5 us, and a job's start takes one storage latency too. A latency that dwarfs this changes which timers expire |
| **The simulator, in steps** | Calls, or messages, complete at the next multiple of 1 ms. The event loops' time disappears inside a step, so the count is exact. 18 operations take 10 s |

The client is `godwit-bench`'s own, over an in-memory connection to the real SMB front end, so the table describes the
requests that the benchmarks send.

## Details

- A record whose master is the desktop's node needs no message, and a node's periodic work adds up to 10 calls to one or two
  samples in 16. The maximum would follow the second, and a mean both, so that an unrelated change could move a row. With 32 nodes, the median of 15
  files follows neither. Each row has its own cluster.
- Membership's calls were counted at first: 128 in every eighth sample. Only the record loop's storage counts now.
- One count per `FileSystem` call gave 5 for an open for writing, where FUSE sees 16. The server opens the directory by its
  path from the share's root, which is one call and 8 lookups. Such a call now counts once per component.
- The first lock of a shared file breaks the other desktop's lease, and takes 4 round trips. The row is for later locks.
- The test also fails when a count falls, so that a gain cannot be lost again unnoticed.

## Comparison with real nodes

Version 0.3.0 on 12 real nodes over FUSE, by the first option:

| Operation | Serial calls: simulator, FUSE | Round trips | Syncs | Messages |
|---|---|---|---|---|
| Stat of an unknown file | 4, 4 | 3, 3 | 0, 0 | 7, 10.7 |
| Stat of a known file | 0, 0 | 3, 3 | 0, 0 | 7, 6.8 |
| Absent name | 0, 0 | 1, 1 | 0, 0 | 2, 2 |
| Listing | 8, 8 | 7, 7.5 | 0, 0 | 18, 17.8 |
| Open of an unknown file | 5, 5 | 3, 3 | 0, 0 | 8, 6.8 without a lease |
| Open for writing | 15, 16 | 4, 4.5 | 0, 0 | 9, 9 |
| Create | 16, 17 | 5, 5.5 | 0, 0 | 13, 12.5 |
| Rename | 31, 36 | 11, 11.5 | 3, 2 | 23, 23 |
| Deletion | 31, 42 | 11, 11.5 | 5, 4 | 38, 37.7 |
| Word's save | 193, 235 | 51, 59 | 17, 16 | 156, 157.8 |

The kernel adds `getattr`, `flush` and `release` requests, and a lookup to a call by name. The simulator has one more sync
in each of the last three rows; the cause was not found.

The comparison found one defect of the test: an open for writing had 12 calls and 2 round trips, because the simulated
storage had birth times. FUSE has none, so the first such open stores the creation time.
