# What the fault tests found

The recorder and the checker were written from the promises and the user documentation, before
their author read any lock, record or benchmark-checker code. No scenario produced a conflicting
grant, a lost update or lost data. All figures are from a heavily shared host.

## Design

Every write increments the count that its client read, so the history itself orders the writes, and
each rule is a prefix-maximum query; a general linearizability search would be exponential. Share
modes and ranges are both bit masks of properties, so one index serves both. Histories are shared
file mappings, which survive a client's SIGKILL without a system call per request. Defects are
inserted into copies of source files at build time, so the product has no switch for them. Checking
35 million operations, made of copies of a real history, took 39 s of CPU time.

## Defects in the product

**A lock timed out behind a write.** About a dozen of the first 50 scenarios had a 3 ms wait that was
refused with no conflicting lock. It had only been delayed by another handle's I/O reservation, but
a timeout was sent as a cancel. A timeout now makes the waiter non-blocking, so the data master
refuses it only if a lock or a waiter blocks it. If a recovery interrupts that, the client gets the
retryable error. Test: `WriteInProgressDoesNotMakeLockTimeOut`.

**An open that lost a race with a rename caused a sharing violation**, in 2 of 50 scenarios.
Confirming every open at its data master would add a record operation to each; draining all nodes
in every rename would make each save wait for a silent node. The fix costs only in the race:

- An open that was granted on the renamed link succeeds, and follows the file.
- An open that is granted later is on another link. A request that conflicts only with other links
  waits for the opens in progress on all nodes, and tries again. A true conflict between hard
  links pays for that round too.
- At first the second refusal was final, but another rename during the round can produce a new stale
  open. A refusal is now final only if the same blocker has outlasted a round. The file's link count
  cannot replace that test, because a file with hard links has the race too.

The first version followed any link that had been renamed. Simulator seed 120 showed that it could
open a file that was then also deleted, so the link must be found on the storage. Tests:
`OvertakenOpenTest`.

**A delayed non-blocking lock refused a later one** and was then refused itself (`partition-inbound`).
It had been fixed separately by the time of the diagnosis.

**A logon storm did not end.** The first `thousand-processes` run started 30,000 sessions in 12 s, on
cores that the nodes shared with the clients and with compilers. Record loops starved for over 2 s,
the cluster shrank to one node, and two minutes later it had not recovered, with about 200,000
sockets open. Reading the code gave one cause: a node did not notice that a client had closed a
connection whose handshake was still queued, so it polled that socket in every iteration and then
computed the handshake for nobody. It now drops such a connection at once. Test:
`test_abandoned_connection_costs_no_handshake`. That fix alone did not end the storm; see
[overload](overload.md).

## Mistakes in the tests

- The checker reported a logoff that got `USER_SESSION_DELETED` as a lost session. The logoff had
  waited over 2 s for a paused data master, and the client's resume found the session ended, as it had
  asked. The session's grants now count as held until the logoff was sent, as for an answered one.
- The defect "no fencing wait" went undetected once. The runner released the stalled write 0.1 s after
  sending SIGSTOP, without checking that the node had stopped. It now waits for that.

## The second check

A reviewer who had written neither the product nor these tests repeated the check, and added SMB
sessions to the load. It found:

- The logon storm and the convoy on a name lock in [overload](overload.md).
- **An SMB logon was refused during a failback or a join** (`hot-file`, twice in one run). The status
  was `REQUEST_NOT_ACCEPTED`, which is not retryable. The logon now waits up to 5 s. Test:
  `test_logon_waits_for_a_node_that_is_about_to_serve`.
- A mistake in the checker: a waiter that had its interim answer, and ended with the retryable error
  after its timeout, did not count as the cause of a refusal behind it (`storage-stall-one`). It was
  certainly queued, so it counts now. Test: `RetriedLockExplainsARefusalOnlyIfItWasQueued`.
- The defect "no fencing wait" went undetected again: its late write landed between another client's
  read and write, which replaced it. The scenario now has a second round, in which no client runs
  while the write lands.
- The defect "dropped claim" once caused no conflicting grant, probably because its quarter of the
  inode numbers had no contended file. More kills would have let a less sensitive checker pass, so
  instead each node now omits one exclusive lock per recovery, whatever its inode number.

| Earlier change to a test | Verdict |
|---|---|
| At most 40 client processes start at a time | Unjustified: it hid a collapse. Removed |
| A logoff may get `USER_SESSION_DELETED` | Too wide: it excused every lost session whose last request was a logoff. It now needs a native client and the 2 s after which that tries to resume |
| A waiter may lose its position after its timeout, here and in `bench/checker` | Justified: from then on the server may refuse it. A retryable error before the timeout is a violation, which now has a unit test |
| More load and fewer paused clients in the pinned-record and defect scenarios; three rounds of killed masters (43b36ad, 34ba5eb) | Justified: no rule or limit changed, and the product gets more load and more faults |
| The dropped-claim defect affects all files, not a quarter (a9ef1bc) | Unjustified: a cruder defect shows less about the checker. Restored, and detected |
| A session that began at a public address may end with any node (a9ef1bc) | Justified: its client cannot know where failback is moving it. Sessions at fixed addresses keep the strict rule |
| The simulated client follows redirects (4fc5688) | Justified: the protocol requires it of real clients |

| Promise that no test checked | Test |
|---|---|
| P1 to P4 between SMB and native clients, while nodes fail | SMB sessions in every scenario but those of handovers |
| SIGTERM closes SMB sessions and releases their locks, under load | `rolling-restart-smb` |
| 800 clients of one file get right answers while nodes fail | `hot-file` |
| Saturation evicts nobody | `starved-record-loop`, `thousand-processes` |
| Nothing scans a share at a start or in a recovery | `test_neither_a_start_nor_a_recovery_scans_the_share` |
| At the connection limit, only connections without a session are reset | `test_connections_without_a_session_displace_only_each_other` |

## A certain detection of the dropped claim

An arbitrary exclusive lock may be released before anyone contends for it. The defect now drops one claim
in the whole run: node 0's oldest exclusive lock, which is necessarily one that its session holds for life.
After the recovery a client tries every such lock. The scenario takes 5 s.

## ThreadSanitizer's thread leaks

The report was disabled on the assumption that it concerned threads blocked on storage. It concerns only
threads that have finished without being joined: the record loop's threads, and after SIGTERM the
watchdog. They are detached now, and the report is enabled.

## The third check

Another independent reviewer found that the load rarely reached lock delegations or hand-offs: its native
sessions ask for fencing tokens, and its ranges are random. In the new repetitive load each client has one
role. If every client made occasional conflicting requests, all would soon wait for a failed node, and none
would test a delegate that keeps granting while it is cut off. The counters cannot tell delegated locks from
delegated opens, so two new defects show that locks are delegated and handed off.

**Its first run found two holders of one exclusive lock, and a lost update** (`delegation-long-pause`, in
the recovery of a failback). `HandOffs::HandleFreeze` was never called, so an unlock during a freeze sent a
hand-off of the new generation. A member takes a held message as proof that its sender has thawed. The
recovery master therefore thawed a step early, without one node's waiters, of which the first then got the
stale hand-off. Another member stayed frozen until the next view. The simulator's routine seeds had missed
it. Test: `FrozenHolderSendsNoHandOff`. Without the fix, `delegation-slow-recoveries` passed its one run;
it fails now that a node checks that it sends no record message while frozen.

| Change to a test since the second check | Verdict |
|---|---|
| `blocked_files` | Justified, because it is measured without Godwit, but too wide: it also excused failed connections, and locks "behind" later waiters. Both are violations again |
| The dropped claim is the oldest lock, and is probed | As strict: one claim per run instead of one per node and recovery, and the same rule |
| Handles must ask for fencing tokens | The simulator accepted a server that ignored the option; it no longer does. The checker now also covers opens' tokens, and reports equal and missing ones |
| No `assert` on a lock's result (695e34f) | As strict: a refusal or a timeout raises an exception |
| A fixed recovery master in the handover tests (33212e7) | As strict: no expectation changed, and the lost announcement is a further fault |
| The benchmark's reconnecting clients have their own processes (4603ed9) | No answer is checked less, but survivors' latencies are not comparable with earlier ones |
| Blocking locks are queued in a recovery's last step | The checker's allowance is gone: a retryable error before the timeout is always a violation |

## The release check

No history had a deletion, a rename over another file or a forced close. The *replacing* load adds them.
Counts cannot order the files of one name, because a saver need not have read the file that it replaces.
Instead each file has unique content, and keeps the name at least from its first observation until its
last handle's release. Two such intervals must not overlap, and a missing name needs a deletion that no
later file has certainly superseded. A replacing rename counts as an open that shares nothing, so the
existing rules judge its refusals.

| Report | Cause |
|---|---|
| A replacing rename got `DELETE_PENDING`, once in 6,500 (`replacing-kill`) | The product's. A recovery restores a closing handle before its close is repeated, and in between the target was delete-pending without counting as open. It now gives `ACCESS_DENIED`. Test: `ReplacementIsDeniedWhileTheLastHandleOfADeletedFileCloses` |
| A lock was refused without a cause, in 1 of 28 runs on 2 cores (`starved-record-loop`) | The product's. The cause was a waiter that had timed out before it was queued. It got no interim answer, and the next freeze ended it with the retryable error, so to its client it had never existed. Accepting every retried lock as a cause would have weakened the rule; such a waiter now gets its interim answer. Test: `WaiterThatIsQueuedAfterItsTimeoutGetsItsInterimAnswer` |
| A share mode outlived P3's deadline | The new rule's. A session survived a partition that could have ended it, and was force-closed 15 s later |
| A handle was closed although its forced close got `OBJECT_NAME_NOT_FOUND` | The new rule's. The node closed it and was killed 3 ms later, before its answer. Test: `RefusedForcedCloseHasAnEffectOnlyIfANodeFailsBeforeItsAnswer` |

An independent review found that both corrections of the new rules excused too much. The failure of any node
let a refused forced close take effect, and a session that was lost after an unconfirmed one had no deadline.
The failed node must now be the target's, and the deadline is 15 s after the forced close.

Nothing else appeared in about 90 further runs with the new load: in 32 of the older scenarios, on ext4,
which reuses inode numbers, with a MooseFS mount per node, with AddressSanitizer, with 1,024 descriptors,
and in the other migration and recovery modes. The counters of one `delegation-slow-recoveries` run
showed 58,020 delegated grants, 6,589 hand-offs, and 62 accepted and 6 rejected late waiters.

Three further gaps got scenarios, which found nothing: TCP resets of client and peer connections, and,
under the repetitive load, a killed member and a paused master in each recovery step.

### `partition-12-12` with other seeds

**Clients learned of a lost session only after 18 s**, when the partition had ended. The evicted half had
restarted and could not join, so it answered each resume with the retryable error. The C++ client repeats
that request on the same connection, to save a survivor a handshake, and took the end of the attempt for
a slow node: it stayed for 2, 4 and then 8 s at each address. Seed 32 evicts nodes 0 to 9, whose
addresses are consecutive, so a constant 2 s would not have been enough either. Such a node now sets
`is_node_joining`, and the client continues after 250 ms, for one pass over the addresses. A member
without a lease does not set it, because overload would then cause a storm of handshakes. The longest
request fell from 9.2-18.0 s in four runs to 3.9-5.6 s in four. Test:
`DoesNotAskAJoiningNodeAgainBeforeTheNextAddress`.

**The scenario's limit of 48 lost sessions was wrong.** Four of seven runs lost 49, with exactly 12 nodes
evicted: an SMB client failed over to another evicted node, which restarted about 35 ms later. The limit
stood for "only one half dies". The scenario now requires that of the status, and gives the checker that
half and the time of its death, instead of all nodes and the whole partition.

### Results

| Commit | One host | Five hosts | Blocked files | Violations without `blocked_files` |
|---|---|---|---|---|
| `8050e7a` | 70 of 70 scenarios | 883,157 operations in two runs | 7 | 126 |
| `fa73e01` | | 236,138, in a trial of the replacing load | 1 | 27 |
| `628fa85` | 87 of 87, in the first attempt | 277,871, 544,077 and 244,018 | 2, 2 and 0 | 16, 56 and 0 |

A fourth run, with the replacing load and the stricter rules for forced closes of `ad4fd15`, had no violation in
376,050 operations, even without `blocked_files`.

With `blocked_files`, no run had a violation. In one run at `628fa85`, two failures 30 s apart took 7.0 and
7.3 s instead of about 4.2. The agent succeeded at once, but each node was declared dead only 3.7 s after
its eviction. That matches the full wait for a lease whose counter cannot be read. Probably MooseFS blocked
the first node's counter file, and `DeathMonitor` has only one read of the counters in progress; the logs
do not prove it.

## A cleanup after a failed save

One run of `storage-errors` reported `saved_data_lost` for two opens. A replacing rename had taken effect,
and its sync had failed. The client then deleted its temporary file through that handle, which by then had
the document's name. The server did what it was asked; the checker did not count such a deletion. It now
does, from the close on, and only if the history does not show that the rename had no effect. A program that deletes its temporary file by
name is not affected.
