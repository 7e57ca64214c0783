# mimalloc in place of our own allocators

The daemon had two pieces of allocator code that no sanitizer covered: [free lists](runtime-costs.md) in front of
glibc's `malloc`, and a [second heap](priority-inversion.md) behind an interposed `malloc`, so that the control
loop never waited for the lock of the only arena. mimalloc had been rejected only because a record had to fit in
512 bytes. The limit is now 768, and I/O threads would all have shared that one lock.

mimalloc has a heap per thread, and a block that another thread frees goes to a lock-free list. That replaces both
pieces, about 400 lines with their tests.

| | glibc, free lists and control heap | mimalloc 2.0.9 |
|---|---|---|
| Per record with one handle, with 1 million | 598 B | 713 B |
| `starved-in-allocator`, `starved-record-loop` | Pass | Pass |

`starved-in-allocator` used to hold glibc's lock. It still does, which shows that nothing in the control loop uses
that heap, and it now also allocates and frees.

mimalloc is not wait-free. A thread that retires a page or a segment yields until another has finished a few
instructions on it, so a starved thread that is preempted exactly there could still delay the control loop. That
needs a block of the control loop's heap, of which the record loop frees only a few per second.

## Memory that stays resident

After directory records and leases, a record took 924 B, and 777 B with `MIMALLOC_DECOMMIT_DELAY=0`. The difference is
presumably the freed arrays of growing hash tables. Version 2.0.9 returns such pages only when it next allocates or
frees in the same segment; until then it keeps them for reuse.

| Option | Result |
|---|---|
| A delay of 25 ms, or none for whole segments | No change |
| No delay | Not chosen: every frame of 1 MiB would be faulted in again |
| `madvise` in a sized `operator delete`, from 1.5 MiB | 860 B. Not worth replacing that operator again |

The limit of 768 B is **missed**. A session takes 18-21 KiB instead of 8, of 64 allowed.

## Reusing freed blocks

mimalloc hands out a page's free blocks in turn, and takes back those that were freed meanwhile only when the others are used up. So nearly every allocation touched a
line that had left the cache, and evicted another. A block that an I/O thread frees also costs an atomic operation on a line of the record thread's heap.

`operator new` and `operator delete` now keep up to 32 KiB of each thread's freed blocks per size class, and return the newest first. Two earlier trials found no gain, because they
compared processor time on saturated hosts, or where a saving only makes the batches smaller.

| Measure | Without | With |
|---|--:|--:|
| Callgrind with 1 MiB of L2 cache: misses per request for code, reads and writes | 684, 429, 370 | 391, 286, 171 |
| Headline on an idle host, switched within a run: the lock's p50/p99 in ms, in three runs | 4.9/23, 1.50/5.9, 0.93/3.4 | 4.2/16, 1.47/4.5, 0.82/3.0 |
| Two overloaded nodes on tmpfs, at the same time: requests/s | 13,570, 13,690 | 13,820, 14,140 |

The first two rows are of a prototype that looked up each block's size. jemalloc, which has such caches, took 280 us against 279 for the prototype and 297 without, in one run on a
busy host; its arenas have locks. The sanitizers' builds use neither mimalloc nor the cache, so `BlockCache` has its own test.
