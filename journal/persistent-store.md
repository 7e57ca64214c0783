# Where persistent data lives on a node

**Problem.** Every node has all persistent data, and a commit is acknowledged only after every member
has applied it. The first design applied each batch to a SQLite replica and read from there.

| Option | Consequence |
|---|---|
| SQLite as the read path | Every read, including each logon and tree connect, costs two thread switches. Every commit waits for the slowest of all local disks, and one full local disk stops the cluster's commits |
| Memory only | No local state at all, but each start reads the snapshot and up to 8,192 entries from the shared storage, while commits wait for the joiner |
| **Memory, with SQLite written in the background** | Reads are a B-tree lookup; a commit waits for no local disk. The data must fit in memory, hence the 64 MiB limit |

The options were compared by reasoning; only the third was built.

**SQLite does not detect a changed value.** It has no page checksums. The store keeps the sum of one
XXH3 hash per entry and per transaction outcome, and the replica stores that sum in the same SQLite
transaction. Loading recomputes it. That check also makes syncing the replica unnecessary.

**A cluster ID does not identify a log.** After the shared storage is restored from an older copy, a
replica has the right cluster ID and a history that no longer exists. A replica therefore names the
index and the writer's incarnation of its latest batch, and is used only if the log has that batch.

**Failed comparisons are logged.** A client sends a transaction through node A, which stalls, repeats
it through node B, and is told that a comparison failed. Without a record of that, A's copy could
succeed later. The cost is a log entry for a group that changes nothing.

**Snapshots pause commits, not the event loop.** Copying the store in slices between commits would
need redo records. Instead a worker thread serializes it while no batch is applied. Reads and locks
continue. A restore likewise builds the new store on a worker thread, and members read it from the
log.

**Restores and joins stalled other work.** A restore was one message, which two event loops copied
about nine times. Its prepare also blocked the reserved database, and with it every open. The master
now fetches it in parts of 128 KiB, one at a time, and the prepare names the replaced keys. A file on
the shared storage was the alternative, but someone would have to remove abandoned ones. A joiner
loaded its store after its admission, while commits waited; it now loads first. Letting it acknowledge
steps that it has not applied would be linearizable, but would break the wording of P5.

The longest wait in ms, on three nodes with 62 MiB of data, in runs on a shared host. The first new
run preceded the allocation cache:

| | Values | Before | After |
|---|---|---|---|
| Lock, during a restore | 100 kB | 712, 575 | 25, 2, 4 |
| | 30 B | 217 | 36, 54, 9 |
| Open, during a restore | 100 kB | 672, 549 | 24, 3, 2 |
| | 30 B | 628 | 37, 3, 10 |
| Commit, while a node joins with an empty disk | Both | 262-326 | 5-10 |

Loading first caused a lost wake-up, which simulator seed 1592 found: a joiner can read its own view
from the log before membership delivers it.

**A moved session restarts its transfer.** Moving up to 128 MiB with the session would enlarge the
handover for a rare case. The CLI keeps what it has read, since its input can be a pipe.

**What failed.** The first version failed a group at the first I/O error on the log. In the
simulator, which injects transient errors, 13 of 400 seeds returned `UNEXPECTED_IO_ERROR` to a
client. The master now repeats the append for 5 s, and 1,500 seeds pass.

**Commit load lengthens the tail of locks.** `office-peak` ran at 18,750 requests/s beside `persistent`,
three times for 1.5 s. Without commits its lock p99 was 0.7-1.1 ms.

| Nodes | Writers | Commits/s | Lock p99, ms |
|--:|--:|--:|--:|
| 24 | 24 | 5,700-6,200 | 1.2-1.3 |
| 24 | 256 | 19,400-28,100 | 2.7-4.2 |
| 3 | 256 | 13,300-15,200 | 7.4-9.7 |

Three guesses about the cause were wrong, and their changes were removed. They should have followed the
profile, which shows plain queueing: the writers' closed loop keeps the master's record loop 75% busy,
half of it in socket calls. Lowering the tail would take a limit on the commit rate.

| Attempt, with 256 writers | Lock p99 on 24 nodes, ms | On 3 |
|---|--:|--:|
| Decide and answer 16 transactions per iteration | 2.9-3.0 | 6.7-9.2 |
| No fast bins in glibc's allocator | 3.6-3.9 | 6.3-9.4 |
| Serialize a prepare once for all members; on a noisier host | 3.9-5.0 | 8.2-9.8 |

## A firm of 100,000 users

The import of 100,000 users without passwords, each in 10 of 20,000 groups, exceeded the 64 MiB of the reserved database. Both limits are now 256 MiB. Three nodes on tmpfs, one run on a busy host:

| Step | Result |
|---|---|
| The import | 38 s, almost all processor time of one node, and linear: 40,000 users took 17 s |
| The backup | 49 MB in 0.4 s; by the ratio at the old limit, about 75 MiB of the limit |
| Its restore; then a node's restart | 1.7 s; 2.3 s. A node had up to 480 MB of memory |

Nothing was measured at 256 MiB itself.

**Shares do not scale as well.** `share add` probes every share of its file system, so it took 9 ms for the first 250 and about 45 ms at 1,800, where the run was ended. Each other node spends 5 ms on such a change,
and a node's first connect to a share 3.5 ms. By extrapolation, 5,000 shares take 5 minutes to add, and 10 ms per first connect. That was not changed.
