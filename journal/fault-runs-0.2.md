# Fault runs of releases 0.1.0 and 0.2.0

These results precede the fixes of 0.3.0, which the files in `bugs/` describe.

## One host

`scripts/fault-test` has 111 scenarios, of which 109 passed in one run on a busy host with 32 cores.
In `replacing-drain`, the forced close of a handle whose session was moving took effect, but answered
`OBJECT_NAME_NOT_FOUND`. `thousand-processes`, with 24 nodes and 36,000 sessions, needs the whole host. On the
busy one it had late answers and lost sessions; on an idle one it passed, and its longest request took 7.2 s.

[A second checker](independent-check-0.2.md), which shares no code with the first, found no wrong
grant, lost data or stale name. It saw commits and opens of hard-linked files wait
up to 17.5 s while six of seven nodes paused in turn, and new files wait in 15 of 23 single pauses.

The deadlines assume enough processor time. On 4 cores, in an earlier version, that scenario evicted no
node and gave no wrong answer, but requests took up to 41 s and 3,380 logons timed out.

## Separate hosts

On [CephFS](#failover-times-on-cephfs), two runs of 852,427 operations had no conflicting grant and no
lost lock or saved data. **Neither passed every rule.** Three names were stale, with hard links in use.
CephFS reverted nine last-write times during a fault. Requests waited over 15 s while the storage's
clients reconnected or a node lost packets.

Five virtual machines ran on [MooseFS](../docs/internals/storage.md#glusterfs-and-moosefs) with `command` fencing and no public
addresses. The agent blocked the target at the storage host's firewall until it had restarted with a new
mount and boot ID. That host also [recorded](../docs/fault-tests.md#checking-an-existing-cluster) 100 sessions, 25
of them SMB. Three runs of release 0.1.0 had the same faults, under the default, the repetitive and the
replacing [load](../docs/fault-tests.md#the-load).

| Fault | Count | Longest wait for a lock, on files that the storage did not block |
|---|---|---|
| A host goes silent and loses power | 6 | 7.0 s once; otherwise 4.2 s |
| A host pauses for 7 s | 3 | 7.3 s once; otherwise 4.3 s |
| A host pauses for 2 s | 3 | No eviction |
| A partition of two hosts from three, or a one-way partition | 6 | 5.6 s |
| A host loses the storage and its clients, but not its peers | 3 | 7.0 s |
| A host pauses; the agent fails for 15 s, then hangs for 15 s | 3 | 30.7 s. The locks remained until `confirm-dead`, and `status` named the node and the error |

No answer was wrong in 1,065,966 operations. Four times MooseFS blocked a file for about 2 minutes after a
host had failed, and requests for such a file took up to 125 s. A program that wrote the files without
Godwit measured those periods. With them as `blocked_files`, the checker finds no violation. **Without
that allowance two of the three runs fail**, with 72 `late_answer`s in total, all on those files.
[The journal](blocked-storage-calls.md) explains the blocking.

## Failover times on CephFS

Four virtual machines of three cores ran one node each on `ceph-fuse`, and a fifth ran Ceph with its
default timeouts. A sixth [recorded](../docs/fault-tests.md#checking-an-existing-cluster) 60 sessions, 15 of them SMB.
Round trips took 2 ms or more.

| Fault | Count | From the fault to a waiter's grant |
|---|---|---|
| A host goes silent, twice the master | 4 | 4.0 to 4.5 s |
| A host loses power | 2 | 3.9 and 4.0 s |
| A host loses only the storage | 2 | 6.6 and 7.2 s |
| A host loses 45% of the packets that it sends | 2 | 10 and 22 s. It stays a member until a link is silent for 3 s, and no other node was evicted |
| The metadata server is down for 5 s | 2 | No lock was lost |
| The storage is unreachable for 20 or 35 s | 2 | No lock was lost. After the longer outage, requests waited for up to 24 s more, while the clients reconnected |

A fenced node was a member again 2 to 4 s after its network returned. After all hosts' processes were
killed at once, the cluster served again after 72 s. `tests/kernel/test_cephfs_kernel_fencing.py` repeats a
late write, a power loss and the restart of the metadata server on the kernel's client.
