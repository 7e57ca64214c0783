# Third review of the checks, before release 0.3

A developer (a model) that had written none of these checks continued [the second review](second-review-of-checks-0.3.md).

## Checks that had become looser

| It accepted | Now | Shown to fail by |
|---|---|---|
| A lock's retryable error at any time with an evicted node | Outside faults and recoveries, only on a file that a client of that node had open in the 16 s before the eviction | `EvictedNodeLeavesALockUndecidedOnlyIfItHasUsedTheFile` |
| The benchmark: that error after any lock's timeout | It fails the run, unless the cluster reports a recovery of that run within 15 s. A false suspicion is one, so the workload alone cannot tell | `LockStaysUndecidedOnlyNearARecovery` |
| The simulator: any request that a move listed as withdrawn | None with an interim answer. It needs an unfenced node in the cluster log, or a directory's rename | `WithdrawalRuleTest` |
| Beside a silent node, 10 s for a timeout, 20 s for a stop, and any mix of statuses | 3 s and 8 s. Each lock's status follows from its master | |
| Seven SMB tests requested `FILE_READ_ATTRIBUTES` | They have their earlier access again | |

A first version of the simulator's rule demanded an unfenced node. Seed 1039 showed that a move also withdraws a directory's rename that waits for its
barrier, which the manual had omitted. That wait precedes every effect.

## Allowances

| Entry | Now |
|---|---|
| D75, `resets_times` | Removed. Every saved time must survive on CephFS |
| D81, `blocked_files` | Removed. The runs on MooseFS with an [earlier release](fault-runs-0.2.md) needed it, and were not repeated |
| D77 | In both checkers, an SMB session at a public address ends only with a node that had that address, according to the logs: `SmbSessionAtAPublicAddressEndsOnlyWithThatAddressesNode` and `detect_removed_addresses` |
| D79 | A connection or a forced close gets the retryable error only during a fault, drain, restart or failback: `RetryOfAConnectionOrForcedCloseNeedsAMoveOrAFault` |
| The independent check excused any loss after a logoff was sent | Only if that was answered, or a node has reported the session's end. A correct server reports that to a pipelined echo, which a run without any allowance showed |
| D84 | Each expected failure or skip of smbtorture must occur at its recorded assertion, so it hides no earlier one |
| J57 | Both tests keep their limits, and their clusters run on tmpfs, so a slow disk cannot cause a miss. That was not tried on a throttled disk |
| J54 | Three in ten caching handles of the independent check now have a batch oplock, under the rules for leases |
| J58 | A test applies the unit's capabilities and filters. It found [a bug](bugs/unit-hides-quota.md) |

What remains is missing coverage. None of it lets a checker accept an answer that it can see to be wrong.

| Entry | Not covered |
|---|---|
| D84 | smbtorture 4.25, which Debian 12 lacks. Of the eight expected failures, Samba has seven, and none concerns a promise. Mounts and namespaces need root |
| J54 | No history has break timeouts, previous versions, domain logons, NFS or the kernel's CephFS client |
| J58 | The benchmark's writes have one of 255 values, and the coherence probe samples. Both history checkers write unique values |

A native session that began at a public address can still end with any node that has returned. A failback can move it there before its client
learns of that, so a correct server loses it with that node.

## Reviewed changes

| Change | Verdict |
|---|---|
| ea743e2, the rules | As strict or stricter. An unconfirmed forced close now bounds a session's release from the last such request instead of the first, which is right, since the first may have had no effect |
| ea743e2, the deletion of `test_promises.py` | Weaker: `scripts/test` no longer ran streams under faults. Restored as `promises-streams-restarts` |
| 25867e94 | A new test. It would also have passed if no open had waited, which it now excludes |
| fc624916 | A new test, which replaces none |
| 0cdcae93, the wait in the ARP test | Right, since the view follows the address. But with or without it, the test ended before an eviction was due. It now requires the same process to stay a member for 6 s |
| 0cdcae93, the others | Stricter or new. One expected failure also accepted a failed set-up, which now raises another error |
| `tests/conftest.py` since 0b22942 | Stricter: Ceph's deadlock skips only a timeout |
| The lines removed from `tests/fault/checker` since 0b22942 | Each was an allowance, or the switch that confined the isolation rules to some scenarios. One rule became looser, for a reason: a name whose unlink failed can stay delete-pending until the errors end |

## Runs

All had new seeds, at load averages of 50 to 80 on 32 cores.

| Run | Result |
|---|---|
| `--quick`, twice with the final rules | 40 of 40 passed |
| `cephfs-*`, three times | 6 of 6 passed |
| 66 further scenarios, once | 65 passed. `isolation-staggered-failures` had one `late_release`, of 18 s |
| The three long `promises-*`, once | `promises-fuse` had an answer after 15.1 s, during two pauses with the 8 s agent |
| The simulator, CI's 3,000 seeds and 4,000 from 31000001 | No failure |

Both failures are [the wait for two failed nodes](bugs/request-waits-for-two-failed-nodes.md). An earlier `--quick` failed twice: by the rule for
logoffs without any allowance, and in `client-stops-reading`, whose paused recorder died, probably with the shell that had started the run. Five
later runs of that scenario passed.

## The changes after 0cdcae93

Another reviewer (a model), which had written none of them, read each changed or deleted line of `tests` and `bench`.

| Change | Verdict | Now |
|---|---|---|
| 7b844458, the order rule after seed 2717 | The checker's mistake: a cut link kept the request from a master that went on serving. The allowance needed no such link | It does. The earlier rule passed 12,000 new seeds, so the case is rare. The known issue's test covers that order |
| The simulator's `is_interrupted` | Too wide: after one counter of any node, every close of the run could fail | The request's own node must be stopping beside an unfenced node. None of 15,000 seeds reached it |
| 2c6e4f09, a withdrawn break without locks | The old rule was wrong, but neither required a stop | It does |
| aeb6066f, the independent check's interrupted deletion | Narrow, except that no rule judged the close after which the load accepts both outcomes | That close is judged |
| The test of a writer's descriptor | It could no longer fail for the modes 0600 and 0622, which limit that descriptor anyway | The descriptor has the mode's fingerprint, and the control changes no mode |
| The undeletion's test | It needed no waiting request | A second case has one |
| `test_lost_leases.py` | Two cases were replaced by others. The whole earlier file still passes | Both are restored |
| Changes of mode on a full volume | It failed if the reserve ended within a command, and did not check that it had ended | It continues until the reserve is empty |
| `NodeLeaseTest` | It follows the new rule, under which a step shortens the lease by its size. No test shows that a renewal notes the wall clock at its start, which the code does | |
| The tests of power losses, and `NeedsAdministrator` | Stricter. Virtual machines without power control still wait, which had no expected failure | Added |
| A watch through another mount | An overflow instead of an event, which the manual allows | |
| A creation after a save with a backup and a deletion | It now stays private. Another test has the reset after a plain deletion | |
| The group under `Authenticated Users` | Its fix was undone, so it is an expected failure with the same assertion | |
| de2cd04c, 35469c03, two injectors of the files' unit tests, a handover test's reader | As strict or stricter | |

The reviewer made one rule looser, which nobody else has reviewed. In seed 41130608 of d828ad52, an unlock left a waiter behind only a request that its own session blocked.
By the log, it was refused for that deadlock, and its close ended it before the witness's confirmation. The rule for such refusals now also accepts the close's status
(`DetectsClosedWaiterOvertakenUnlessItCouldDeadlock`). That seed was not run again.

Each expected failure fails in its bug's assertion, and has a known issue. These had neither: virtual machines after a power loss, a clock step under `godwit lock`, a move beside a
close that waits for a fence, a stop without a reserve, and [a late write](bugs/late-write-of-ended-session.md). One test failed in an eighth of its runs, because of [a bug](bugs/pending-open-refuses-adoption.md).

A `mkdir` that [waited for the fence of two silent masters](bugs/creation-polls-inode-of-unfenced-node.md) in a stop has since been fixed.
A paused client whose probe port is blocked still loses its locks 10 minutes after a move. Its expected failure shortens that time with a key of `[testing]`.

A further reviewer (a model) found that the allowance for a deadlock's refusal that a close ends (c7bcf4f9) is too wide: it also accepts an overtaken waiter whose
deadlock arose only after that grant. Now the requests that form the deadlock must precede the grant, whatever ends the waiter. A close must also follow the grant within 100 ms, which are two round
trips, unless a fault overlaps that time. Seed 41130608 of d828ad52 passes with that rule.

Seed 61011401 of 83044e50 was the checker's mistake. A held link kept a request from its master, which queued another node's later one. A drain's view fell into both requests, so the checker took them for
two that one takeover had queued. The allowance for a blocked link now also applies if the views during the later request changed no participant and rebuilt nothing. [The fourth review](fourth-review-of-checks-0.3.md) covers these two changes.
