# What grows faster than the work

[The current figures](../docs/performance-at-scale.md) have the commands. "Busy" below means a host with a load average of 45 to 70, and one run.

## Shares

100,000 users and 20,000 groups cost nothing beyond their size. The 5,000 shares did, in five places:

| Cause | Fix |
|---|---|
| The ID allocator's record has a binding for each share's volume. Each new user decoded it three times, and each domain logon once | Those decode only the fields before the bindings. Records of their own would be cleaner, but a restore supplies absent retained keys, and would bring a removed binding back |
| Every change of a user made each node decode all shares, at the prepare and again at the apply | A hash of the stored records decides |
| A connect to a home directory, and every srvsvc call, decoded all shares | The authorizer keeps the decoded list. Not timed |
| `share add` opened the directory of every share on its volume | It opens one for each kind of evidence. The verification before a connect already skipped the others |
| `doctor` compares each share with the mount of every other | Not fixed |

| With 5,000 shares, busy | Before | After | From |
|---|--:|--:|---|
| Import of 1,000 users; the longest echo meanwhile | 2.0 s; 324 ms | 0.2 s; 15 ms | The first two rows |
| A change of a group's members | 18 ms | 3 ms | The second |
| `share add` of the last shares | 104 ms | 37 ms | Mostly the fourth |
| `doctor` | 9.9 s | 8.8 s | |

`share add` is still linear in processor time, because each node decodes all shares once. On a btrfs subvolume it also still opens them all.

## Records

A profile of a crash with 4 million records on 12 nodes showed about eight scans of all of a node's records, although a twelfth of the buckets move.
The search for pending deletions followed a pointer for each file.

| Option | Verdict |
|---|---|
| A list of claims per bucket | Each open and close would touch two neighbors, and the table would still be rehashed at once |
| Always 8,192 tables | By arithmetic, 6 MB for each table of a node with a few thousand records |
| **One table, which splits by bucket at 32,768 entries** | Chosen, for the claims, the implied records and the migrations. Pending deletions have their own set |

With 4 million records on 12 nodes, busy, a crash and the rejoin took a record thread 450 ms of processor time before and 280 ms afterwards. One node's recoveries took 223 and 174 ms
before, and 98 and 86 ms afterwards. The table and the set were added together. The largest remaining cost is the cache misses on the claims that do move.

The longest echo while 833,000 files per node are opened fell from 149 ms to 86 and 67 ms, busy. What causes the rest was not examined.
Memory per record rose from 826 B to 899 and 933 B. That size had just fitted the single tables, whereas the partitions' loads vary; the average over all sizes was not measured.

**Wrong guess:** that cached names explain the miss of 768 B. After they had expired, a record took 893 B. By the structures' sizes, the handle and its claims take 340 B, and
hash tables that are just over half full 430 B, of which 240 B are entries with one or two `Scope`s of 56 B. A smaller `Scope` is the next step.

`recovery --records 20000000` on 24 nodes was stopped after 330 s, in an unknown phase, with 29 cores busy on average.

## 128 nodes

An idle node sends and receives 254 heartbeats per second, against 92 with 24 nodes. Its control thread takes four fifths of its time, three fifths of that in the kernel,
and no function of ours takes over 1.5%. So only fewer messages can reach 1.5 times the cost of 24 nodes. A longer interval would not fit the silence timeout, and
heartbeats to a subset would change how partitions are resolved. Neither is worth 1% of a core.

## 10,000 desktops on one node

At 10,000 requests/s a node serves 1,250 desktops, and falls behind with 10,000, which hold eight times as many handles. Its record thread is then saturated, at about 100 us per request.
A tenth of that is `GetAllowedCaching`, which visits every handle of a file on which the node has a lock. The rest of the profile is flat.

## A flood

`noisy-neighbor` on a quiet host, two runs each, with commit 2589da42. The defaults meet the target and remain:
fewer requests in progress would cost every busy user as much of a slow storage's throughput.

| A user's cost per turn; urgent; requests in progress | The others' p99 before, ms | During | The neighbor's requests/s |
|---|--:|--:|--:|
| **4; 16; 8** | 2.4, 2.4 | 3.8, 4.0 | 21,400, 23,300 |
| 1; 16; 8 | 2.3, 2.3 | 3.3, 3.8 | 23,900, 21,900 |
| 1; 2; 8 | 2.4, 2.5 | 3.6, 3.9 | 23,100, 22,100 |
| 2; 2; 4 | 2.7, 2.1 | 2.6, 2.5 | 18,400, 19,200 |
| 1; 2; 2 | 2.5, 2.6 | 2.6, 3.0 | 11,900, 12,200 |

We had expected the cost per turn to matter. Only the requests in progress do. The ratio is lower than [earlier](request-scheduling.md#results) partly because the p99 without a neighbor is higher.
The scheduler has not changed, so the 96% at overload, against 85 to 88%, probably come from the quiet host.

The first run of the scan seemed to evict all 200 directories. They had only exceeded `--max-cache-age`.

## A failure over SMB

At half the rate, the failed node's desktops needed 3.8 s after a crash and 7.2 s after a pause, and the survivors' p99 was 2.4 to 2.7 s. We suspected the broadcasts with which each
reconnection finds its session and handles. A profile per node showed one saturated node instead: `failover` gave all clients of a node one ID, which also selects the user and
the next server. With distinct IDs, 12 nodes under a light load needed 0.35 s instead of 1.3 to 1.7 s. A node with one public address has the same effect, and its successor's profile is flat: it
restores 3,900 handles with cold paths.

With 24 nodes, the host is the limit. At the full rate it is saturated before the fault. At half the rate the hypervisor took 4 to 7% of the time, the p99 before the fault was
210 to 240 ms, and the desktops needed 4.3 s after a crash and 6.6 s after a pause. So that run shows no gain, and the targets need separate hosts or cheaper requests.
The kill timer ends a paused node's connections after 3.25 s, which leaves 1.25 s of the target.

**One desktop in 10,000 waited for 30 s**, in four of about twenty runs, among them the published one with 8 crashes. A log of one showed a node that kept offering an orphan. In that version a node whose bucket had moved
could not know that the guard had ended, and the reconnecting node, which had a conflicting open, waited instead of asking the master. The
[copies of guards](durable-handles.md) have since removed that case, and twelve further runs had no such wait. `ReconnectionBesideAConflictingOpenFailsAtOnce` fails with the earlier rule.

Desktops whose next server has crashed too, and has restarted, wait for its admission: up to 8 s after repeated crashes.
