# Rebuilding less in a recovery

## Problem

With 2 million records the cluster was frozen for 148 to 279 ms, although 98% of the records had one
claimant, which was already their data master. Each key was still read from its claims, reported,
entered in the selector's tables, assigned back, and inserted into the store and the directory.

## Roofline

A node has 83,000 keys. The times assume 20 ns per hash table operation in hash order, 100 ns per
cache miss, and 1 GB/s for TLS and the socket, in each direction.

| Per key | Bytes | Hash table operations | Other cache misses | Per node |
|---|--:|--:|--:|---|
| Select every key | 36 | 3 | 2 | 3.0 MB, 250,000 operations, 28 ms |
| Retain the data master, and rebuild the directory | 16 | 3 | 0 | 1.3 MB, 250,000 operations, 8 ms |
| Also keep the directory, except for the 1/24 that moves | 0.7 | 2 | 0 | 0.06 MB, 170,000 operations, 4 ms |

## Options

**Keep the unaffected records.** Not built. A freeze drops releases and migrations in flight, so a kept
record could have an entry that nobody claims.

**Keep the directory.** Not built, for the same reason: a dropped migration or vacuum notice leaves a
wrong entry, and one from the dead node cannot be repeated. In a profile of the chosen option,
sending and inserting the keys took about 9 ms per node, which is all that this could gain.

**Retain only the key.** Chosen. A data master that claims a key makes its record
[implied](implied-records.md), and sends the key to the location master, which gives it precedence over
all reports. No content and no directory entry survives, so nothing in flight matters; the only new
invariant is that a key is in at most one store, also through abandoned attempts. `records.pml` checks
it, and so does the location master. A surviving data master has the highest version, so this is
CTDB's rule without the comparison.

## Results

| | Every key selected | Keys retained |
|---|--:|--:|
| Freeze to thaw, ms, in [three alternating runs](failover-latency.md) | 258, 195, 128 | 118, 75, 72 |
| The same for the rejoin | 143, 126, 111 | 79, 56, 52 |
| Bytes per record before a recovery; after one; after two | 478; 614; 617 | 473; 513; 515 |
| The same with `malloc_trim` 2 s after the thaw | | 476; 474; 474 |

Memory is that of the 23 survivors under `godwit-bench hold --records 2000000`, in single runs. We had
expected the selector's tables to be all of the excess; 40 bytes remained, probably message buffers.

In the profile, all work on the retained keys takes about 14 ms per node. The largest remaining item
is the allocator, with 15 ms, which frees and rebuilds the recently used and the shared records.
