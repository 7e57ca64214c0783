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
