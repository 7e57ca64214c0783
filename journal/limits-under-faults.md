# Faults and commands at a node's limits

No load, size or storage outage may cost a healthy node or a lock. `tests/limits/sweep_limits.py` checks that with real processes. Each of three nodes is a host with its own network namespace and
its own mount, of FUSE with a delay per call or of `ceph-fuse`.

One node has 1,250 SMB desktops with 5,000 written handles, its share of the firm, or ten times as many handles. Half or more of the handles are durable, and three in four or half have a lock. Each desktop
edits a file every 10 s, and reconnects after a loss. 20 clients of a third node wait for desktops' locks. After each event, every handle's value and lock is checked, and another client tries every database record and
some documents. An event fails if a desktop loses what the manual does not allow, a dead node's locks stay for 15 s, a request takes 60 s beside any outage, or a healthy node is evicted or fenced.

```sh
sudo /usr/bin/python3 tests/limits/sweep_limits.py --storage 20 --handles 50000 kill drain
```

## Results

Each cell is one run on a shared host with 32 cores and a load average of 80 to 290, so the times are upper bounds. After a node's failure, a cell has the seconds until its locks were released, and until its last desktop
had all handles again. Any other has the longest request. The desktops belong to 12 or 48 users. The uploads, 8 MiB from each of 600 desktops, ran after [their fix](bugs/uploads-reset-connections.md).

| Event | 0.5 ms | 5 ms | 20 ms | CephFS | 10×, 0.5 ms | 10×, 5 ms | 10×, 20 ms | 10×, CephFS |
|---|---|---|---|---|---|---|---|---|
| `kill` | 4, 4 | 4, 4 | 6, 7 | 4, 20 | 4, 39 | 5, 53 | **6, 79, failed** | **4, 111, failed** |
| `kill_peer` | 4, 4 | 4, 5 | 6, 1 | 5, 6 | 4, 4 | 4, 2 | 6, 6 | 4, 10 |
| `interrupt` | 0, 4 | 1, 6 | 7, 16 | 1, 26 | 2, 51 | 2, 47 | **3, 74, failed** | not run |
| `pause` | 4, 4 | 4, 8 | 6, 6 | 5, 16 | 4, 35 | 5, 53 | 6, 62 | not run |
| `short_pause` | 1.1 | 1.1 | 1.3 | 1.3 | 1.3 | 1.4 | 1.4 | not run |
| `partition` | 7, 8 | 8, 17 | 9, 13 | 4, 16 | 4, 53 | 5, 55 | 7, 65 | not run |
| `stall` | 60 | 61 | 61 | 62 | 61 | 62 | 62 | not run |
| `stall_in_requests` | 60 | 60 | 61 | 62 | 61 | 62 | 62 | not run |
| `upload` | 25 | 5.9 | 14 | 28 | 26 | 16 | 13 | not run |
| `upload_in_stall` | 64 | 64 | 65 | 78 | 62 | 62 | 65 | not run |
| `upload_in_drain` | 8.0 | 13 | 5.8 | 25 | 31 | 30 | 20 | not run |
| `drain` | 0.6 | 1.2 | 2.4 | 4.7 | 3.9 | 3.7 | 5.2 | 6.4 |
| `restart` | 1.1 | 1.3 | 4.9 | 5.0 | 3.5 | 4.6 | 6.9 | 6.7 |
| `stop` | 1.2 | 2.0 | 5.5 | 3.4 | 4.1 | 5.0 | 5.8 | 4.6 |
| `ban` | 0.8 | 1.2 | 2.8 | 2.6 | 5.3 | 4.5 | 5.1 | not run |
| `remove_node` | 0.8 | 1.2 | 2.6 | 3.4 | 5.6 | 4.5 | 5.5 | not run |
| `add_node` | 0.1 | 0.2 | 0.5 | 0.1 | 0.4 | 0.5 | 0.6 | not run |
| `add_share` | 0.0 | 0.3 | 1.1 | 0.1 | 0.2 | 0.4 | 1.1 | 0.3 |
| `set_share` | 0.1 | 0.3 | 1.3 | 0.2 | 0.1 | 0.4 | 1.1 | 0.4 |
| `remove_share` | 0.1 | 0.3 | 1.2 | 0.1 | 0.1 | 0.3 | 2.0 | 1.4 |
| `disable_user` | 4.3 | 4.3 | 4.3 | 4.3 | 4.4 | 4.3 | 4.3 | 7.6 |
| `who` | 0.1 | 0.1 | 0.3 | 0.0 | 0.2 | 0.3 | 0.4 | 0.7 |
| `list_sessions` | 0.1 | 0.1 | 0.9 | 0.3 | 0.0 | 0.1 | 0.3 | 0.1 |
| `list_files` | 0.0 | 0.1 | 0.3 | 0.0 | 0.1 | 0.2 | 0.4 | 0.2 |
| `close_handle` | 0.0 | 0.1 | 0.3 | 0.0 | 0.0 | 0.1 | 0.3 | 0.3 |
| `close_session` | 0.0 | 0.1 | 0.2 | 0.0 | 0.1 | 0.1 | 0.3 | 0.2 |
| `restore` | 0.1 | 0.4 | 1.4 | 0.1 | 0.1 | 0.4 | 1.8 | 0.2 |
| `doctor` | 0.0 | 0.1 | 0.3 | 0.1 | 0.0 | 0.1 | 0.3 | 0.1 |

The failures at 20 ms were durable handles that [expired before their reconnection](bugs/orphan-expires-before-reconnection.md): 6,786 and 2,714 of 37,500. After that fix both cells passed, with reconnections of 71 and 69 s.
On CephFS, `kill` lost 2,557 before that fix. **It still lost 654 after it**, and one request took 90 s. That was one run, and its cause was not traced.

Before the uploads' fix, `upload_in_stall` at 5 ms reset 454 connections. Afterwards one run of `upload_in_drain` had 814 refusals, and no other had any. With `--single-host`, one of three kills
[kept its locks for 28 s](bugs/node-killed-in-write-keeps-locks.md), and none of six after that fix.

## An outage at each step

`stall_in_requests` starts one outage of 60 s in 182 exchanges: each step of a lease break, a reconnection at the same and at another node, and a second logon, at seven offsets from 0.15 s before the
outage to 5 s after its start. `EVENT@N` starts it at the event's call number N on the cluster log, which has three calls per entry. These ran with 20 desktops at 20 ms.

| Event | Passed at | Failed at |
|---|---|---|
| `drain` | 0 to 14 | |
| `stop` | 0 to 10 | 11 and 12, after the handover: the node gave up after 30 s, its exit blocked, and its host [was fenced](bugs/outage-in-stop-fences-host.md). 13 and 14 did not run, and no step ran after that fix |
| `restart` | 0 to 9 | 10 and 11, likewise. 12 to 14 did not run |
| `kill`, with an outage of 75 s | 3 and 6 | 8, 10, 12 and 14, once the death was stored: durable handles [expired](bugs/orphan-expires-before-reconnection.md) during the outage. After that fix, 8, 10 and 14 passed |

From `drain@8` on, the moved sockets [dropped every segment](bugs/outage-in-move-silences-address.md) during the outage. Their clients' retransmissions backed off, so some waited up to 50 s beyond its end.

## Earlier suspicions

| Suspicion | Result |
|---|---|
| A change of users or shares visits every session and backup | It still does. With 50,000 handles no request waited over 0.4 s beside `add_share` or `restore` at 5 ms. `disable_user`'s 4.3 s are the delay of the refused logons |
| Computer Management's list fetches every handle | It still does: 52,000 took 0.7 to 1.4 s, and other requests at most 0.4 s. A list during a drain did not run |
| A move aborts at the thread limit | By the code, as a logon did; [fixed](bugs/thread-limit-aborts-node.md) |
| Releases are quadratic in waiters | No longer, by the code: `WaiterQueue` gives each waiter a pseudo-random cause, and wakes it in bounded steps |
| One desktop in 10,000 waits 30 s after a failover | Not seen in the 16 failovers of 1,250 desktops with 5,000 handles above, whose last desktop needed 4 to 26 s. The slowest were on CephFS, at a load average above 200 |
| 20 million records, 128 nodes, 1,000 processes, and 30,000 entries on `ceph-fuse` | Not run |
