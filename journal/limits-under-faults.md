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
had all handles again. Any other has the longest request. The uploads have 48 users, and ran after [their fix](bugs/uploads-reset-connections.md); the other events have 12.

| Event | 0.5 ms | 5 ms | 20 ms | CephFS | 10×, 0.5 ms | 10×, 5 ms | 10×, 20 ms | 10×, CephFS |
|---|---|---|---|---|---|---|---|---|
| `kill` | 4, 4 | 4, 4 | 6, 7 | 4, 20 | 4, 39 | 5, 53 | **6, 79, failed** | not run |
| `kill_peer` | 4, 4 | 4, 5 | 6, 1 | 5, 6 | 4, 4 | 4, 2 | 6, 6 | not run |
| `interrupt` | 0, 4 | 1, 6 | 7, 16 | 1, 26 | 2, 51 | 2, 47 | **3, 74, failed** | not run |
| `pause` | 4, 4 | 4, 8 | 6, 6 | 5, 16 | 4, 35 | 5, 53 | 6, 62 | not run |
| `short_pause` | 1.1 | 1.1 | 1.3 | 1.3 | 1.3 | 1.4 | 1.4 | not run |
| `partition` | 7, 8 | 8, 17 | 9, 13 | 4, 16 | 4, 53 | 5, 55 | 7, 65 | not run |
| `stall` | 60 | 61 | 61 | 62 | 61 | 62 | not run | not run |
| `stall_in_requests` | 60 | 60 | 61 | 62 | not run | not run | not run | not run |
| `upload` | not run | 5.9 | not run | not run | not run | not run | not run | not run |
| `upload_in_stall` | not run | 64 | not run | not run | not run | not run | not run | not run |
| `upload_in_drain` | not run | 13 | not run | not run | not run | not run | not run | not run |
| `drain` | 0.6 | 1.2 | 2.4 | 4.7 | 3.9 | 3.7 | 5.2 | not run |
| `restart` | 1.1 | 1.3 | 4.9 | 5.0 | 3.5 | 4.6 | 6.9 | not run |
| `stop` | 1.2 | 2.0 | 5.5 | 3.4 | 4.1 | 5.0 | 5.8 | not run |
| `ban` | 0.8 | 1.2 | 2.8 | 2.6 | 5.3 | 4.5 | not run | not run |
| `remove_node` | 0.8 | 1.2 | 2.6 | 3.4 | 5.6 | 4.5 | not run | not run |
| `add_node` | 0.1 | 0.2 | 0.5 | 0.1 | 0.4 | 0.5 | not run | not run |
| `add_share` | 0.0 | 0.3 | 1.1 | 0.1 | 0.2 | 0.4 | 1.1 | not run |
| `set_share` | 0.1 | 0.3 | 1.3 | 0.2 | 0.1 | 0.4 | 1.1 | not run |
| `remove_share` | 0.1 | 0.3 | 1.2 | 0.1 | 0.1 | 0.3 | 2.0 | not run |
| `disable_user` | 4.3 | 4.3 | 4.3 | 4.3 | 4.4 | 4.3 | 4.3 | not run |
| `who` | 0.1 | 0.1 | 0.3 | 0.0 | 0.2 | 0.3 | 0.4 | not run |
| `list_sessions` | not run | not run | not run | not run | 0.0 | 0.1 | 0.3 | not run |
| `list_files` | 0.0 | 0.1 | 0.3 | 0.0 | 0.1 | 0.2 | 0.4 | not run |
| `close_handle` | 0.0 | 0.1 | 0.3 | 0.0 | 0.0 | 0.1 | 0.3 | not run |
| `close_session` | 0.0 | 0.1 | 0.2 | 0.0 | 0.1 | 0.1 | 0.3 | not run |
| `restore` | 0.1 | 0.4 | 1.4 | 0.1 | 0.1 | 0.4 | 1.8 | not run |
| `doctor` | 0.0 | 0.1 | 0.3 | 0.1 | 0.0 | 0.1 | 0.3 | not run |

## An outage at each step

`stall_in_requests` starts one outage of 60 s in 182 exchanges: each step of a lease break, a reconnection at the same and at another node, and a second logon, at seven offsets from 0.15 s before the
outage to 5 s after its start. `EVENT@N` starts it at the event's call number N on the cluster log, which has three calls per entry. These ran with 20 desktops at 20 ms.

| Event | Passed at | Failed at |
|---|---|---|
| `drain` | 0 to 14 | |
| `stop` | 0 to 10 | 11 and 12, after the handover: the node gave up after 30 s, its exit blocked, and its host was fenced. 13 and 14 did not run |
| `restart` | 0 to 9 | 10 and 11, likewise. 12 to 14 did not run |
| `kill`, with an outage of 75 s | 3 and 6 | 8, 10, 12 and 14, once the death was stored: durable handles expired during the outage |

From `drain@8` on, the moved sockets dropped every segment during the outage. Their clients' retransmissions backed off, so some waited up to 50 s beyond its end.
