# What the code assumes of Linux, its libraries and the storage

## Membership and the log

| Assumption | Result |
|---|---|
| The kill timer's SIGKILL always ends the process | **Wrong** for the init process of a PID namespace (pid_namespaces(7)); a test program survived it. Under `storage` fencing a paused node could have written late. The daemon now refuses to be PID 1 |
| `fsync()` on MooseFS makes data and names durable | **Wrong** by default (mfschunkserver.cfg(5), mfsmaster.cfg(5)). The manual now has the two settings |
| A peer's incarnation file is always readable | **Wrong**; see [blocked storage calls](blocked-storage-calls.md#the-counter-file) |
| A free lock proves that no write can follow | Needs `close()` to wait for buffered writes in a killed process too. That is now a listed requirement |
| `execve()` deletes the kill timer, ends the other threads, and releases the OFD lock | Holds: timer_create(2), execve(2), fcntl(2) |
| `link()` can report an error after it succeeded on NFS | Handled as link(2) advises |
| `O_EXCL` is atomic | Holds; on NFS from version 3 (open(2)) |
| `CLOCK_BOOTTIME` includes a suspend | Holds (clock_gettime(2)). Frozen virtual clocks were already excluded |

## The runtime and the clients

An independent reading against the manuals and RFC 8446. Each wrong assumption has a test.

| Wrong assumption | Effect | Fix |
|---|---|---|
| A new thread has the daemon's file system GID | It inherits its creator's, and the loop's thread keeps a share's. In a share with the daemon's group, a pool thread used that other share's group | The thread reads its GID, and resets it before its first job |
| intel-ipsec-mb selects only usable instructions | Version 1.3 reads CPUID but not whether the kernel enabled AVX (its issue 153). SIGILL under `qemu -cpu Haswell,-xsave` | `__builtin_cpu_supports` is asked first |
| The handshake determines only the suite and the secrets | OpenSSL also accepts `max_fragment_length`, so such a client rejected our long records | Records have the negotiated length |
| A record's cost is proportional to its size | 256 KiB hold 9,709 key updates; producing and receiving them took 114 ms. This needs no logon | At most 32 per read. A limit on consecutive ones, as in BoringSSL, is reset by one byte of data |
| `TCP_USER_TIMEOUT` ends only connections whose peer is silent | It also counts the time for which the peer's window is closed, so `get` into a stalled pipe [lost its session](new-user-review.md) | `get` has no read in flight while it writes to a stream |
| A deferred FUSE open can finish with the job's credentials | It checked permissions again, so a handle failed after a `chmod` | It finishes as the daemon |

These hold:

- TLS: nonces, padding, size limits, alerts and the position of a key update follow sections 5 and 6.
  There are no tickets and no early data. Keys and traffic secrets are erased; plaintext buffers are not.
- Allocation: libstdc++'s array and `nothrow` operators call the replaced ones, and its aligned ones use
  neither. A block that is freed after its thread's cache goes to `free`.
- A thread of `ForkJoinPool` reads a batch only after it has claimed a call, so a late one is harmless.
  The threads start after the signals are blocked.
- A blocked inline job always has an armed watchdog timer. A former thread can only postpone it by 2 ms.
- The limiter takes its permits in one order, and the lease is checked after the wait for them.
- `/proc/self/fd` stays accessible to its own process after `setfsuid` has made it undumpable.
- SQLite's connection can change threads, and the replica's file is opened only before SQLite locks it.

Known limits:

- A FIN without `close_notify` ends a session, because a killed client sends none. A partial frame is
  discarded.
- The limiter depends on the cluster directory's file system. A share on another FUSE mount has none.
- A daemon that is not root can still fail a deferred open after a `chmod`.
- `GetCoreCount` ignores a cgroup's CPU quota.
