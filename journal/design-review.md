# Design review

A reading of `src/`, `python/` and `bench/`, independent of their authors, for wrong answers, lost
data, crashes from client input, missing authorization and duplicated logic.

## Defects

The tests of the first four failed on a real cluster before their fixes. The last two were found by
reading only, and their tests cover the fixed behavior, except for the directory sync.

| Defect | Cause | Fix |
|---|---|---|
| A user who could write a setuid program replaced its code, and the bit remained | Writes and truncations ran as root, whose `CAP_FSETID` keeps the bits | Such a file is modified with the user's credentials |
| With a hook configured, stalled storage stopped the record loop | The `vfork` child closed the inherited descriptors while its parent was suspended, and on FUSE or NFS each close is a flush | `CLOSE_RANGE_CLOEXEC`, so `execve` closes them after the parent has resumed. The program itself still waited, so this was [replaced](separate-hosts.md) |
| Shares on two file systems shared records and cached directory names by inode number | Every share's file system ID was 0 by default | The default follows the device number on the node that adds the share |
| Two overlapping exclusive ranges in one request were granted | A request was compared with other requests only | `HasInternalConflict` |
| About 6 million locks of one node could exceed a 256 MiB peer message, which aborts the sender | The limit was per session | At most 4,194,304 locks per node |
| `db backup` replaced a special file or a symbolic link, and did not sync the new name | `FileReplacement` assumed a regular file | It refuses the first, follows the second, and syncs the directory |

Options that were rejected:

- Dropping `CAP_FSETID` from the storage threads needs no call per write, but then the `chmod` that
  clears a new directory's creation marker also clears its inherited set-group-ID bit. The systemd
  unit lacked that capability, which hid the first defect; it now has it.
- Refusing a share on a second device until it is given an ID would catch two mounts of one file
  system too. A second file system is the more common case, so it gets the default.

## The range model

When a delayed non-blocking lock began to delay later locks instead of refusing them, the model
changed with it. The test is as strict as before: it still compares every outcome and the whole
queue after each step, with the same seed and generator. It lacked `RangeTable::Expire`. A second
run of 1,000 cases now expires waiters and then exports and imports the table. The single pass
matches the model's fixed point, and no imported waiter is without an obstacle.

## Structure

- `Router` had three roles. `DataMaster` and `RecordLocator` now have two of them.
- `PollTimer`, `OperationTracker` and `Semaphore` moved to `effects`. Copies of four small helpers
  were merged.
- A clone detector reported 89 pairs, 87 of them by shape only. The benchmark's checker and the
  fault tests' are separate on purpose.

## Second review: the deterministic core

A reading of what changed after `b0f90e0`: delegations, hand-offs, retained keys, late waiters, view
announcements, restores and the file fixes. Each test in `refusal_test.cc` failed before its fix.

| Defect | Cause | Fix |
|---|---|---|
| A lock was granted while another node held it | A freeze came between an open's refusal and the resumption of its task, which then sent its blocker query in the new generation. The recipient took that held message as proof of a thaw, skipped one recovery step for each late waiter, and thawed without a member's claims | The open is repeated if the generation has changed. The sender checks that it is not frozen, and the recipient that it is in the last step |
| An open waited until the next recovery | The same query, addressed to a dead node | The same |
| A closed handle was granted a lock, through a dangling reference | Ending a granted waiter confirmed a refusal, which erased the next request of the close's iteration. That one was ended twice, and a third never | The close collects its requests first |

The early thaw was right for the protocol as modelled, but relied on a rule that another module
neither stated nor checked. The fault tests found a second violation at the same time, a hand-off
from a frozen node, which this reading had missed. With the check, the simulator finds that one at
seed 83; without it, thousands of seeds had passed.

`godwit-sim` seldom freezes a node between two callbacks of one iteration, so `InterleavingTest` now
does, with pipelined requests on one file. With either frozen sender restored, it fails within 44
seeds, and without the hand-off's test for pending requests within 6. Over 20,000 further seeds passed.

One suspicion was wrong. A release that overtakes the returns of two covering delegations recalls
only one, but a deferred operation looks for conflicts again, so it also waits for the other.

`RangeRequests` had gained the tickets and late waiters of a recovery, which moved to
`waiter_recovery.cc`. Two copies of the probe were merged. The clone detector found no new pair.

## Third review: the core before the release

A reading of most of `effects`, `locking`, `records`, `persistent`, `files`, `sessions` and `inspection`,
with a [model of the hand-off](delegations.md#the-model), found no wrong answer.

- `LockService` promised that one handle's calls take effect in order. A recovery applies an unlock
  before an earlier, unanswered lock request, so a pipelined downgrade can be refused. The client
  protocol already requires waiting for such an answer, so only the header changed.
- The simulator's queue workload skipped a failed final open, and its share mode could not detect a
  leaked one. It now has the lock workload's check.
- `open.cc` had three jobs and `session.cc` two. The [stored formats](stored-formats.md) had no sample.
- Of the clone detector's 90 pairs, only that final check was repeated logic in these modules.

## Remaining risks

- A hook's process still flushes each inherited file in its `execve`. On stalled storage it does not
  start, and with thousands of open files on network storage it starts late.
- Peer messages are not fragmented. The lock limit covers neither sessions that a drain brings to a
  node, nor millions of handles on one file.
- Conflicts among waiting requests are found by linear search, so a client with thousands of waiters
  on one file can delay its data master's loop.
- Changing the file system UID keeps `CAP_SYS_RESOURCE`. A daemon that has it is not bound by the
  disk quotas of a local file system.
- While its data master is silent, a delegate keeps granting a delegated lock, ahead of waiters whose
  requests have not been queued yet.
