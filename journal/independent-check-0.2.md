# An independent check of the promises, before release 0.2

## Problem

A checker that changes together with the server can share its mistakes. So a second recorder and checker were written from
the manual, by a model that had not written the server. They share no code with `tests/fault`, and are not in the repository.
They first ran on `658f644`. Cached names, the takeover at a suspicion, leases, durable handles, watches, streams and the audit
log came later, so another such model extended and repeated the check. The results are for commit `f2afcf9`, unless another is named.

## Method

Native and SMB 2.1 clients recorded the transmission time, answer time and answer of each request, under two loads.

- **Locking**, about 180 clients. They incremented counters under locks and share modes, also through hard links and in
  streams, saved by rename, deleted open files, appended, raced to create one name, and committed transactions. An administrator
  kept changing an ACL, a group and a user's disabled flag.
- **Caching**, about 140 clients. Each of ten trees had one writer, which created, wrote, truncated, renamed and deleted files,
  changed their case, times, attributes and ACLs, and renamed or denied a directory on their path. Sixty clients on all nodes
  used stats, listings and opens in random letter case; most were slow, so that they also sent requests to a node that was already
  paused. An answer must match a state from the last acknowledged change on. Others cached under leases, reconnected durable handles
  with locks through a random node, competed for those files, and watched a directory.

| Load | Storage | Nodes | Faults | Operations |
|---|---|--:|--:|--:|
| Caching | FUSE, one mount | 5 | 29 | 173,540 |
| Caching | FUSE, one mount | 3 | 18 | 118,538 |
| Caching | CephFS, one ceph-fuse mount per node | 5 | 17 | 177,780 |
| Caching | Local | 5 | 28 | 227,114 |
| Locking | FUSE, one mount | 5 | 29 | 272,674 |
| Locking | CephFS | 5 | 9 | 284,721 |
| Locking | Local, with six nodes that pause 2.8 s apart | 7 | 18 | 242,325 |

The 148 faults were 72 pauses, many too short for an eviction, 38 SIGKILLs, 13 more with the loss of the local disk, 11 forced
drains, 9 SIGTERMs, 4 pauses of a daemon with its ceph-fuse, and 1 of ceph-fuse alone. Many overlapped, up to the death of all nodes.

To show that the rules can fail, answers in a recorded history were altered, once for each of the 29 new rules. Each then reported
new violations, as the 33 older ones had.

## Results

No daemon aborted, no conflicting request was granted, and no saved data was lost.

| Promise | Checks | Result |
|---|--:|---|
| P1, P2, P4: no conflicting share modes or locks | 253,606 grants | Held |
| A lock refuses other handles' reads | 601 | Held |
| A refusal has a possible holder | 41,618 | Held |
| No session ends without a fault of its node | 2,344 | Held |
| P3: a dead node's locks are released within 15 s | 213 | Held: within 6.2 s. Two more releases had no running waiter |
| P3: waiters are granted in order | 21,429 | Held |
| A request that waits for no holder is answered within 15 s | 1,399,187 | **Violated 10 times**, up to 17.5 s, all while six nodes paused in turn: five commits, and five opens of hard-linked files |
| Clients of files that the failed node never used wait under 0.5 s | 182,889 | **Violated 152 times**; see below |
| No update under a lock or share mode is lost, also in a stream | 54,104 | Held |
| A read returns at least the saved count, and no unwritten value | 93,234 | Held |
| Flushed appends and closed new files survive | 65,597 | Held |
| P5: transactions are atomic, unique and visible | 4,338 commits, 13,541 reads | Held |
| A save by rename leaves the name present, with a current version | 8,086 opens | Held |
| An acknowledged deletion stays | 8,769 | Held, except that **9 were undone when all five nodes were killed at once**, as documented |
| ACL denials and disabled users apply through every node | 73,823 | Held |
| A stat, listing or open shows the current names, case, sizes, times and attributes | 221,397, of which 142,403 had one possible answer | Held |
| A denial on a file, or on a directory of its path, applies at once | 66,270 | Held |
| No access is denied without a denial | 4,885 | Held, but for 4 cases; see below |
| A read lease's break arrives before a write is acknowledged | 6,212 leases | Held |
| No other open overlaps write caching | 1,419 leases | Held |
| A restored durable handle has exactly its locks and data, and nobody had a conflicting grant | 1,019 | Held |
| A durable handle with write caching that nobody else needs is restored | 880 | All 718 of healthy nodes, and 140 of 162 of failing nodes. The others match [documented exclusions](../docs/smb-caching.md#durable-handles): 16 shared nothing and had written on network storage, and 6 met several failures |
| A disconnected durable handle delays and refuses nobody | 182 | Held, except for one refusal while its killed node was not yet fenced |
| A watch gets each event or an overflow, and no invented event | 13,625 changes, 5 with an overflow | Held |
| An acknowledged deletion is in the audit log, unless its node failed and left a gap | 2,067 | Held |

Three of the four denials were for a file whose node died while creating it, which [stays private](../docs/permissions.md). The
fourth was for the source of a save in progress, which takes the replaced file's ACL.

The only opener of a file got no write caching in about one of seven opens, if the file had just been used through another node.
Such a handle is not restored while it has a lock. The manual states that exclusion, but not that a recent use can cause it.

Not checked: partitions, failing fence agents, power loss of the storage, storage errors, forced closes, oplocks, version 2 of leases
and durable handles, break timeouts, previous versions, SMB 3, domain logons, NFS and the kernel's CephFS client. Whether a node used its
I/O threads was not recorded. Native sessions were moved by drains and SIGTERMs, but public addresses were tested only as described below.

### Unrelated clients

These clients ran on nodes without a fault, and used only their own directories. The host had 32 cores and a load average of about
100. The table has the worst latencies in seconds, on FUSE and the local file system / on CephFS.

| Period | Echo | A file that stays open | Creating, locking, renaming and deleting new files |
|---|--:|--:|--:|
| No fault | 0.04 / 0.04 | 0.33 / 1.6 | 0.27 / 0.56 |
| Kills, drains and SIGTERMs | 0.04 / 0.04 | 0.07 / 0.11 | 0.48 / 1.0 |
| One node is paused | 0.03 / 0.03 | 0.06 / 0.05 | 2.4 / 0.79 |
| A pause and other faults | 0.08 / 0.03 | 1.4 / 0.39 | 5.9 / 4.3 |

On FUSE and the local file system, none of 93,513 requests without a fault took 0.5 s, and 120 did during pauses, in 15 of the 23 single
pauses. So the promise does not hold there for new files. Both keep their files on ext4, which reuses inode numbers; that is the likely
cause, but it was not shown. On CephFS the baseline itself exceeded 0.5 s in 13 of 14,814 requests, so only the 4.3 s of two overlapping
pauses is clearly due to a fault. At `658f644`, one paused node cost 3.3 s and six cost 17 s.

### The project's tests

The fault suite ran once on `f2afcf9`. Of its 111 scenarios, 109 passed, 14 of them by detecting an inserted defect, and none was skipped.
`isolation-staggered-failures` passed, with a longest wait of 18.9 s. **Two failed, and neither was repeated:**

| Scenario | Violation |
|---|---|
| `replacing-drain` | A forced close of a handle whose session was moving got `OBJECT_NAME_NOT_FOUND`, but closed the handle. The source and the destination both logged that close, 34 µs apart |
| `thousand-processes` | After a paused node's death, record loops stayed overloaded for 56 s. There were 17,315 late answers, of up to 66 s, 84 late grants, and 3,568 sessions that ended without a fault, but no conflicting grant or lost data. The scenario needs the whole host, which other tests shared at a load average of up to 390. So this run cannot distinguish a regression from load |

`85b2104` then changed how nodes announce moved sessions. One more run of the locking load on it, with 5 drains, 3 SIGTERMs, 2 SIGKILLs and a
pause in 350,279 operations on FUSE, violated no rule.

### Faults that the check found

Both came from one optimization: after a lookup on FUSE, the server used the attributes that the kernel had cached. Neither needed a fault.

| Commit | Stale answer | Without Godwit |
|---|---|---|
| `42f8bd1` | On CephFS, 36 sizes and 2 times of 53,919, around another node's truncation | On ceph-fuse, 732 of 15,681 such reads were stale, and none of 6,178 forced ones |
| `8336d22` | On one FUSE mount, 2 times from before an acknowledged write, during a truncation | 633 of 800, and none of 800 forced ones |

The first three attempts to reproduce this without Godwit found nothing, because they did not read the attributes as the server did.
Every stat is now forced.

The check of `658f644` had 1.8 million operations and 137 faults. It found one release after 17.3 s, 31 answers after over 15 s, 16 deletions
that two failures had undone, and the delays of unrelated clients. Two earlier commits had shown the same kinds.

### Mistakes of this check

- The model of the trees first ignored that a save takes the replaced file's ACL.
- Durable handles that the manual excludes were first reported as lost.
- The checker reported two releases after 17.3 s. Their waiters were on nodes that were paused too, and the holder was dead after about 6 s.
- It reported one refusal without a holder. An open had been in progress on a node that then went silent, and was recorded only with the
  answer of its repetition through another node.

## Changed tests

The changes of existing tests since `f516e68` were read; of the fuzzers and fixtures, only the removed lines. No fault scenario has a
longer deadline, a shorter fault or another seed. Two `isolation-*` scenarios lost their allowance, and the rules for storage errors and
undone deletions became stricter. These changes detect less than the new behavior justifies:

| Test | What it no longer detects |
|---|---|
| `cephfs-silent-host`, `cephfs-isolated-host` | Their fault now lasts until the host has returned, because SMB connections were lost when its address moved back. [The manual](../docs/public-addresses.md#when-an-address-moves) says that an address with an SMB session stays, so this can hide a real loss. In 12 failbacks on loopback addresses, none of 3,447 SMB sessions was lost; the cause on CephFS is unknown. Each host is also recorded twice, which counts as two failures in the rule for deletions |
| `tests/conftest.py` | Any failed CephFS test is skipped if the metadata server has deadlocked, also one that failed for a wrong answer |
| `SourceIsNotEvictedForAwaitingADestinationThatCannotReadTheView` | Deleted. No directed test stalls the destination's storage during a move |
| `ListsADirectoryBeyondItsMemoryLimitFromOneScan` | Deleted. Nothing bounds the scans of a listing that exceeds the cache |
| `ChangeOfCaseWaitsForALookupThatScansNetworkStorage` | Its replacement checks the answer under a worse race, but with a listing by pattern instead of a stat. The stat is covered only at the level of the cache |
| The simulator's administrator | It confirms a death in a cluster of one node after any clone has started, not only one that took over. The need is real, and the other conditions remain |

These relaxations follow a change of behavior:

| Test | Change |
|---|---|
| `test_public_addresses.py` | An unfenced node's address moves at its lease's end. The test now also checks that the lock stays, though any error of the blocked open passes |
| `HandoverFailureTest` | Sessions survive their source from the adoption on, not from the import. It has two more steps |
| The simulator's rule for deletions | An absent node counts as failed, but five must fail instead of two |
| Tests of the directory cache | Direct changes appear within the cache age. The eviction and paused-node cases moved to `tests/unit/namespace`. A deep lookup may make 5 calls per level instead of 3, the open's job count is for a cached name, and directory descriptors close after 130 s |
| `test_overload.py` | It bounds the difference of two tokens by 98, instead of one token by 100 |
| The defect `dropped-claim` | It drops a claim of a record that is rebuilt, since any other drop has no effect. The checker is unchanged |
| Tests of the allocator, the fork-join pool and frame batches | Deleted with that code; `io_thread_pool_test.cc` and `client_socket_test.cc` test the replacement |

Allowances that the earlier check listed and that remain: `isolation-staggered-failures` gives `XFAIL` for any number of violations of its
unmet rule, a deadlocked metadata server gives the `cephfs-*` scenarios `SKIP`, and `cephfs-mds-restart` lets a set time revert.
