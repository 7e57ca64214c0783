# The independent check after the redesign of writes, deletions, saves and handles

A model that had written none of the server listed the promises from the manual, recorded clients while nodes failed, and reviewed the changed tests.

## Promises and their rules

| Promise | Rules | Program | Can fail |
|---|---|---|---|
| P1: no conflicting share modes or locks | `share_mode_conflict`, `lock_conflict` | `check_promises.py` | Mutations |
| P2: a grant stays until its release or its node's death | `lock_not_enforced`, `session_lost_without_fault`, `reconnection_refused` | The same | Mutations, 0.3.0 |
| P3: release within 15 s, and request order | `late_release`, `late_answer`, `waiter_overtaken`, `refusal_without_cause` | The same | Mutations, except `late_release` |
| P4: delays and retryable errors only | `unexpected_status`, `early_timeout` | The same | Mutations |
| P5: ordered, visible transactions | `commit_not_visible`, `transaction_order` | The same | Mutations |
| Saved data stays; changes are visible through every node; leases break first | `written_data_lost`, `late_write`, `stale_value`, `open_beside_lease` | The same | Mutations |
| A write never lands after a later overlapping change | `write_after_later_write` | `check_continuity.py` | Mutation, 0.3.0 |
| An append lands once, and in order | `append_lost_or_repeated`, `append_out_of_order` | The same | Mutations |
| An acknowledged deletion, cancellation or rename survives any crash, and a replay spares the name's next file | `name_change_lost`, `name_change_not_visible` | The same | Mutations |
| A save of several steps publishes no private document | `private_document_opened` | The same | Mutation, 0.3.0 |
| A durable handle's share mode and lock outlast a reset, drain or stop | `handle_lost_in_reset`, `handle_lost_in_planned_stop`, `durable_grant_not_enforced` | The same | Mutations; the first two on 0.3.0 |
| A stop without `--force` releases no lock | `lock_released_by_stop` | The same | Mutation, 0.3.0 |

Answers alone cannot order an unanswered write: it is concurrent with everything after it. So the load also records when the FUSE storage has blocked it, or when
a logon that names its session was answered. Each node needs its own mount for that, because the kernel serializes the writes of an inode within one.

Not recorded here: the Linux kernel's client, CephFS, NFS, a power loss of the storage, pauses that no clock shows, more than five nodes, deletions of directories, and saves that take over 90 s.

## Runs

Five nodes on one host with 32 cores, on tmpfs or FUSE over it. The load average includes other programs. Every run with a verdict is listed; the last six are of the final server code.

| Commit | Program and arguments | Load average | Requests | Faults | Violations |
|---|---|--:|--:|--:|---|
| c5d05f01 | `continuity --fuse --seed 7001 --episodes ...` | 160 | 9,591 | 9 | `handle_lost_in_planned_stop=2`, `handle_lost_in_reset=8`, `private_document_opened=19`, `write_after_later_write=18` |
| c5d05f01 | `promises --seed 7013 --episodes ...` | 144 | 362,660 | 23 | `reconnection_refused=128` |
| c5d05f01 | `continuity --seed 7014 --episodes ...` | 96 | 65,197 | 15 | `handle_lost_in_planned_stop=13`, `handle_lost_in_reset=35`, `lock_released_by_stop=4`, `private_document_opened=83` |
| 3998f89a | `continuity --fuse --seed 7002` | 157 | 40,261 | 29 | `handle_lost_in_planned_stop=13`, `handle_lost_in_reset=27` |
| 383ef737 | `continuity --seed 7003` | 196 | 116,230 | 47 | `handle_lost_in_reset=8` |
| 383ef737 | `continuity --fuse --seed 7004` | 180 | 56,429 | 35 | `handle_lost_in_reset=7` |
| 383ef737 | `promises --seed 7005` | 218 | 486,236 | 61 | None |
| a2dd9183 | `continuity --fuse --seed 7006` | 348 | 70,161 | 37 | None; 19 locks lost as in finding 1, which the manual then allowed |
| a2dd9183 | `continuity --seed 7007 --fencing resume` | 528 | 87,672 | 36 | None; 5 locks lost as in finding 1, which the manual then allowed |
| a2dd9183 | `promises --seed 7008 --fuse --fencing command` | 891 | 550,150 | 54 | None |
| a2dd9183 | `continuity --fuse --seed 7009` | 279 | 64,647 | 26 | None; 5 locks lost as in finding 1, which the manual then allowed |
| a2dd9183 | `promises --seed 7010`, on streams | 335 | 644,229 | 41 | None |
| e99a333c | `continuity --seed 7011 --episodes ...` | 233 | 165,594 | 99 | None; 9 locks lost as in finding 1, which the manual then allowed |
| e99a333c | `promises --seed 7012 --fencing resume --mutations` | 277 | 1,494,476 | 78 | None |
| 2ae510f9 | `continuity --seed 7015` | 109 | 191,753 | 48 | None |
| 2ae510f9 | `promises --seed 7016 --mutations` | 36 | 1,389,700 | 100 | None |
| 2ae510f9 | `continuity --fuse --seed 7017` | 53 | 91,868 | 30 | None |
| 0e6a2101 | `promises --seed 7102 --mutations` | 9 | 1,678,894 | 60 | None |
| 0e6a2101 | `continuity --seed 7103` | 11 | 167,004 | 44 | None |
| 0e6a2101 | `promises --seed 7104 --fuse --fencing command` | 9 | 1,086,126 | 27 | None |
| 0e6a2101 | `promises --seed 7105`, on streams | 15 | 711,536 | 28 | None |
| 0e6a2101 | `continuity --fuse --seed 7101` | 12 | 72,973 | 29 | None |
| 0e6a2101 | `promises --seed 7106 --fencing resume` | 34 | 550,924 | 39 | None |

3998f89a preceded the redesign of handles. No run had a late answer, whatever the host's load. Seed 7102's longest release was 15.4 s from the start of a 45% packet loss,
but that holder had been answered 0.2 s earlier, so its node was alive.

Two more runs ended before their first fault. The first of seed 7001 gave each node its own FUSE mount under `process` fencing. Those mounts share no file locks, so the nodes kept proving
each other dead. The first of seed 7101 called the fault injector without a new argument.

## Findings

| | Finding | State |
|---|---|---|
| 1 | After a reset, another client's first open closed a durable handle that had write caching and an acknowledged lock, and got that lock | Fixed in 076e6824. The rule no longer excuses it |
| 2 | A file that was restored directly on the storage during a crash of all nodes got the cached pages of a Linux client that had never written it. 0.3.0 refused those. Found by the cases that a new test omitted | Fixed in 791b83a9 |
| 3 | After a reset, another client's first conflicting open closes an unlocked deny-write handle, as in Windows: 25 of 105 such resets in the final runs | Stays. `guarantees.md` now counts it as a release |
| 4 | A private file could not be deleted on a full volume after a restart | Addressed by 86e2a6dc, and not confirmed here: with no free page at all, a node does not start, as in 0.3.0 |
| 5 | `check_promises.py`'s `lock_released_by_stop` had no mutation, and passed on 0.3.0, because its clients unlocked within 5 s | The role `locker` holds for 8 s, and fails there. f4393836 also delays that load's unlocks |

`check_promises.py` now names a cause for each refused reconnection. Its broadest is any death during a move or of two nodes: 114 refusals beside 1,057 reconnections in two final runs.
It only counts a waiter that is overtaken before its interim answer. In the four histories examined, each such case overlapped a fault, mostly a drain or stop that delayed new locks.

## Review of the changed tests

These assert less than before:

| Test | Change |
|---|---|
| The simulator's `MayBeWithdrawn` | A move may withdraw any request without an interim answer after 100 ms, and the later ones of its session. Before, it needed an unfenced node or a directory's rename |
| The simulator's "a reconnection changed a lease" | Read and handle caching may end in more kinds of disconnection. It also excuses every refusal beside a stop, which only `tests/promises` demands |
| The simulator's count of an address's holders | It omits an evicted node whose clocks omitted a pause, which is a new fault |
| `rolling-restart-smb` | It forces the drain after 6 s, because a stop now waits for locks. `locker` covers the unforced stop |
| `SimultaneousCrashTest` | One survivor of five, with one view or several, became one of three with separate views |
| `SaveOnNfsNeedsNoSpaceOnTheClusterVolume` | It frees space after a crash of all nodes. The README lists that issue |
| `test_deletions_free_space_...` | The close reports an error if the log cannot be written |
| `test_a_program_that_reads_through_a_nodes_mount_sees_its_writes` | It passes only with `client_oc=false` |
| The expected failures of a delegate's request order, of two failed fencing members, and of an unprivileged daemon after a `chmod` | They assert documented limits, not the original expectation |

The other reversals follow from the new rules: a save gets the intersection, an append changes no byte, overlapping writes wait, a logon awaits an eviction, and a lost Linux handle is refused at its
reconnection. One costs users something: an unrelated file that its user gives a private name within 90 s becomes private, and so does a shared document that it replaces.

# The independent check after entry locks, the data cache and connection moves

Again a model that had written none of the server did it. It had about 25 minutes, so the runs are short.

## New rules

`check_continuity.py --moves` connects its SMB clients to the public addresses, and keeps the roles for late writes, appends, deletions and saves.

| Promise | Rules | Can fail |
|---|---|---|
| A drain or stop ends no session at a public address | `session_lost_in_move` | Mutation, d67061ef |
| The share mode and lock of a handle that is not durable outlast a move | `durable_grant_not_enforced` in the role `holder` | Mutation |
| A cached read, and a compound's read or stat, show the last confirmed change. An open for data shows a direct one | `stale_data`, `stale_size`, `existing_file_not_found`, `torn_read` | Mutations; the defect `ignored-direct-write`; finding 2 |
| One of several creations, renames and links gets a name, in any case | `name_without_one_winner` | Mutation |
| A directory with an open file below it is not renamed | `directory_in_use_renamed`, `existing_directory_not_found` | Mutations |

`check_promises.py` now excuses a lost session at a public address only beside a failure. In both programs, a failure of another node than the holder can still excuse one.
The checker of `scripts/fault-test` still has no rule for an unlocked write that lands late; `write_after_later_write` now covers those through moves too.

Not recorded here: replayed requests, joins of new nodes, CephFS, NFS, the Linux kernel's client, exclusive shares, degraded nodes, and rate limits or DFS under faults.

## Runs

Five nodes on tmpfs or FUSE over it, at a load average of 44 to 92. Every run with a verdict is listed. f54cdcde is the final server code.

| Commit | Program and arguments | Requests | Faults | Violations |
|---|---|--:|--:|---|
| d67061ef | Control: `continuity --moves --seed 8008 --episodes drain` | 43,718 | 5 | `session_lost_in_move=25` |
| 91f5d301 | Control with `ignored-direct-write`: `continuity --moves --fuse --seed 8007 --episodes ...` | 93,787 | 14 | `stale_data=219`, `torn_read=2` |
| 641aa2ab | `continuity --moves --seed 8001 --episodes ...` | 15,890 | 7 | None |
| 641aa2ab | `continuity --moves --fuse --seed 8002` | 4,589 | 2 | 25 by errors of the load |
| 641aa2ab | `promises --seed 8003 --mutations --episodes ...` | 396,435 | 54 | None |
| 641aa2ab | `continuity --moves --fuse --seed 8004` | 101,895 | 34 | 1,266 by errors of the load, and one torn read |
| 641aa2ab | `continuity --moves --fuse --seed 8005 --episodes ...`, without failures | 190,237 | 40 | Two torn reads. No session was lost |
| 392dea15 | `continuity --moves --seed 8006` | 215,440 | 55 | None |
| 1b54a4bc | `continuity --moves --fuse --seed 8101` | 154,767 | 33 | `torn_read=1` |
| 1b54a4bc | `promises --seed 8102 --mutations` | 838,976 | 52 | None |
| 1b54a4bc | `continuity --fuse --seed 8103` | 87,962 | 25 | None |
| c715151d | `continuity --moves --fuse --seed 8104` | 119,034 | 32 | None |
| c715151d | `promises --seed 8105 --fuse --fencing command` | 268,558 | 27 | None |
| c715151d | `continuity --seed 8106` | 94,646 | 34 | None |
| f54cdcde | `continuity --moves --fuse --seed 8201 --episodes ...` | 152,247 | 24 | None |
| f54cdcde | `promises --seed 8202 --fuse --fencing command` | 429,002 | 32 | None |

The load of seeds 8001 to 8004 expected what the manual does not promise: that a directly created directory, or a direct change's size in a stat, is visible at once, and that an open file
can be replaced directly. It now avoids those three.

On c715151d, `rolling-upgrade`, `rolling-restart-smb`, `late-write-agent`, `names-kill-cached` and `handover-source-killed-smb` passed with seed 8110. No simulator seed failed: 500 from 880000000
on 91f5d301, 600 from 1000880000000 on 189e7d8f, and 1,000 from 881000000 on c715151d.

## Findings

| | Finding | State |
|---|---|---|
| 1 | A creation that failed late [removed the data that another client had saved](bugs/failed-creation-removes-open-file.md). Traced from seed 411008305, and reproduced with real processes, also on d67061ef | Fixed in 831969b8 |
| 2 | A read of `old` beside a write of `new text` returns `old text`, although each storage call is atomic: `ReadFile` continued a short read if the file had grown. d67061ef does that too | Fixed in f54cdcde |
| 3 | Setting the same private entries on a saved directory, or adding one reader, published everything below it | Fixed in 189e7d8f |
| 4 | A directory that takes a private file's name stays public, and a share below a restricted directory ignores the restriction | Known issues |
| 5 | A handle of a written named stream kept its connection from moving | Already fixed in c93ed031 |
| 6 | An echo waited 15 s behind a write of its connection that a rate limit delayed | Follows from the order of a connection's requests, but `overload.md` calls echoes exempt |

The load did not find [the outdated size of a moved handle](bugs/moved-handle-reads-outdated-size.md), which the simulator did.

Seed 411014701 on a7c0c2ef looks like an error of the checker. The open began at 23.424 s, the control loop hung at 23.456 s with a confirmation in progress, and the fence followed at 35.8 s.
A later read would have failed, so that answer equals one that the network has delayed. The log omits the read itself, and the rule is unchanged.

## Review of the changed tests

These assert less than before:

| Test | Change |
|---|---|
| The simulator's `MayAnswer` | A dead node may answer within 0.2 ms of its own time after a confirmation that followed the request and preceded its death. No client can tell that from a delay, and a test shows that an unconfirmed answer still fails |
| The simulator's "overtook a waiter" | A moved waiter that was not granted may be overtaken once its source's lease has ended before the adoption. That is the existing limit of request order |
| The simulator's `IsHealthy` | A degraded node is not healthy, so the final check waits longer. It excuses no answer |
| The simulator's `MustReconnect` | A failure during a move excuses a lost durable handle. This is a new loss, and a known issue |
| `OwnerRunsOtherWorkDuringABacklogOfInput` | A timer may wait 20 ms behind input, instead of 16 frames |
| `AsksAnotherPeerOnceTheWitnessIsSuspected` | A lookup waits for the suspicion, 300 ms, instead of 20 ms |
| 17 modules and two more tests of SMB disconnections | They run with moves off, so their cases of blocked storage, late deletions and lost leases do not cover the default at a public address |
| `entry_locks.pml` | The model was rewritten, and four of its mutations were replaced by others. They were not compared |

The other replacements are as strict or stricter. A simulated fence now discards an ended process's dirty pages, as an eviction does; only a mount's fence does that.

# The independent check after persistent handles, directory leases and balancing

## New rules

| Promise | Rules | Can fail |
|---|---|---|
| A cached listing's lease is broken within 20 round trips of its client, at least 2 s | `directory_lease_not_broken` | Mutation; the defects `unbroken-directory-lease` and `unclaimed-write` |
| Stats, listings and compounds show each confirmed write, save and deletion; a delete-pending name does not open | `stale_entry`, `deleted_file_opened` | Mutations; `unclaimed-write` |
| One node's failure, also in any step of a move, ends no handle that nobody needs; one of two reconnections wins | `handle_lost`, `handle_reconnected_twice` | Mutations; `outdated-backup` |
| A persistent grant is enforced for 11 s after its node's failure, and released within 15 s | `durable_grant_not_enforced`, `persistent_grant_released_early`, `late_release` | Mutations; `outdated-backup` |
| A deleted file is in the recycle bin or has its name | `deleted_file_not_in_recycle_bin` | Mutation |
| A stream's lease is broken like a file's | Those of files, with `LOAD_STREAM_NAME` | Mutations |

No change follows while a cached listing is stale, because its break would hide a missing one.

Not recorded: the kernel's and Windows' clients, CephFS, the witness service, renames and deletions of leased directories, the bin's privacy and expiry, and more than five nodes.

## Runs

Five nodes on one busy host, on tmpfs or FUSE over it. The faults include each `node enable` and, with `--failover`, each logged suspicion.

| Commit | Program and arguments | Requests | Faults | Violations |
|---|---|--:|--:|---|
| 8a6cf3e0 | 19 runs | 7,178,006 | 859 | `handle_lost=7`, `session_lost_in_move=5`, `directory_lease_not_broken=5` |
| e7cec564 | 8 runs | 4,857,880 | 673 | `late_answer=4`, caused by the load |
| f5207801 | `promises --seed 4301 --once --mutations` | 1,164,803 | 72 | None |
| f5207801 | `promises --seed 4302 --once --fuse --fencing command`, with persistent handles | 932,291 | 76 | None |
| f5207801 | `continuity --seed 4303 --failover --recycle-bin` | 427,304 | 55 | None; 15 handles lost in failures of several nodes |
| f5207801 | `continuity --seed 4304 --failover --fuse --exclusive --storage-delay 0.0005` | 328,909 | 70 | None; 38 such handles, 35 of them in blocked storage calls |
| f5207801 | `promises --seed 4305`, on streams | 574,034 | 47 | None |
| f5207801 | `continuity --seed 4306 --moves --fuse --storage-delay 0.0005` | 140,635 | 37 | None |
| f5207801 | `continuity --seed 4307 --recycle-bin` | 141,092 | 39 | None |
| f5207801 | `continuity --seed 4308 --failover`, with only stops, drains and balancing | 238,457 | 77 | None |

## Findings

| Observation on 8a6cf3e0 | Outcome |
|---|---|
| Three nodes that were killed within 1 ms lost up to 34 of 120 idle handles, whenever their deaths came in separate views | The promise was withdrawn. It is a known issue, and the checker counts it |
| A stop disconnected 5 sessions at public addresses, because their destination had begun to stop 15 ms earlier | Fixed |
| A node that was cut off kept its clients' directory leases until its restart, 2.4 s after a change | Fixed |
| Beside a failed link, a directory's break came up to 4.5 s late | The manual now says so, and the checker counts it |

On e7cec564 four opens waited for 16 to 25 s. That was the load's fault: it had abandoned a persistent handle after an unanswered close.

## Review of the changed tests and of the limits

The replaced tests are as strict or stricter, apart from these:

| Test | Change |
|---|---|
| The simulator's `MayAnswer` | It also accepts an answer whose confirmation a hung control loop has held back. No client can tell that from a delay, and a test has the other side |
| The simulator's "impossible status" | An injected error of the cluster directory excuses a failed change while the node has no intent log. That is narrow, but has no test of its own |
| The simulator's "a reconnection changed a lease" | It accepts any caching of a persistent handle with an unacknowledged break, also more than before |
| `explain_refusal` | For a while, any second fault excused a lost handle, also packet loss beside another node's death. It is narrow again |

`godwit-slow-storage` still delays each call: the fastest of 4,000 took 0.525 ms with polling, and 0.548 ms without.

[The limits](limits-of-failover.md) hold for this design. Three arguments do not exclude a better server:

| Limit | Gap |
|---|---|
| A lost interim answer | The survivors' input equals that of a lost request only because the later request's interim answer does not name the waiters ahead of it |
| An agent without `reboot` | If it has `off` and `on`, those make a power cycle. The argument holds for a cluster of one |
| A silent CephFS reader | It needs the release to be a change of the file system. A vote of the nodes, or a RADOS object, would not wait for that reader |

# The independent check after multichannel and the guards' copies

## New rules

With `--channels`, each SMB session spreads its requests over three channels, resets some, discards breaks with them, and replays what was unanswered.
It also delays a write on its channel until the replay has succeeded. All rules of `--moves` and `--failover` apply to those sessions too.

| Promise | Rules | Can fail |
|---|---|---|
| A replayed open, lock, unlock or write takes effect once, and leaves no second handle | `replay_changed_status`, `replay_changed_data` | Mutations; the control 5511; finding 3 |
| A lost channel's write never follows its replay | `late_write_accepted` | Mutation; the control 5511 |
| A lost channel's break is repeated, and cached writes precede the other client's open | `break_lost`, `replay_changed_data` | Mutations |
| All channels move together, a binding succeeds, each response uses its request's channel, and no nonce repeats | `session_lost_in_move`, `binding_refused`, `response_without_request`, `nonce_repeated` | Mutations; finding 2 |
| A handle survives a second or simultaneous crash | `handle_lost`; a quarter of the holders now return after 4 to 8 s | Mutation; the control 5512 |
| Simultaneous first writes keep the creation time, and set the archive attribute | `creation_time_changed`, `archive_attribute_missing` | Mutations |
| An idle writer's close shows every confirmed write | `write_missing_from_size` | Mutation |
| A cached value of a file that is over 30 s old hides no direct change | `direct_change_not_visible`, `direct_permissions_ignored` | Mutations |

A deletion whose handle's move fails has only the existing `name_change_lost`, under kills in the steps of a move. Write caching beside a handle that removes its name
has only `open_beside_lease`. No load aims at either race. No counter shows that one call has confirmed a value; the load only meets the conditions for that.

Not recorded: the kernel's and Windows' clients, signed channels without encryption, SMB 3.1.1, a silent channel, replays of listings and watches, multichannel in a mixed cluster,
Ceph's own fencing under leases, NFS, joins on network storage, and more than seven nodes.

## Runs

Five nodes on one host, at a load average of 27 to 87. Every run with a verdict is listed. e3ade9ac is the final server code.

| Commit | Program and arguments | Requests | Faults | Violations |
|---|---|--:|--:|---|
| Before 1495c661 | Control: `continuity --failover --seed 5512`, with only multiple kills | 150,362 | 7 | `handle_lost=1` |
| 24424c3d | Control whose client sends no replay flag or sequences: `continuity --moves --channels --seed 5511` | 58,824 | 10 | 152, among them `late_write_accepted=61` and `replay_changed_status=68` |
| 24424c3d | `continuity --failover --seed 5501` | 460,518 | 43 | None |
| 24424c3d | `continuity --moves --fuse --storage-delay 0.0005 --seed 5502` | 198,668 | 40 | `stale_data=2`: finding 1 |
| 24424c3d | `continuity --moves --channels --seed 5503` | 59,967 | 7 | 1,113 by an error of the rule, which took an unencrypted lease break for a repeated nonce |
| 24424c3d | `continuity --moves --channels --fuse --seed 5504` | 161,205 | 32 | `binding_refused=1`: finding 2 |
| 24424c3d | `promises --fuse --fencing command --seed 5505` | 711,045 | 52 | None |
| 24424c3d | `continuity --failover --channels --seed 5507`, with joins | 275,919 | 26 | `binding_refused=2`: finding 2 |
| 24424c3d | `continuity --attributes --fuse --seed 5509` | 70,784 | 24 | None |
| 24424c3d | `continuity --failover --channels --cephfs --seed 5510` | 158,520 | 29 | None |
| 24424c3d | `continuity --failover --seed 5513`, with joins and multiple kills | 283,270 | 34 | None |
| 5f267b38 | `continuity --moves --channels --cephfs --seed 5514` | 177,960 | 30 | `torn_read=3`: finding 5 |
| 5f267b38 | `promises --once --seed 5601`, with persistent handles | 1,600,838 | 70 | `late_answer=4`: finding 6 |
| c6e9607d | `continuity --moves --fuse --storage-delay 0.0005 --seed 5602` | 137,432 | 33 | None |
| c6e9607d | `continuity --moves --channels --fuse --seed 5603` | 225,311 | 38 | None |
| c6e9607d | `continuity --attributes --fuse --seed 5604` | 54,582 | 32 | None |
| c6e9607d | `continuity --fuse --seed 5605` | 51,134 | 27 | None |
| c6e9607d | `continuity --failover --channels --seed 5606` | 508,839 | 62 | `replay_changed_status=1`: finding 3. `session_lost_in_move=1`: see below |
| c6e9607d | `continuity --failover --recycle-bin --seed 5607` | 282,256 | 25 | None |
| c6e9607d | `promises --fuse --fencing command --seed 5608` | 529,320 | 31 | None |
| e3ade9ac | `continuity --moves --channels --seed 5701`, with only stops and drains | 352,080 | 86 | None |
| e3ade9ac | `continuity --moves --channels --fuse --seed 5702` | 203,137 | 30 | None |
| e3ade9ac | `continuity --attributes --fuse --seed 5703` | 68,904 | 39 | None |
| e3ade9ac | `continuity --failover --channels --cephfs --seed 5704` | 212,615 | 28 | None |
| e3ade9ac | `continuity --failover --channels --seed 5705` | 518,982 | 57 | `directory_lease_not_broken=1`: finding 4 |
| e3ade9ac | `promises --once --mutations --seed 5706` | 1,610,550 | 73 | None |
| e3ade9ac | `continuity --failover --seed 5707`, with joins and multiple kills | 254,494 | 17 | None |
| e3ade9ac | `promises --fuse --fencing command --seed 5708` | 708,359 | 28 | None |

Seeds 5506 and 5508 ended with an exception of the new load. In 5507, 5510, 5605, 5607 and 5707, up to three mutations of older rules were not detected; other runs detected each of them.
On e3ade9ac, `rolling-upgrade`, `promises-persistent` and `promises-restarts` passed with seed 5710, and so did 600 simulator seeds from 5700000000.

The final runs had 53,324 bindings, 34,361 lost channels, 3,539 discarded breaks, 772 replayed opens and 2,946 refused late writes. The rules only count these:

| In the final runs | Count | Because |
|---|--:|---|
| Sessions that ended after they had lost a channel | 33 | A move was logged within 1 s, and a frozen channel's loss ends its session. After seed 5606, a kill in a move counts too, because its node logs none |
| Handles that were refused for a conflict, beside 369 reconnections | 109 | Another client needed them |
| Handles that were lost in a failure of several nodes | 8 | Seven had changed or moved, or the cluster had, in the 5 s before. One met four failures |

The last excuse is wide: it also covered 7 of the 8 such losses of the control 5512.

## Findings

| | Finding | State |
|---|---|---|
| 1 | A file has `old`, a handle that may cache it is open, and a direct write stores `new text`. A read returned `new`: the data cache cut new content to the old size | Fixed in c6e9607d. The load of a file's last block now takes a `getattr` besides its `read`, which `budget_test` does not count |
| 2 | A binding within milliseconds of its session's move got `USER_SESSION_DELETED`: 3 of 18,636 | Fixed in 5bfee7a8; none of 53,324 since. In between, seeds 5510 to 5606 only counted it |
| 3 | A replayed open that overtook its original got `DUPLICATE_OBJECTID`, and the original's handle stayed until the session's end | Fixed in e3ade9ac |
| 4 | In a partition of two nodes from three, one of the two acknowledged a rename. A client of the others got its directory's break 2.5 s later, at the eviction | The known issue of failed links, which now names this case. The rule still reports it |
| 5 | On `ceph-fuse`, an unlocked read beside an extending write returned the old content with the new size | The storage does that: 892 of 2,122 direct reads were torn without Godwit. So `--moves --cephfs` can report it |
| 6 | Four opens waited 17 to 18 s for a persistent handle, whose client had disconnected and returned 18.6 s later | The manual allows it. The load repeats a failed logon at the same node, probably the degraded one. It is unchanged, and only `LOAD_PERSISTENT_HANDLES` is affected |

## Review of the changed tests

These assert less than before:

| Test | Change |
|---|---|
| `daemon_crash` in `check_promises.py` | It excuses exit code 1 if the line after `started:` is a stale file handle. That is narrow, but does not require an injected error |
| `OpenOfAnUndoneNameDoesNotFollowALaterRename` | It no longer stalls the open's creation, and only one of its 16 seeds must reach the stall. Each keeps the final assertions |
| `StorageOutageAtThePlannedViewEvictsNobody` | It unlocks after 60 s instead of 30 s, so no longer during the failback, which its client can follow 12 s late |
| `exhaust_reserve` | A command may also fail with more than five files, if it has used them up. With five or fewer it is stricter. It is only a set-up |
| The simulator's reconnections | A fifth now start after 8 s, so more exceed the 10 s within which a handle must survive. `MustSurviveFailure` itself is stricter, but few seeds reach its case of several failures, and no required counter shows that |
| `test_defect_is_detected` and two tests of `benchmark.py` | They are skipped under the sanitizers |

These are as strict or stricter: `explain_loss`, `triple_kill`, the two expected failures that now pass, the two seeds of known issues that directed tests replace, `OrphanGuardTest`,
`OpenTableTest`, `AdmissionTest`, the test of channels during moves, and the simulator's worker processes. The other removed lines are renamings.
