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
