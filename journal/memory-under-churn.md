# Memory under file churn

`scripts/measure-memory` creates 200 files per second on three nodes. Their resident memory grew
from 20.6 MiB after 2 minutes to 25.5 after 10 and 30.7 after 20. There were two causes.

**The location cache** kept up to 131,072 keys of closed files, so it would have grown for about
40 minutes. heaptrack showed 385 kB per node after 61,000 files. It now evicts beyond 4,096 entries.
Keys that the node has claims on are exempt, because their entries spare lock requests a third node.
That alone gave 20.9, 23.8 and 26.5 MiB, so the first guess explained under half of the growth.

**Fragmentation** was the rest. `mallinfo2` showed a constant 6.0 MB in use per node while the heap
grew. The likely source is hash tables that are rebuilt at a constant size, whose old blocks are then
split for small allocations. heaptrack cannot attribute memory behind the allocation cache, which
reuses blocks. The daemon now returns free pages every 15 s. Three concurrent runs, in MiB, with the
allocation cache:

| Minutes | 2 | 6 | 10 | 20 |
|---|--:|--:|--:|--:|
| No change | 23.7 | 24.8 | 27.0 | 29.8 |
| No fast bins (`mxfast=0`) | 23.5 | 24.7 | 27.0 | 29.3 |
| `malloc_trim` every 15 s (chosen) | 22.4 | 23.3 | 23.1 | 23.5 |

Those trimmed from a preloaded library. The daemon's own timer gave 22.2, 23.8 and 23.1 MiB in a run of
10 minutes. A trim, which now runs on a pool thread, takes 0.1 to 0.9 ms at the load of `office-peak`, and 7 to 17 ms
once after a node has freed 20 to 40 MB.
