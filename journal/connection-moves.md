# Moving SMB connections

## The problem

A stop disconnected SMB clients. Of eight common kinds of handle, four did not come back, because they are not
durable. A drain never finished while a client was logged on, and an enabled node got no clients back.

| Option | Why not |
|---|---|
| Persistent handles on a continuously available share | Windows then writes through and caches less, which is wrong for office files |
| The witness service | It needs such a share too, and only Windows follows it |
| Proxying from the old node | The old node could never stop |
| Moving the TCP connection | Chosen: it needs nothing of the client |

A prototype without SMB state moved 1,250 connections in 54-72 ms. It showed that the export needs a socket filter
(8 connections failed without) and the TCP timestamp (631 failed without).

## Decisions

**One transfer.** The native sessions' copy, commit, yield and adopt already move handles, locks and queue
positions. Connections add two objects to it, `ConnectionExport` and `ConnectionImport`, and one message.

**The sockets go last.** Three designs for leases were compared on paper:

| Design | Result |
|---|---|
| Commit only if no lease has changed, as for a disconnected handle | One break anywhere aborts the whole address. At 100 breaks/s and 50 ms, almost every attempt fails |
| The source defers breaks, and the destination sends them | A writer that asked only the source proceeds before the destination has notified the client |
| The source sends breaks until it exports the socket | Chosen. Nothing aborts, and TCP is frozen only for the last message and the log append |

A source that dies between the yield and that message takes the sessions with it. Starting them would restore a lease
whose last break only the dead node knew (`STARTED_WITHOUT_FINAL_STATE` in `live_lease.pml`).

**The record never refuses a live lease.** The adoption of a disconnected lease is refused beside any lock, also the
lease's own, which would have cost a database client its lease in each move. The request now names the lease's
opens, and the answer only says whether another handle has a range.

**Waiting opens restart.** The plan was to go on executing break acknowledgements, and the writes before them, until
all opens had ended. A client may take 35 s for that, so breaks in progress had to move anyway. With those, an open
can simply be repeated. Only an acknowledgement or a close that is next in its connection still runs.

**The destination listens before it has the address.** Otherwise new clients are refused between the release and the
assignment. Its sockets start only after the announcement: a restored socket has no round-trip estimate, so a lost
acknowledgement would cost a second or more.

**Nonces.** The second word of the nonce is the connection's move count, so no counter is read from the I/O thread.

## Found on the way

- A queued lock request breaks other nodes' read leases at once, but those of its own node only at its grant. If it
  moved in between, the latter were never broken, also for native sessions. The discard of its claim now breaks them
  (`test_moved_waiter_breaks_lease_on_its_previous_node`).
- Leaving repair mode clears `SO_REUSEADDR`, so the socket would keep later listeners from binding its port.
- An address's listeners were closed before the address was removed. In between, the host would reset moved
  connections.
- A written named stream was never synced for a move, so its connection fell back to a disconnection.

## A download that stalled

`smbclient` once timed out in a download whose address moved every 0.3 s, and then continued on the same connection. 540 moves under
plain downloads did not repeat that. With `tc tbf` on the nodes, which keeps output queued, it took 10 moves. `ss` showed 961 KB as
unacknowledged that the client had never received, unchanged from move to move.

The export selected the send queue, and only then asked how much of it was unsent. But while that queue is selected, any timer that
sends (BBR paces with one) marks the whole queue as sent, without a transmission. The destination then waited for its retransmission
timeout, and each move restarted that. A single move cost up to 4 s. The export now closes the send window first, and reads the unsent
size before it selects the queue (`TcpRepairTest`). The same load then ran 460 moves without a stall.

A segment that the network really loses just before the export still waits for those timers: 1.0 s if further output follows, and
otherwise 4.1 s, on a host that has no cached metrics of the client. No option was built:

| Option | Why not |
|---|---|
| Restore the unacknowledged bytes as unsent | The kernel discards an acknowledgement beyond what it has sent, so a client that has them stalls for ever |
| Send the last segment as new, so that its selective acknowledgement reveals the loss | The restored bytes exceed the initial congestion window |
| Repeat the first segment through a raw socket | It gives a round-trip sample only with timestamps, which Windows does not use by default |
| Wait for the acknowledgements before the export | One slow client would extend the pause of all |

## Failures in a move

`test_connection_move_faults.py` kills a node at each of nine steps. The client continues only if the destination
dies before the yield. At first, the other seven kills lost even a durable handle, because the source withdrew its
backup before the copy and the destination stored one only after its start.

| Option | Result |
|---|---|
| Just keep the source's backup | The master takes the survivor's entries of the same handle for a conflict. Without write caching it sees none, and both nodes restore the handle |
| The master ignores the survivor's entries | It needs both nodes' entry IDs in each backup, a round trip for them, and a way to cancel a restoration when the client continues |
| The survivor restores its own copy | Chosen. Its caching entry has covered the lease since before the death |

The source therefore keeps its sessions until the destination has stored backups. The model found what the tests and
400 seeds did not: a writer that asked only the source proceeds at its death, so the destination must not restore a
contended lease. The tests found that the discard of a handle with locks broke its own placeholder's lease.

## Measurement

The first move of 1,250 connections paused them for 1.44 s. `rolling-restart` and a log line with each step's duration
then showed, on a busy host, with 5,000 handles:

| Step, in ms | Quiesce | Copy | Commit | Adopt | Export | Restore | Longest wait |
|---|--:|--:|--:|--:|--:|--:|--:|
| Sockets on the record thread | 9-66 | 70-192 | 86-154 | 106-186 | 79-137 | 106-136 | 2,192 |
| On eight threads | 2-30 | 38-72 | 60-101 | 72-129 | 35-64 | 35-45 | 977 |

Those are single runs, and the host's load differed, as the unchanged steps show. A third of a socket's cost is its filter,
which the kernel compiles each time. TCP is frozen from the export to the announcement. A segment that is dropped at the start is
repeated after 200 and 600 ms, so that time matters three times over. A dropped SYN is repeated after 1 s, which is the
longest logon.

On a quiet host with 32 cores, in network namespaces, on tmpfs. No run with 6 nodes had an error or lost anything:

| Nodes, requests/s | Addresses per node | Longest wait, ms | Open p99, ms | Longest logon, ms |
|---|--:|--:|--:|--:|
| 6, 37,500 | 4 | 985, 957 | 150, 189 | 1,040, 1,083 |
| 6, 37,500 | 1 | 2,806, 6,657 | 2,815, 1,213 | 1,415, 1,421 |
| 24, 150,000 | 1 | No result: the restarts took 167 s, and the load ended after 110 | | |
| 24, 150,000 | 4 | No result: `node restart` timed out at the first node | | |

That load alone saturates the host; with 4,800 clients and 1,500 requests/s, 24 nodes with four addresses restart in about 2 s each.

## Failback from an overloaded node

With one address per node, a survivor has twice its load. On a busy host its record thread was then 70-80% busy, with a flat profile, and
the requests that it had started took over 400 ms to end. A failback gave up at that time, and tried again after 0.5 s. Three restarts had
12 failed attempts. Each paused 1,250 clients and prolonged the overload.

Doubling that timeout, as a drain does, would pause everybody for up to 3.2 s beside one blocked request, for a move that is optional.
The freeze now continues while the number of busy connections falls every 200 ms, for at most 5 s. By itself, that left 1 failed attempt, and
shortened the three restarts from 30 to 16 s (single runs). On a quiet host with 32 cores:

| Nodes, requests/s | Addresses per node | Failed attempts | Longest wait, ms | Open p99, ms | Restarts, s |
|---|--:|--:|--:|--:|--:|
| 6, 37,500 | 4 | 0 | 1,096 | 144 | 15 |
| 6, 37,500 | 1 | 0, 0 | 6,851, 1,708 | 1,932, 1,503 | 20, 19 |
| 24, 150,000 | 4 | 5 | No result: the load ended after 150 s | | 202, all complete |

The goal of 1 s is still missed. A move of 1,250 connections takes 0.35-1.0 s, and the survivor then has its double load and that backlog
for about 2 s, until the failback. The wait of 6.9 s was not traced. In a run on the busy host, the one such outlier was a listing.
With 24 nodes on the saturated host, each move takes about 2 s, half of it in the adoption.

## Real clients

The kernel's client saves, reads, lists and holds a lock through 20 consecutive moves with either backend, without a
reconnection. All eleven suites of smbtorture keep their results while their address moves continuously.

## Rolling restarts of 0.5.0

On a quiet host with 32 cores, with four addresses per node; [performance](../docs/performance.md#rolling-restarts) has the waits. The
steps are each move's mean and maximum in ms. The first and third row are of 2ce7bc4c, and the others of 2c216266.

| Nodes, storage, requests/s | `--duration` | Restarts, s | Quiesce | Copy | Commit | Adopt | Export | Restore | Result |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 24, tmpfs, 150,000 | 180 | 229 | 179/846 | 44/253 | 132/597 | 320/1,481 | 30/147 | 50/224 | None |
| 24, tmpfs, 150,000 | 290 | 322 | 258/1,019 | 55/200 | 173/530 | 458/1,408 | 40/120 | 74/321 | None |
| 6, 20 ms, 1,500 | 160 | 150 | 103/384 | 121/398 | 76/128 | 6/14 | 6/14 | 5/10 | Passed |
| 6, 5 ms, 5,000 | 65 | 49 | 41/303 | 37/104 | 47/288 | 17/142 | 8/41 | 5/9 | Passed |
| 24, tmpfs, 75,000 | 200 | 183 | 142/404 | 39/113 | 98/179 | 210/405 | 28/74 | 34/88 | Passed |
| 24, tmpfs, 37,500 | 130 | 103 | 21/104 | 28/102 | 49/113 | 79/140 | 17/32 | 15/31 | Passed |
| 6, tmpfs, 37,500 | 30 | 14 | 20/110 | 9/16 | 27/51 | 36/58 | 9/13 | 8/13 | Passed twice |

```sh
sudo python3 scripts/benchmark.py --namespaces 4 "rolling-restart --warmup 5 --duration 200 --rate 75000"
sudo python3 scripts/benchmark.py --namespaces 4 --storage slow --storage-delay-ms 5 "rolling-restart --warmup 10 \
  --duration 65 --clients 3000 --handles 12000 --files 50000 --hot-clients 80 --rate 5000"
```

At the full rate, the run uses 24 to 28 cores. A restart takes 2.4 s once the load has ended, so only about half of the 24 fell within the 290 s. All
of them completed, and no log had a lost connection, but the history of such a run is not checked. A result needs about 700 s, or separate hosts.

On slow storage a failback first waits for the restarted node's probe of the share, about 350 calls in a row: 7 s at 20 ms. Clients are served meanwhile.

Single requests wait 5 to 9 s, although no step of a move takes 0.5 s in those runs, and p999 is below 1 s at 5 ms and on tmpfs. That is still not traced. A
guess was a lost segment at a restored socket, but the wait at 5 ms was 7.0 s before [its repetition](bugs/move-pauses-sessions.md) and 7.2 s
with it. Three nodes with 1,200 clients did not show it.
