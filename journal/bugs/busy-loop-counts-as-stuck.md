# Requests that got their node evicted

**Found by** a review of every request type, and a benchmark of each at ten times its usual size
(`scripts/measure-stalls`). An earlier measurement had sent each from one connection only.

**How it showed.** Queries of 4,000 extended attributes by name made the record loop count as stuck, again and again.
Setting delete-pending on 10,000 links of one file had not ended after five minutes, nor 100,000 opens under one lease after one.
256 directory renames beside 300,000 handles of a renamed file stalled another client for 4.4 s. A drain with 3 million locks of
one file, and 100 connections that locked 2 million ranges, each got nodes evicted.

**Cause.** The first four had quadratic or cubic algorithms. Besides, the loop counted as stuck when it had not reached the
monitor's probe for 2 s, however many requests it completed meanwhile. So enough requests of any kind could evict a node.

**Fix.**

- A loop that completes callbacks, or steps of a move, a takeover or a batch, is overloaded, not stuck.
  A backlog of callbacks, or of one peer's messages, yields to timers
  and sockets after 20 ms, so acknowledgements still leave.
- A record with 64 opens indexes them by link, state and share mode, and an origin counts its handles per link.
- A file is open through at most 1,024 links, and a lease has at most 1,024 handles.
- A query of attributes by name uses a map. A directory's rename visits only the handles of links below it.

**Cost.** A clock read per callback, 8 bytes per record and 16 per open file. A node that a backlog makes slow for minutes stays a member.

**Bounds.** The stalls are the longest echo of another client, from one run on a host with a load average above 100, so
they show orders of magnitude only. "x100" is from 100 connections at once.

| Native; SMB | Work without a yield is bounded by | Measured with | Stall, ms |
|---|---|---|--:|
| `negotiate`, `session_setup`, `session_resume`, `echo`, `cancel`; the same in SMB | The frame, 4 to 68 KiB before a logon. One handshake step per iteration; hashes run in the pool | 6,000 reconnections to two nodes on one core | No eviction |
| `tree_connect`; `TREE_CONNECT` | Constant; 1,024 trees | 1,000, x100 | 33 |
| `logoff`, `tree_disconnect`; the same in SMB | 512 closes, 4,096 removals, 256 cancellations | 500,000 handles; 2 million locks | 197; 336 |
| `open`; `CREATE` | The path, 4 KiB; 1,024 links; 1,024 handles per lease; the file's leases and handles on this node, once | 300,000 of one file; 500,000 files; 50,000 leases; 100 streams x100 | 45; 330; 156; 32 |
| `close`; `CLOSE` | Portions of about 1 ms | 983,040 locks | 29 |
| `read`, `write`, `flush`, `query_info`, `set_info`; the same in SMB | 1 MiB; a break visits the file's leases | 300,000 handles; 50,000 leases | 13; 616 |
| `lock`; `LOCK` | 16,384 ranges; at a remote master, a batch of 1,024 requests | 983,040 ranges; 16,384 x100; 21,600 x100 | 72; 1,883; 6,813 |
| `unlock` | 256 ranges | 16,384 | 16 |
| `stat` | The path | 1,900 names x100 | 105 |
| `list`; `QUERY_DIRECTORY` | 2,048 entries, fewer for a long pattern | 32 pages x100; a pattern of 255 characters x100 | 456; 266 |
| `make_directory`, `remove`, `hard_link`, `rename`; `SET_INFO` | The path; 1,024 links. For a directory, the node's open files that were renamed | 128 x100; 10,000 links; 256 directories | 32; 80; 29 |
| `get_acl`, `set_acl`; security information | A descriptor of 64 KiB, linear | 2,500 entries x100 | 242 |
| Extended attributes | A list of 64 KiB | 4,000 by name x100 | 336 |
| `IOCTL` | The output buffer; 256 chunks, each a read and a write; an RPC has 64 KiB and 1,000 names | 10,000 ranges x100; 256 chunks x100 | 16; 29 |
| `CHANGE_NOTIFY` | One channel per distinct filter; 128 responses | 20,000 watches, 2,000 changes | 81 |
| `OPLOCK_BREAK` | The file's leases | Not measured | |
| `admin` | Pages, and a limit on the entries that are listed. Only administrators | `who`, `session list`, `top`, `doctor` beside 500,000 handles | 53 |
| A takeover; a move | Nothing: the node's claims; 240 MiB | 500,000 handles; 3 million locks | 1,048; 574 |

The last row costs time in proportion to its size, but no longer a node. A batch now ends at 4,096 ranges, which took the stall of
6,813 ms to 163; see `LargeLockRequestsReachTheirMasterInPortions`. One request of 16,384 ranges from each of 100 connections still
precedes another client's turn, for 2 to 3 s. Charging a batch to
the throttle of [passing locks](passing-locks-evict-node.md) was rejected: each resumption visits all suspended requests.

**Tests.** `tests/integration/test_large_requests.py`; `KeepsNodeWhoseRecordLoopWorksThroughABacklog`,
`ABacklogOfCallbacksYieldsToTimersAndKeepsItsOrder`, `ABacklogOfMessagesYieldsToTimers` and `OpenTableTest` in the unit tests.
