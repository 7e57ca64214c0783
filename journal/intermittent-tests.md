# Intermittent test failures

One intermittent failure in CI rejected a finished change, although the suite had passed locally.
Reading the tests for sleeps and short timeouts predicted none of the failures below, so the method was
repetition, on 30 virtual machines of 2 to 8 cores for 35 minutes: 138 runs of the integration tests,
124 of `scripts/fault-test --quick`, and 254 of the unit tests, which never failed.

| Test | Failures | Cause | Change |
|---|---|---|---|
| The flood of wrong passwords | 5 of 69, with four times the workers | It depended on scheduling | It checks the order of answers: 0 of 69 |
| `starved-record-loop`, false eviction | 3 of 41, all on 2 cores | [Priority inversion](priority-inversion.md) | In the daemon: 0 of 150 |
| `starved-record-loop`, `refusal_without_cause` | 1 of 191 | A lock request that was queued after its timeout blocked another, and then got the retryable error without an interim answer | The daemon sends the interim answer |
| `test_random_contention_causes_no_violation` | 21 of 1,905 repetitions | `godwit-bench`'s checker counted a granted waiter as waiting until its timeout. The exemption for a handle's own locks hid that, except for an empty range, which does not overlap itself | The wait ends with the answer: 0 of 4,500 |
| The workload `tls-echo` | 2 hangs | In a server that was 50 ms late, `SSL_accept` read the first message ahead, so epoll never reported it | The servers join the start barrier |
| `test_log_names_the_reason_of_an_eviction` | 7 of 100 repetitions on a slow disk | The kill timer ends a paused node about 200 ms after its peers' timeout, so a delayed master logged its death | No kill timer in this test: 0 of 100 |
| `test_blocked_files_delay_neither_lease_renewals_nor_opens` | 4, on a slow disk | It watched the first file in `incarnations`, which could be the killed process's | It selects the new incarnation |

Four times the usual workers found two of these, and two cores found two. Limiting the disk to 2,000 or
3,000 operations per second found the last three within minutes. Busy loops, and stalls of the whole
machine for up to 250 ms, found no further one.

Two failures on the slow disks are unchanged, because the limits that they missed are what the tests
check. `test_takeover_resets_idle_connection_to_silent_host` allows 7 s, and the append of the eviction
had not completed after 2 s. `test_short_pause_costs_no_lock` resumed its node after more than 3 s
instead of 2, at the moment at which the disk's limit was applied.
