# Review of the changed tests, before release 0.5

A reviewer who had not written a fix checked whether each test that it changed is as strict as before.

## Moves and stops

| Test | Verdict |
|---|---|
| `test_stop_keeps_share_mode_of_handle_that_is_not_durable` | Stricter. The old one demanded both an exit and the share mode, which no design offers |
| `test_restart_fails_if_it_disconnects_a_client` | Its successor is stricter: it checks the exit code and the message of three commands |
| `test_stop_fails_a_request_that_cannot_be_withdrawn_and_moves_its_session` | Its successor is stricter: no request may fail |
| `test_restart_waits_for_a_share_mode_that_cannot_move[signal]` | Weaker, now restored. Its new check raced the signal, and waits 1 s now. It no longer showed that SIGTERM ends a restart's wait, which `SignalEndsARestartsWaitForTheBlockedConnection` does |
| Forced drains that accept exit code 11 | Weaker, now restored: a wrong 11 passed. `test_forced_command_exits_with_0_if_all_clients_move` demands 0 |
| The independent check's holder, which closes its exclusive handle for a stop | Necessary. `check_stops` still has a rule only for locks, not for share modes |
| The three new cases of `tcp_repair_test` | Two fail with the earlier `tcp_repair.cc`. `OutputWhoseAcknowledgementIsLostArrivesOnce` passes, because it guards against a side effect of the fix |
| `test_session_outlives_a_frozen_channel` | Its eight cases with a compound or a detached socket fail if `IsSpareChannel` returns false |

## Waits, directory leases and the master's replacement

| Test | Verdict |
|---|---|
| `test_break_is_in_time_beside_a_failed_link` | The old one was wrong: its order causes no break even without a fault. The new one was weaker, now restored: it allowed 3.7 s instead of 1.5 s, counted breaks from before the fault, and no longer dropped heartbeats |
| `test_ended_session_keeps_its_lock_until_its_write_has_landed` | The old one was wrong: the next holder could have read a journal before the write landed |
| `test_blocked_master.py`, with one mount per node | Stricter. `test_drain_times_out_if_no_member_can_append` keeps the old assertion on a shared mount |
| Two cases of `DelayedEvictionTest` that stall for 5 s | As strict. They still demand an unchanged view, so no replacement can pass them |
| The simulator's `CachingClient`, which repeats a lock after `kRetry` | Weaker as first changed: it accepted that error at any time, not only beside a failing fence |
| The slow agent and the throttled node, in simulated time | Weaker, now restored for the agent by `test_agent_that_exceeds_its_timeout_succeeds_with_more_time`. The throttled node's old test passed once more with real processes, but depends on the host's speed |
| `test_close_behind_a_waiting_request_ends_its_lease` and `test_requests_that_may_not_wait_are_answered` | Weaker, now restored: they allowed 25 and 30 s instead of 15 s |

## The cluster log

| Test | Verdict |
|---|---|
| `ReadsBackViewAndAddresses`, without its check that `temporary/` is empty | Weaker, now restored. Its successor covered batches and lost proposals, but no longer an address assignment or a second view beside an evicted node. Both keep their names, so the test now lists them, and demands that compaction removes them |
| `FewOfManyMembersProposeWhileAppendsAreSlow`, `LaterMemberReplacesTheMasterIfTheFirstFourCannotAppend` | Removed with [the limit](bugs/rank-delay-postpones-release.md) that they tested. The successor of the second is stricter: 22 members cannot append instead of four |

## Durable handles

| Test | Verdict |
|---|---|
| `PersistentLocksPrecedeTheirWaitersWhileTheirNodeRejoins` and `HandlesSurviveAChangeAndACrashDuringAReturn` | Stricter. Each demands the result whose absence it expected, with the same scenario |
| `test_handle_with_300_locks_survives_a_crash` | Stricter. It no longer waits 5 s before the crash, and it checks each lock |
| `test_handle_survives_a_crash_after_another_clients_rename` | Weaker, now restored: it reconnected only by the old name instead of the new one, and now does both. It no longer waits 5 s |
| `test_persistent_creation_is_replayed_after_a_crash` | Stricter: a second crash point, and another create's replay must collide. It checked no attribute, and so missed a regression |
| `HandleSurvivesACrashAtAnyStepOfAnotherClientsRename` | Stricter: three times the crash times and the handles |
| `HandlesSurviveABreakAndACrashDuringTheMove` | New, and narrower than its name: only persistent handles get the break |

## The stricter checkers

A developer (a model) that had written none of it compared [the stricter checks](strict-checks.md) with the manual, and with the checkers of 7cc25823. That
work had also widened these conditions.

| | Widened condition | Was the old check wrong? | Verdict |
|---|---|---|---|
| 1 | Simulator: a persistent handle's enforcement, and a first backup's delay, count from its node's silence | Yes: the manual counts from the last heartbeat | Kept. The simulator only estimates that time, and a silent node's can be 4 s early |
| 2 | A reset counts from a death in the preceding 2.5 s | Yes: the handle was at the dead destination | Kept. Only a move whose destination has failed resets a simulated connection |
| 3 | Read caching may end after any death and any request of another client | Yes: [a restored lock](../docs/internals/leases.md#after-a-crash) ends it | **Narrowed** to another client's reconnection of a handle that may have a lock, with a death since its open |
| 4 | An error of the cluster directory excuses a request while the intent log is closed | Yes: the log's reopening needs that directory | Kept. The error must occur during the request |
| 5 | An open file needs no name once its node is dead | Yes: P2 ends with the death | Kept |
| 6 | The client follows one redirect per round | Yes: its requests multiplied | Kept. It changes no rule |
| 7 | A power loss commits a removal whose inode number was durably reused | Yes: no file system renumbers a file | Kept. It made the rule for deletions stricter |
| 8 | A removal may be undone after any storage error and a power loss | No: [the server was](bugs/failed-sync-ends-deletion-intent.md) | **Removed**, with that bug's fix |
| 9 | `tests/fault`: a native session may end with the node at which it began | Yes: it can return there while a request waits | **Narrowed** to a logged move to that node since its last answer. It had also excused a kill of a drained node, and had widened the rules for delays and forced closes |
| 10 | A lossy node's 15 s count from its last answer | Yes: P3 counts from the failure | Kept. A killed or paused node answers nothing later |
| 11 | `tests/promises`: a lease break is a change of a handle | Yes: it replaces the backups | Kept. It applies only beside a second failed or silent node |
| 12 | Packet loss adds 0.6 s to the first backup's delay | Yes: nothing awaits that backup, and TCP repeats it | **Narrowed** to packet loss while that backup was sent |
| 13 | A suspicion excuses `RETRY` in each mode of `check_continuity.py` | Yes, by P4 | **Narrowed** to locks with a timeout, as in `tests/fault`. A suspicion had also doubled the deadline of `break_lost` |
| 14 | `--once` skips the mutations | The option is new | **Narrowed**: it runs them, and three quarters must be detected. The short run of failovers detects all but `persistent_grant_released_early` and `late_release`, so only longer runs exercise those two rules |
| 15 | `--moves` without channels uses a default share | The load has no persistent handle | Kept. Unsynced writes are harder to move, and `--channels` keeps the other share |
| 16 | The holder closes its deny-all handle when a stop waits | Yes: [a stop waits](../docs/maintenance.md#smb-sessions) for a share mode | Kept. A forced drain still ends that handle first |
| | `rolling-restart-smb` has only clients of public addresses | No: it tested another case | The new scenario is stricter. The old one is **restored** as `rolling-restart-fixed-smb` |
| | Not listed: the simulated client repeats each lock that gets `RETRY` | Yes: a failing fence allows that error | **Narrowed**: it needs a node that has been silent for 15 s, or a recent failure of the storage or the fence agent |
| | Not listed: a session whose address has logged that it left connections behind may end with any node | Unclear: the log does not name the sessions | Kept. It needs a node's failure too, and the old rule for moves allowed that without the log's line |

Three older excuses had been left as they were.

| Excuse | Verdict |
|---|---|
| Any earlier storage error excuses a failed write, flush, rename or close | **Narrowed** to an error during that session, or an earlier failed write, sync or close. It is still wider than the manual, because it ignores which file had the error |
| Any stop excuses the loss of a handle that has changed in the last 3 s | **Narrowed**: a completed stop counts like a crash, so the handle must survive it, and further failures one after another. A stop in progress still excuses the loss |
| `rolling-upgrade` upgrades to a patched copy of the same source | Unchanged. It tests the procedure, but no message or format of 0.4.0 |

The simulator has one new excuse, for [a silent node that leaves one backup](bugs/silent-node-leaves-one-backup.md). Its author is that reviewer.

### Fresh seeds

The review ran 39,000 normal seeds and 12,000 about moves, of which 25,000 and 9,000 had the narrower rules. Four failed, and none by a narrowed rule.

| Seed of that commit | Failure | State |
|---|---|---|
| 1000000002573 | [A node crashed](bugs/move-imports-handle-twice.md) | Fixed |
| 8070 | [Two crashes beside a silent node](bugs/silent-node-leaves-one-backup.md) lost a handle | Open, with an expected failure |
| 990008366 | Of seven nodes, two lose power 0.3 s apart. The second has an idle persistent handle and is declared dead first. The first is suspected during the reconnection, and guards end as `unguarded` at its death | Open, without a test or an excuse. It resembles [a suspicion during a restoration](bugs/restoration-loses-guard.md) |
| 1000000032669 | Of three nodes, one loses power just after another's pause, and that one too before the first is declared dead. A durable handle is lost | Open, without a test or an excuse. It resembles [the sole survivor](bugs/sole-survivor-drops-persistent-handles.md) |

## The addresses of a failed node

`cephfs-silent-host` reported `session_lost_without_fault` once. A failback had moved an SMB connection to a node, which was killed 0.2 s later, before it had logged that it took
the address. The runner knew a node's addresses only from that line, so the checker took that node's own session for another's. The runner now also reads the source's
lines of the handover (`list_address_gains`).

## Second readings of the last changes

A developer (a model) that had written none of these compared each with its predecessor, without running either.

| Test | Verdict |
|---|---|
| `list_address_gains` | The old check was wrong. The new one also ends the source's ownership earlier. It pairs a handover with that source's next release, because the handover's line names no address; so a handover without a release would misattribute the next address. It has no test |
| `AreTwoFailuresBesideSilence` | **Weaker, and wider than its bug**; the old check was right. It needs three absent nodes, but then accepts any fault that targets any other node: a pause of 10 ms, a held link, or a node that is not among the three. It also applies among five or more members, where the bug's cause does not. Directed tests still demand survival of three simultaneous failures |
| `test_lost_lock_is_reported_after_another_holder` | The old one was wrong: it demanded the loss of cached writes to an unchanged file. Reads still fail at once, writes after the acknowledgement, and it now checks the stored bytes |
| `test_repetition_of_a_synchronous_write_zeroes_no_data` | The old one was wrong: one accepted page zeroed stored data. A new case keeps the acceptance of a real change. Its client now names version 6.12, so it no longer covers a logon without a version, which is now only Kerberos |
| `run_mapping_beside_saves` | As strict: the same steps and bytes, except that it strips trailing spaces |
| `coherence_sweep.py` instead of `assert_random_requests_match_a_model` | Broader in requests, with 200 or 400 steps instead of 120, but **no superset**, and the old one was right. On `ceph-fuse` it has two hosts instead of three, and its reads, truncations and positioned writes use only SMB. The directed checks of `assert_coherence` still have three hosts and native handles |
| `ReadsBackViewAndAddresses` | As strict as the original: it lists each kept name, and demands an empty `temporary/` after the compaction |
| `ReleaseIsInTimeIfOnlyTheLastSurvivorCanAppend` | Stricter: it blocks the eviction or the death, of the master or another node. It uses `command` fencing, where its predecessor used `cephfs`. The count of proposals has rightly gone with its limit |
| `test_handles_of_a_link_and_through_it_reconnect` | Stricter for paths: both old cases remain. Its leases now lack write caching, which its further opens would break, so it no longer restores a link's handle with that |

## Later changes

- `AreTwoFailuresBesideSilence` now needs a third node that is absent, a fault that can silence it for long enough to be suspected, and a cluster of fewer than five nodes. 15,000 seeds pass with that.
- The simulator required `durable.not_restored` in its 3,000 seeds. About one seed in 1,000 reaches that refusal, so one commit had none, and CI failed without a wrong answer.
  `ConflictAtAnyStepOfARestorationHasOneWinner` replaces that requirement: it sends a conflicting open at 200 times in a restoration, checks that exactly one succeeds, and requires the counter.
  A second reader accepted that. The refusal is no longer certain to run under random faults in CI.
- `promises-failovers` reported `session_lost_in_move` once. Its episode had run `node drain --force` and killed the destination. A session's request kept its connection from moving for 10 s,
  for an untraced reason, and the node then closed it, as `--force` is designed to. The rule now allows that only for a busy session of the drained node, after those 10 s, and if a node failed during the drain.
  A second reader also asked for the node's log entry as evidence, and for tests of those boundaries; neither exists yet.
