# The control loop waited for a starved record thread

`starved-record-loop` once evicted its starved node. The heartbeats stopped 6 s into the starvation, without the
warning about a stuck record loop, so the control loop itself was blocked. On hosts with 2 cores the scenario
later failed in 3 of 7 runs.

Two guesses were wrong. The first was `malloc_trim`, which moved to a pool thread; but it had been due 5 s
earlier, and running it every millisecond reproduced nothing in 8 runs. The second was the 6 s after which a
link is stalled; but that is logged, and stops no heartbeat.

## Reproduction

The scenario preempts the thread only a few times per run. A script instead stopped the record thread with
`ptrace` at random points outside `epoll_pwait2`, and gave the control loop 150 ms for a TLS handshake. After a
timeout it read the address of the futex from `/proc`. The second load also has continuous handshakes on the
record loop. Each cell is the number of stops that blocked the control loop:

| Lock | The fault tests' load | With handshakes |
|---|---|---|
| **Before** | of 975 | of 971 |
| glibc's arena | 7 | 29 |
| A mutex in the daemon object, presumably `EventLoop::Post`'s | 1 | 0 |
| **With a control heap that lacked `aligned_alloc`** | of 1,937 | of 2,292 |
| glibc's arena | 3 | 30 |
| One on the heap, presumably OpenSSL's | 0 | 2 |
| **After** | of 4,614 | of 5,675 |
| One on the heap | 0 | 1 |

In two more timeouts the control thread was runnable, at a load average of 43.

The daemon has a single arena, [to save memory](client-interfaces.md), and the control loop needed its lock in
every tick in which it read the record thread's state, for the buffer of an `ifstream`.

## The allocator

| Option | Verdict |
|---|---|
| No allocation between heartbeats | A view, a reconnection and a new pool thread would still allocate |
| An arena per thread | 636 instead of 468 bytes per record, and `free` takes the lock of the block's arena |
| mimalloc or jemalloc | [592 or 549 bytes per record](implied-records.md); the target is 512 |
| Priority inheritance | `malloc`'s lock has none, and it acts only for real-time threads |
| Membership in its own process | Would also separate OpenSSL and the address space, but needs a protocol and a second proof of death |
| **A second heap for the control loop and its pool** | About 150 lines around a Boost allocator |

A block that is freed on the other side goes to a lock-free stack. The same stack replaced the mutex of
`EventLoop::Post`. `boost::lockfree::queue` was tried for that, but ThreadSanitizer reports eight data races in
it. moodycamel's queue orders only the items of one thread, and the record loop changes threads.

`starved-in-allocator` starves a record loop that holds the arena's lock. It failed in 3 of 3 runs without the
control heap, with the original failure's log, and passed 3 of 3 with it. Its first version took the lock after
the starvation had begun, and passed without the fix.

## Everything that the two loops share

| Resource | State |
|---|---|
| The heap | Separate, except in sanitizer builds and beyond 64 MiB |
| `EventLoop::Post` | Lock-free |
| The log's queue | One for each loop |
| `CallLimiter` | The control loop does not use it |
| `LeaseGuard`'s mutex | A writer takes it only after the lease has expired |
| OpenSSL's global locks | Shared, but the control loop needs them only during a handshake |
| glibc's list of thread stacks, and the kernel's lock on the address space | Shared; needed to start a pool thread |
| The kernel's lock on `log/` | Shared with a commit's `link()`. It delays renewals, as slow storage does |

## The record thread can wait too

Threads that a starved thread starts are starved as well, and one may hold the arena's lock. The record thread
then sleeps, which counted as stuck after 2 s. This was found by reading. A sleeping record thread is now judged
by any other runnable thread: if that gets no processor time, the limit is 20 s, and if it spins, still 2 s.

## Results

`starved-record-loop` passed 53 of 53 runs on hosts with 2 cores, beside a second scenario. It also passed one run
each with 11, 12, 14 and 17 s of starvation instead of 10, so a slow host does not bring it near another timeout.

The changes have no measurable cost. A record still takes 471 bytes. The control heap had 0.4 MiB resident,
both after 286 handshakes and after 3,622. These are thousands of requests per second, from alternating runs on
24 nodes; the hypervisor withheld processor time in the first two pairs:

| Workload | Before | After |
|---|---|---|
| `private-files` | 623, 626, 669, 705 | 608, 517, 700, 741 |
| `hot-file` | 599, 629, 772, 807 | 731, 629, 760, 814 |
