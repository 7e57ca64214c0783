# Second review of the checks, before release 0.3

A developer (a model) that had written none of these checks or fixes continued [the first review](review-of-checks-0.3.md).

## Allowances

| It accepted | Now |
|---|---|
| The independent check: any early `LOCK_NOT_GRANTED` on two files | One instant must have no blocking lock, and a conflicting waiter that a later lock of the same session blocks. The request keeps its position until then |
| Its runs on streams needed no delegation, recall or hand-off | They need all three |
| It accepted any retryable error | That needs a concurrent fault, and a blocking lock's timeout, unless that lock was refused for a deadlock, or was not queued when its node had to hand it over |
| An unanswered open explained every open of a deleted file for 15 s. This was in the independent check, not in the simulator | It explains one creation, before its node's fault has ended |
| `BAD_NETWORK_NAME` and storage errors on all nodes, while one was unmounted or fenced | Only on that node |
| An unanswered forced close explained its session's loss, and ended its grants, at any later time | It explains nothing if the session answers 15 s later |
| No `late_release` for a blocked file, or after a fault of the request's node | The 15 s count from that fault, or for the blocked requests alone from its end |
| Ceph's deadlock excused every late answer of the run | Only those from the start of the blocked request. This path ran once, with a paused Ceph client as the deadlock |
| A name stayed for 15 s after a close had reported an error | The manual allows that while the unlink fails. It must be gone 3.5 s after the errors end, and in the simulator at the instant of the unlink. 15 s is still the maximum |
| A lock's retryable error without a fault | Only during a recovery, as P4 says. A first version demanded a fault, which `replacing-drain` refuted |
| A failure explained a session's loss for 3.5 s after its end, which covered the failback | It ends no session that answers after the node's exit |
| A stop, or a destination's death, explained the loss of the source's native sessions | Only of its SMB sessions |
| Any handle in a tree explained a refused directory rename | Only one that can be below that directory |
| A stat with one file's size and another's time | Both must be of one file. One change can still update them at different moments |

One rule was too strict: the exit of a node that the slow test agent kills counted as a crash. It may now follow by that agent's 8 s.

## The load

`scripts/fault-test` had hard links on CephFS, changes of shares, unmounts and restarts of all nodes. It lacked leases, durable handles,
streams and locks of several ranges, which the `promises-*` scenarios add, and SMB sessions in drains, which three `*-smb` ones add.
`scripts/test` runs locked updates and saves under faults on tmpfs, FUSE and CephFS, and now `promises-restarts`.

## Replaced tests

| Test | Verdict |
|---|---|
| `test_fenced_mount_does_not_confirm_a_discarded_size` | As strict. The kill can only turn a blocked close into the error. With the fix removed it failed 3 of 3 runs |
| `AnOverflowWithoutProgressFreesTheQueueAndStallsTheLink` | As strict: the same four assertions. A second test demands the delivery that the old one forbade |
| `test_deleted_stream_of_a_renamed_file_disappears_with_its_node` | Right. The refusal changes nothing, and the stream must still disappear |
| `test_deletion_without_intent_is_not_acknowledged`, `test_deletions_free_space_on_full_cluster_volume` | Stricter in their statuses. In the second a deletion reports an error and still takes effect, as the manual says |
| `RacesForNamesLoseNoOpenFile` | Right. A write or close may report `DELETE_PENDING` only if the volume shows that the file has no name |
| `NewDirectoryDoesNotInheritThePathOfItsInodeNumber` | As strict. It asserts the reuse of the number |
| `test_open_waits_for_a_locked_handle_with_write_caching`, `RetainedHandleCanRepeatALockRequestThatAwaitedABreak` | Stricter. The old ones never reconnected, or asserted the loss |
| `test_lock_with_write_caching_ends_without_a_reconnection` | Too loose: it allowed 30 s for the manual's 14 s. It now allows 17 s |
| The copy on network storage, the five blocked files, the traversal upgrade, the restore beside an unfenced node | As strict, with more cases |

## What remained

[The third review](third-review-of-checks-0.3.md) has the present state.

| Entry | Verdict |
|---|---|
| D75, `resets_times` | It accepts a wrong time after an eviction on CephFS, which is a known issue. It should go with that |
| D77 | An SMB client cannot tell which node has a public address, so any node's failure explains that session's loss, unless it answers after that node's exit |
| D79 | A connection or a forced close may get the retryable error without a fault, because drains are not recorded |
| D81, `blocked_files` | No scenario sets it. It excuses only delays that were measured on the storage without Godwit |
| D83, J56 | The Spin models were not extended. Directed tests cover their known gaps: `ReturningNodeObtainsNothingUntilAllHaveAnnouncedIt`, `ReturningNodeDoesNotLetOneOfTwoNodesProceedWithoutTheOther`, `DiscardsItsValuesWhenItEvictsAllWhoSuspectedIt`, `KeepsNamesThatChangedDuringAScan`, `MastersOwnProbeBoundsNothingAndIsNotAnsweredAfterItsEviction`, and the new `AdoptionOfWriteCachingRecallsAnotherNodesOpenDelegation`, which fails without the recall. `InterleavingTest` has hand-offs with migration |
| D84 | Each result of smbtorture is compared exactly. By their recorded causes, no failure concerns a promise; version 4.25 was not run again. Tests that need root are listed as skipped without it |
| J52 | Restored as `PagesOfAnUnchangedDirectoryNeedOneScanEvenBeyondTheMemoryLimit`, which fails without the limit per directory |
| J54 | The independent check is in the repository, with partitions, failing agents, forced closes, version 2 leases, durable handles and SMB 3. No history has oplocks, break timeouts, previous versions, domain logons, NFS or the kernel's CephFS client |
| J57 | Unchanged. Both tests miss their limits only if the storage stalls for seconds, and a longer limit would weaken them |
| J58 | Unchanged. No promise rests on the benchmark's checker or the coherence probe: both history checkers write unique values. The systemd unit's sandbox is still checked by hand |

## Runs (J55)

Both left out `thousand-processes`, and ran at load averages of 55 to 215 on 32 cores.

| Run | Result |
|---|---|
| d16e75f, seed 90117, the earlier checker | 114 of 115 passed. The failure was the rule for the slow agent's kill |
| d2c2b86, seed 90119, this checker | 119 of 122 passed. The failures were `promises-fuse` and the first two mistakes below |
| The simulator at d2c2b86, seeds 12000001 to 12012000 | Seed 12006837 failed: "a write lease was restored after another open". That is [fixed](bugs/paused-master-restores-lease.md) |

- **`promises-fuse` fails whenever it draws the 8 s agent and a request waits for both failed nodes**, as in both of its runs, which preceded a854902. That is
  [a bug of its own](bugs/request-waits-for-two-failed-nodes.md). Opens took 15.4 to 17.3 s. In the run where it was measured, the host delayed a process by at most 4 ms.
- With 45% packet loss at d16e75f, a node was evicted after 15.9 s, and two opens waited 15.7 s. d7fdbd4 evicted such a member sooner, which a854902 undid.
- In `cephfs-silent-host`, an open that had waited for a renamer's death got the name that the recovery then removed, and its own rename failed.
  ff2c75e fixed that independently; a unit test of this order failed before it and passed after it.

Mistakes of the tests, now corrected:

- The new rule for retryable errors ended a recovery before a slow fence had completed.
- `handover-destination-killed-smb` began its second drain before the failback, so another node got the sessions.
- The independent check did not expect `DISK_FULL` for a commit while it injected `ENOSPC` into the log.
- `lost-writes` lacked its required failed close once, when a starved host completed 9,928 operations instead of about 130,000. It now repeats
  its faults until each required answer has occurred. The rules apply to the whole history.
