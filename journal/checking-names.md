# Checking names, sizes and times

## Problem

No client of the fault tests or the simulator sent a stat, and listings only served to find a name to
open. A node that answered from a stale cache would have passed every test, and names and attributes are
about to be cached.

## Options

| Option | Verdict |
|---|---|
| One register per name, with concurrent writers | Not built. Presence has two values, so one unanswered create and one unanswered delete excuse every later answer. A rename also moves a size and a time that its client does not know |
| Compare with the simulated volume | Not built. Exact, but only in the simulator, and wrong once a host may buffer writes |
| Search for a linearization | Not built. Exponential in the number of concurrent requests |
| Order the changes by a lock, execute them on a model, and let anyone observe | Built. Linear, also checks every status of a change, and needs only the clients' history |

An unanswered change doubles the model's states, and the next holders' opens prune them. That relies on the
promise that a dead node's change never lands after its lock was given away, so it checks that too.

The simulator runs the same `TreeClient` and `CheckTree` through an adapter of 100 lines. That also made the
checker cheap to debug: 1,000 seeds take seconds, and each failure can be replayed.

## What an observer may see

- **Any state between the last change acknowledged before it was sent and the last one sent before its answer**,
  per name and per field. A truncation sets the size and the time at different moments.
- **A file or directory that a rename moved after the lookup.** Every file system does that, so the checker follows
  identities, not paths.
- **A deleted name, while another handle may be open.** An SMB stat is a handle.

## Wrong guesses

| Guess | Fact |
|---|---|
| A replacing rename succeeds unless another client has the target open | The target can be another link of the renamed file, which the client's own handle keeps open |
| After any failed write, the whole file is unknown | That excused the loss of an *earlier* write, which is the fault to find. Only the failed write's own range is unknown if the close succeeds |
| Every scenario can require a successful SMB link | A run of 5 s expects about four, so some runs had none. Only `names-kill` requires these answers |
| An observer may see every combination of pending deletions | That is 3^n states per step, and one seed needed 5.5 GB. Names are checked one by one, so two states suffice |
| The next opens always prune the states | With a fifth of the calls failing, one seed reached 452,608. A deleted name is now decided only when a change depends on it, and above 64 states those with the same names are merged. 12,000 seeds then peaked at 550 MB |

## Findings

| Finding | How | Outcome |
|---|---|---|
| A disconnected client's create or rename landed after its lock on *another* file had been released | 3 of 3,000 seeds | A session now completes its changes before it releases anything. A database's journal is protected in just that way |
| A listing omitted a name whose letter case changed during it | 18 of 3,000 seeds; twice in 577,000 operations of real processes | Fixed by the new directory lister |
| A save got an I/O error because another host had removed the directory of hidden links | 3 of 4,000 seeds | The link is repeated |
| A rename by `link()` and `unlink()` shows both names, and keeps both after a crash | 22 of 8,000 seeds on a volume without `RENAME_NOREPLACE` | A change of letter case, and a rename that may replace, are now one call. For the others the checker accepts both names after a crash: one plain call could destroy a file that another program has just created |
| After a rename over a file, ceph-fuse 16.2.15 reports that file's other links as absent on the renaming host | Two of the first six CephFS runs; then within 310 random calls on two mounts, without Godwit | The storage's defect. The CephFS scenarios create no links |
| After an eviction, CephFS reset a saved modification time to that of the last write | `cephfs-fenced`, on a file that the evicted client had open | The storage's behavior; the fault file has `resets_times` for it |
| After a restart of the metadata server, CephFS reset such a time too | `cephfs-mds-restart` | The same |

Without the removal of a dead node's deleted names, 2 of 1,000 seeds fail. None did until clients kept a changed file open for a while.

The four cache defects wrap `statx` and `pread` instead of mutating the server's source, so they stay valid when that
is rewritten. Each was detected in its first run of 5 s, on both trees.

## Why the benchmark keeps its own checker

It judges replayed traces, with any byte ranges, several locks per handle and any path, and trusts the workload to say which node
failed. This one judges fixed slots against a fault schedule, deadlines, moves and forced closes. They share the idea of certain and
possible holds, but no data type. Merging them means one history format first; that was not attempted.
