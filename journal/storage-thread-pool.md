# The storage thread pool

## Problem

A blocked storage call must delay no other job, yet most jobs take a few microseconds, less than
waking a thread. The options below were compared by reasoning; none has been timed against another.

| Option | Objection |
|---|---|
| A fixed pool | As many hung calls as threads stop every file |
| One wake-up per job | The event loop pays a system call for each job |
| Few threads, and more when a watchdog finds no progress | A blocked job delays the others by the watchdog's period |
| io_uring | The lease must be checked immediately before each write, and a job is a sequence of dependent calls |

## Decision

Short jobs of the record loop later moved out of the pool: see [request-path.md](request-path.md).

The loop hands over all jobs of one iteration at once and wakes at most one thread. A thread that
takes a job and leaves others queued first wakes a successor, unless one is already waking. Short
jobs are drained by the running threads while the successor wakes; if they all block, the chain
continues and creates threads, up to 1,024, or fewer if the limit on open files cannot supply them.

Jobs that wait for the lease hold their threads. At the limit, further jobs queue, which
costs nothing extra: a node without a lease answers nobody. The control loop has its own pool.

## Bursts on slow storage

A listing submits up to 64 jobs at once. The guess was that an open's job, queued behind them, waits for 64
wake-ups in a row, and that this sets the p99. Short jobs now precede long ones, and a storage thread wakes two
successors. The measurement did not confirm it. SMB `office-peak` on slow storage, 6 nodes, 37,500 requests/s,
12 s of warm-up, no leases; one run each on a quiet host, so differences of 1 ms are within the noise:

| Variant | Open p50, ms | Open p99, ms | Calls per request |
|---|--:|--:|--:|
| All changes, and the loop wakes two threads | 4.0 | 10.3 | 2.30 |
| One queue and one wake-up at a time | 3.6 | 9.4 | 2.28 |
| No limit on FUSE calls | 4.0 | 10.6 | 2.33 |
| The caches borrow no descriptors | 4.4 | 11.9 | 2.59 |

A wake-up costs its caller about 15 us on this virtual machine, and the record loop is the busiest thread. So the
loop wakes one thread again, which was not measured alone. The order and the tree stay, because they bound
what a burst can delay. Half of the storage threads' time is the kernel waking the FUSE server and other threads.
The call limiter has about 3%, changes of credentials under 1%, and the lookup of `/proc/self/fd` about 1%, so
none of those was changed.

## Short jobs on the loop's thread stay

6 nodes on tmpfs, one run each:

| | Inline | Pool only |
|---|--:|--:|
| Native `private-files`: requests/s, and us per request | 288,000; 48 | 270,000; 66 |
| SMB `office-peak`: us per request | 217 | 283 |
| Its open p50 and p99, ms | 0.93; 4.5 | 1.13; 4.2 |
| Its lock p50 and p99, ms | 0.87; 2.8 | 0.76; 1.9 |

The pool costs 30-38% more processor time, which 24 nodes on 32 cores do not have. It gives locks a shorter tail
where cores are spare.

## Where the storage threads' time goes

`perf` of SMB `office-peak` on slow storage, at 3,000 requests/s on three cores of a busy host; one run, so only the proportions count:

| Part | Share of the storage threads' time | Decision |
|---|--:|---|
| Sending FUSE requests, and waiting for them | 34% | Only fewer calls reduce it |
| Waiting for the next job | 24% | A quarter of that armed and cancelled the timer of the idle timeout. Now only the thread that has been idle longest makes a timed wait. The gain was not measured afterwards |
| Resolving `/proc/self/fd/N`, for the attributes of an `O_PATH` descriptor | About 7% | Stays: the calls that take a descriptor reject such a one |

The call limiter stays on every FUSE server except `ceph-fuse`. Nothing that the kernel exposes shows a server's thread count, and an unknown server must get the safe
default. By the job counts of that load, 1.4 of a node's 5 permits are in use at the full rate, so about 1.5% of the calls on open files wait for one; that is an estimate.
