# Cache and TLB misses of the record thread

## Problem

The firm on tmpfs takes 158 to 166 us per request, and so saturates its host. The target is 120 us. [Earlier work](processor-time.md) found that two thirds of the time are
first accesses to code and data, in hundreds of functions.

## Where the time goes

Half the firm: 12 nodes at 75,000 requests/s on 18 cores, with `--breakdown`, at ffe0cf20. Compilers of the lowest priority shared those cores, so the latencies are worse than
[those of a quiet host](where-the-time-goes.md#the-table-again-for-040). Three figures with slashes are those of the median node, the node at 90%, and the last.

| | Before |
|---|---|
| Processor time per request; [this design's limit](where-the-time-goes.md#the-limits) | 170 us; 87 us |
| Served | 70,000 requests/s |
| The measurement of 8 s ends, s | 10.5/11.3/11.3 |
| Typical request and slowest 1%, ms | 166/174/178 and 587/669/670 |
| Record thread, us per request: computing, sending and receiving, storage calls, polling | 116, 18, 3, 1 |
| Storage threads: computing | 12 |
| Waiting for a core: record and storage threads | 16, 82 |
| Why the last were last | Saturation: the nodes' work differs by 3%. 99% of the slowest 1% were in no stall, and 78% were opens and listings, which pass the most queues |

`perf`, in percent of the nodes' samples:

| Part | Share |
|---|--:|
| `send`, `recv` and `epoll` | 13 |
| Storage calls, of which 5 are the attributes of lookups | 11 |
| Storage threads, although the storage is tmpfs | 11 |
| The allocator | 8 |
| First accesses to a connection, its keys, its session and its tree | 10 |
| The path cache and the directories' use locks | 5 |
| Encoding and parsing peer messages | 5 |
| Scans of a popular file's leases and handles | 1.5 |
| Everything else; no function exceeds 1% | The rest |

The trace also showed 33 to 40 record threads for 12 nodes within 4 s: the watchdog moved each loop to a new thread about every 2 s.

## Method

Three clusters of four nodes without I/O threads ran at the same time on the same 18 cores, with the firm's load per node. Only figures of one run compare; equal
programs differ by up to 3%. ffe0cf20 and 0.4.0 took 156 and 157 us, so the fixes since then cost nothing here.
