# Review of the checks, before release 0.3

A developer (a model) that had written none of the fixes read every change of an existing test since 0b22942, through 8d5129f, and
then removed the allowances of the fault tests.

## Changed tests

| Change | Verdict |
|---|---|
| `tests/fault`: forced closes, undone deletions, split renames, cleanups after a save, hard links on CephFS | Stricter |
| 371c5b8: the generation of a moved session's death | Right. It adds only deaths that precede the report |
| 112e6e4: an absent node's unanswered waiter | Too wide: it also excused a later request of the same node. Narrowed |
| 3fc018b: a retained handle's lease | Right. It concerns one handle, until its reconnection, and never write caching |
| e1e336b: a fenced mount's calls | As strict: each such call does fail. As before, an error on one node excuses those of all |
| 384c5df: a writeback before times are set | Right. It changes the storage's model as NFS behaves, and no check |
| The retryable error as a deadlock's refusal; the wait for a temporary name | Right. The first still needs the deadlock, the second a storage error and then the name's removal |
| `DELETE_PENDING` in the simulator, `test_share_refresh.py`, `test_unfenced_node.py` | Weaker. Their author has restored all three |
| `test_leases.py` | Stricter: it checks each break, and the limit of 16 |
| Replaced files, syncs of renames and deletions, reboots, two fence agents, ownership by a group, `delete` in a POSIX directory, file IDs, renames past an unfenced node, deletions without an intent, deleted streams, retained locks | Each demands the more correct behavior of its fix |
| A retained handle's reconnection under another path | Its assertion is dropped with the check, which refused Linux's client after a rename |
| `CachedEntriesTest`, `OpenForWritingTakesThreeJobsAndCloseNone` | They allow more storage calls, which the fixes of stale paths and times need |
| Descriptor counts, stalled calls, error texts, the model of fencing | As strict |

## Allowances

| Allowance | Now |
|---|---|
| Each later fault restarted the 15 s, outside `isolation-*` | `late_release` applies in every scenario |
| Packet loss, starvation and a hung client suspended all deadlines | The first two suspend none, and a hung client only its own |
| A deadlock of Ceph's metadata server dropped lost sessions and the final read, or any failure in `pytest` | The runner restarts that server and excuses only late answers; `pytest` skips only a timeout. No deadlock occurred, so this path has not run |
| Any time was accepted after a fault on CephFS | Only that of the last write |
| A session at a public address could end with any node, and had no strict deadline | Only with its own node or one that has returned. An SMB client does not know its node, so any counts for it |
| A logoff could lose its session after 2 s or a reset | Removed |
| Any handle in a tree excused any conflict | A sharing violation needs a lost handle, and a denial a rename or link that such a handle can refuse |
| A failed close made a whole file unknown | Only what its handle has changed |
| The retryable error needed no cause | A file request needs a fault, except a lock at its timeout, which a false suspicion can fail |
| An exit with 0 or SIGKILL was no crash, and `defect-*` ignored crashes | Each exit needs SIGTERM or a fault of its node |
| The simulator skipped P3 after two further faults | It still checks the declaration of death |
| Its administrator confirmed deaths after any clone | Only after one that was admitted |
| Any error of an open that an unfenced node blocks | Only a sharing violation |
| The independent check let a node's death undo a deletion | Removed |
| Two deleted tests: a destination's storage stalls; a stat races with a change of case | Restored. In the first, the sessions may end with the destination, since they now move before its eviction |

With the new rules, 98 scenarios passed in one run at a load average above 100, and each `cephfs-*` one afterwards. The new
scenario `share-unmounted` found [a bug](bugs/save-refused-after-remount.md).

These remain: storage outages and failing fence agents extend the deadlines, as the guarantees say; `blocked_files`; a stat's fields
are checked one by one; nothing bounds the scans of a listing that exceeds the cache; and the gaps of the Spin models, of the
benchmark's checker and of smbtorture.

## Mistakes of the fault tests' checker

- It ended a session 15 s after an unanswered forced close, although the session still answered.
- It demanded that a deleted name be gone once its last close had reported a failed unlink, which one simulator seed showed. The name
  may now stay delete-pending for 15 s more, and still can never be opened.

## Mistakes of the independent check

- It dated a refusal that prevents a deadlock at its answer, and so reported an overtaken waiter and a refusal without a cause, in 3 of
  about 16 short runs. In the history that was read, the session held the lock that blocked the other waiter. Like the simulator, it now
  accepts any instant of the request. Its rule `early_timeout` is unchanged.
- On streams it ran roles that need native requests, and one whose opens of whole files it cannot compare with streams. It now leaves them out.
