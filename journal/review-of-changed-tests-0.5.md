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
