# An independent check of the promises, before release 0.2

## Problem

The record layer, fencing, storage access and permissions were largely rewritten after `ba1ee5f`, and the fault tests
changed with them. A checker that changes together with the server can share its mistakes. So a second recorder and
checker were written from the manual, by a model that had not written the server. They share no code with
`tests/fault`, and are not in the repository.

The final runs had the server of commit `658f644` and the tests of `8c043b0`.

## Method

About 180 clients, a third of them SMB, recorded the transmission time, answer time and answer of each request. They used
the Python client and the tests' signing SMB 2.1 client. They locked overlapping ranges and incremented counters in them,
opened files with random share modes, also through hard links, saved by rename, deleted open files, appended, raced to create one
name in random letter case, and committed transactions. Others held locks for which waiters were queued. An administrator
kept changing an ACL, a group and a user's disabled flag. At the end, the values and names were read through every node.

A grant counts as certainly held from its answer until its release is sent, or until the fault of its node begins.

| Run | Nodes | Faults | Operations |
|---|--:|--:|--:|
| Local file system: a fixed series, up to the death of all nodes | 5 | 31 | 418,189 |
| Local file system: random single faults, and pairs 10 to 300 ms apart | 5 | 73 | 862,789 |
| Local file system: six nodes pause 2.8 s apart, twice | 7 | 12 | 167,886 |
| CephFS 16.2, one ceph-fuse mount per node, `cephfs` fencing | 5 | 21 | 384,887 |

The 137 faults were 54 SIGKILLs, 14 more with the loss of the local disk, 34 pauses, 20 SIGTERMs, 9 forced drains, 4 pauses
of a daemon together with its ceph-fuse, and 2 of ceph-fuse alone.

To show that the rules can fail, answers in a recorded history were altered, once for each of the 33 rules. Each rule
then reported new violations.

## Results

| Promise | Checks | Result |
|---|--:|---|
| P1, P2, P4: no conflicting share modes or locks, and a grant lasts until its release or its node's fault | 372,529 grants | Held |
| A lock refuses other handles' reads | 2,340 | Held |
| A refusal has a possible holder | 79,245 | Held |
| No session ends without a fault of its node, and no native one by a drain or SIGTERM | 4,085 | Held |
| P3: a dead node's locks are released within 15 s of its own fault | 718 | **Violated once**, after 17.3 s, in the series of six pauses. In the other runs at most 6.2 s, or 7.6 s on CephFS |
| P3: waiters are granted in order | 47,996 | Held |
| A request that waits for no holder is answered within 15 s | 1,784,203 | **Violated 31 times**, up to 17.4 s, all in the series of six pauses |
| No update under a lock or share mode is lost | 85,369 | Held |
| A read returns at least the saved count, and no torn or unwritten value | 180,753 | Held |
| Data does not change under a lock, and a replaced or deleted file keeps its content while it is open | 61,819 | Held |
| Flushed appends and closed new files survive | 172,663 | Held |
| P5: transactions are atomic, unique and visible to each later read | 12,972 commits, 37,399 reads | Held |
| A save by rename leaves the name present, with a complete and current version | 20,145 opens | Held |
| A handle that denies deletion prevents the replacement | 4,337 | Held |
| Of concurrent creators, one succeeds | 2,793 | Held |
| An acknowledged deletion stays | 9,401 | Held under single faults. **16 were undone**, each when two or more nodes failed within 3 s |
| ACL denials apply through every node: fixed, changing, by group, inherited, and after a save | 90,379 | Held |
| A disabled user's sessions end, and its logons fail | 58,903 | Held |
| An old handle ID names no file in a new session | 291 | Held |
| Clients of files that the failed node never used are not late | 173,324 | **Violated** while a node is silent; see below |

[Guarantees](../docs/guarantees.md) states each of these violations as an exception. Seven SMB logons at a draining node
failed with `REQUEST_NOT_ACCEPTED` after 5 to 6 s, as [documented](../docs/maintenance.md#smb-sessions). No daemon aborted.

Not checked here: partitions, failing fence agents, power loss of the storage, storage errors, forced closes, public
addresses, directory renames, encrypted SMB 3, NFS and the kernel's CephFS client.

### Unrelated clients

These clients ran on nodes without a fault, and used only their own files. The host had 32 cores and a load average of 100 to 800.
To tell load from a fault, each also sent echoes and used one file that it kept open, and periods without a fault served
as the baseline. The table has the worst latencies on the local file system, in seconds.

| Period | Echo | The open file | Creating, locking, renaming and deleting new files |
|---|--:|--:|--:|
| No fault | 0.09 | 0.19 | 0.35 |
| Kills, drains and SIGTERMs | 0.16 | 0.25 | 1.0 |
| One node is paused | 0.08 | 0.13 | 3.3 |
| Three nodes pause 2.8 s apart | 0.06 | 0.08 | 8.9 |
| Six nodes pause 2.8 s apart | 0.02 | 0.02 | 17.0 |

The long waits end with the paused nodes' evictions, so they are not load: such a node is the location master of one key in N,
and a client that keeps using new names soon needs one of them. On CephFS a killed daemon has the same effect, for 3 to 5 s,
because nothing proves its death. There the baseline itself reached 1.7 s for new files and 7.2 s for a session's first open, so
shorter delays cannot be attributed.

### The project's tests

One run each: of the 109 fault scenarios, 106 passed and none was skipped. The three `isolation-*` scenarios violated their
known unmet rule, with waits of 3.5, 8.2 and 18.7 s. 3,000 simulator seeds passed.

### Earlier commits

| Commit | Operations | Faults | Violations |
|---|--:|--:|---|
| `be73dfc` | 4.5 million | 219 | The same kinds: 37 undone deletions, 5 releases after up to 17.2 s, and delayed unrelated clients. Once, a pause 0.1 s after another node's SIGTERM also blocked the files that they kept open, for 3.1 s |
| `d476e80` | 1.2 million | 97 | 9 undone deletions, and delayed unrelated clients |

Neither showed the abort that `658f644` fixes, which the simulator found. A race that rare is beyond these runs.

### Mistakes of this check

- The checker first took append access for a class that no share mode admits, and reported 10 conflicts.
- It rejected `LOGON_FAILURE` as the answer to an open, which the Python client gives when it logs a disabled user on again.
- It applied the 15 s to `godwit user disable` through the node that had failed, which took 15.4 and 15.6 s on CephFS. Commands
  are now exempt.
- In one run of `be73dfc`, four clients lacked their directory, so 437,000 of its operations were refused opens.

## Tests that became weaker

The changes since `ba1ee5f` in `tests/fault`, `tests/simulation/cluster` and `tests/integration` were read, as were
the configurations of the Spin models. No existing fault scenario has a longer deadline, a shorter fault or another seed. Most
relaxed assertions follow a documented change, such as replacing open files or the queue order by session. These go further:

| Test | What it no longer detects |
|---|---|
| `records.pml` | It ran with two failures, and now runs with one eviction, or a rebuild and one eviction. Two overlapping failures are not modelled |
| The checker's `unexpected_status` | After a storage error, it accepts an I/O error for any request on a handle that was open then. The manual promises that only for writes, flushes, renames and closes of handles with unsynced writes. The simulator accepts one for any later request other than an open, stat, listing or tree connect |
| The simulator's overtaking rule | It exempts a waiter that was refused or got no answer, if that can have been a refusal that prevents a deadlock. That includes such a waiter's true timeout |
| The default fault load | Three of 13 steps now use trees, so the same duration has fewer of the older steps |

Allowances in tests that are new since `ba1ee5f`:

| Test | Allowance |
|---|---|
| `isolation-*` | Any number of violations of the unmet rule gives `XFAIL`, so `isolation-staggered-failures` cannot detect a release that becomes later still |
| `cephfs-*` | A deadlocked metadata server gives `SKIP`, also with late answers or lost sessions, and without the final read of all values |
| `cephfs-hard-links` | Deleted. No CephFS fault scenario uses hard links |
| `cephfs-mds-restart` | A last-write time that a client has set may revert |
| The simulator's eviction rule | A joiner's fence agent may power off a healthy member |

The simulator also confirmed deaths by itself in any cluster that had had no member for 30 s, which hid whether new
processes fence each other. Since `fc232d4` it does that only in a cluster of one node.
