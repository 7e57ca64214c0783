# What the simulator found

Seeds are those of the commit of the
time and no longer reproduce. Each regression test was seen to fail without its fix. On commit `8ef0878`,
before release 0.1.0, seeds 540,001 to 640,000 (1,098 simulated hours) passed and reached every required counter.

## Product defects

| Seed | Symptom | Cause | Fix | Regression test |
|---|---|---|---|---|
| 1002 | After a power loss of the storage the cluster never started again | A node acted on a view whose directory sync had failed, and removed its predecessor's file. The power loss undid the view, which would also have repeated a generation | A renewal syncs the log before it reports a new state | `ViewIsDurableBeforeAnyNodeActsOnIt` |
| 13344 | Under `process` fencing a paused node's locks were never released | It was paused between the view that admitted it and its first renewal, so it had no kill timer | A joiner arms the timer too | `NodePausedBeforeItsFirstLeaseIsKilled` |
| 224 | A joiner exited, blaming incoherent storage | The master lost power, and with it the unsynced challenge | The joiner refuses only if that master still answers 500 ms later | `MasterPowerLossAfterChallengeIsNoIncoherence` |
| 1571, 1909 | A healthy node was evicted | A node that resumed from a pause took queued heartbeats for new ones, and preferred a silent peer to its accuser | Just after a pause it waits for new reports | `ResumedMasterDoesNotPreferDeadNodeToItsAccuser` |
| 5366 | The same | The master acted on a report about a node that had just resumed | A member that is heard is evicted only if the reports persist for two heartbeats | `OutdatedReportEvictsNobody` |
| 5437 | A session expired up to 100 ms early | The interval in which a pause began counted in full | One more interval of slack | `PauseDoesNotShortenTimeout` |
| 5236 | A waiter was granted 1.9 s after its timeout, and after later requests | The data master applied the cancel, its answer was lost, and the recovery restored the waiter | A cancelled waiter ends at the freeze | `RecoveryDoesNotRestoreWaiterWhoseCancelWasApplied` |
| 12844 | A refusal without a conflict | The previous fix: a waiter queued by one recovery and granted at its thaw was refused at the next freeze | It gets the retryable status | `GrantLostToSecondRecoveryIsNoRefusal` |
| 2072 | A session ended just after a successful resume, and its client got no further answer | The resume came in time, but waited 3 s for a move whose destination had died. The timeout expired meanwhile, and the abort let both proceed | The timeout stops while a session is quiesced | `ResumeThatWaitsForAnAbortedMoveKeepsTheSession` |
| 10998 | A healthy node was evicted during a handover | It withheld its recovery report for a destination whose storage had stalled, and the recovery master blamed both | A member that withholds its report says so, and is blamed only if no other is late | `SourceIsNotEvictedForAwaitingADestinationThatCannotReadTheView` |
| 77813 | A healthy node was evicted after two others had been paused | The longer wait after a pause (seed 1571) shrank back after 1.5 s, and the accused had resumed just before | A wait keeps the longer delay | `ResumedMasterKeepsTheAccuserOfANodeThatResumesLater` |
| 126100 | An open created a file and then failed with an I/O error | Another open of that name had lost its descriptors while it waited. The storage had no birth times and reused the inode number, so it took the new file for the old one, and preceded its creator | A new creation marker identifies another file | `RevokedOpenDoesNotPrecedeTheCreatorOfAFileWithTheSameInodeNumber` |
| 152098 | A node was evicted 11 s after it had recovered from a pause | A joiner's takeover was paused for 19 s during its append | [Below](#a-delayed-takeover) | `DelayedTakeoverDoesNotEvictMemberThatHasRecovered` |
| 178697 | A healthy node was evicted as a paused one resumed | The wait of seed 5366 had already elapsed for another failed link, so an outdated report counted at once | Each further member restarts the wait | `ConfirmedReportDoesNotConfirmOutdatedOne` |
| 186787 | A use after free | An abandoned handle is not synced. While its close set delete-pending, the cache began to sync and evict its descriptor | The close waits for that call too | `CloseWaitsForEvictionThatStartsDuringIt` |

A wrong guess: seed 1002 looked like a missing sync of the incarnation file's name. That sync existed.

No seed showed conflicting grants, lost data or a late write.

## A delayed takeover

A member's delayed proposal is voided by the view that evicts its proposer. Nothing voided a non-member's.

| Option | Verdict |
|---|---|
| Date the eviction from the proposal, in the checker | The healthy node would still lose its sessions |
| A deadline in the proposer | It can be paused between the check and `link()` |
| A new view after each suspension | A recovery after every storage outage |
| **The master repeats the current state after each suspension** | One log entry, and no new generation |

That alone is not enough: the proposer loses, reads the new state, and proposes again from its old
observation. Each new state therefore restarts the 4 s.

## A delayed eviction

Seeds 1,033,829 and 1,090,238 evicted a member 8 s after it had recovered, because a stall of the master's storage
delayed the append. The member had repeated the state as it should, and had lost. That looked like success: some
later state exists. But it had missed a state during its suspension, and lost to the very state on which the
eviction was based.

- The member now repeats a state that it has read after its suspension. Repeating until it wins would cost N entries and
  N squared attempts after an outage of the whole storage.
- A member that is evicted for a partition is never suspended, and voids nothing. So the proposer also withdraws its
  proposal before the link, when its plan changes or its lease expires. That happens in 25 of 3,000 seeds. A stall
  inside `link()` itself cannot be withdrawn.

Both have a `DelayedEvictionTest`.

Seed 1,052,950 was the checker's error. A clone took over a cluster of one node and was powered off. No agent can fence
it without cutting the only node's power, so the node rightly waits for the `.dead` file. The simulated administrator
created that only on network storage, and now does after a clone too.

## Where the simulated client was wrong

Two seeds reported "a move lost a session". The check was right and is unchanged. The client waited
for a silent source, while the client libraries ask other nodes.

- Seed 1996: the source was paused after its commit, and the client came 27 s after the import. The
  session had expired 21 s after the source's death, which looked like a breach of the 15 s promise.
  It is none: the session belonged to a live node, and the simulator's follow timeout is 20 s.
- Seed 4770: a disconnected session moved, and its resume then waited on the source's hung event loop.

The client now resumes on its own clock, and asks every node, also while its session is quiesced. That
exposes more nodes to the check that none reports a live session as lost
(`SessionsOutliveASourceThatIsPausedBeyondTheFollowTimeout`).

## Where the checker was wrong

- A cancel request always succeeds, so that answer from a dead node states nothing.
- The 15 s check blamed a restarted node for a pause of its previous incarnation.
- A read or write that waits behind a delayed lock, and is refused in the end, can make a later
  waiter time out (seed 26952). It is an earlier conflicting waiter, and now counts as one.
- A lock request without a timeout waits while I/O on its range is in progress, and refuses later
  requests meanwhile. A recovery restarts it, and it can then be refused itself (seed 5687). The
  checker accepts it as a cause only in that case. Strictly, that history has no linearization; it
  would have one if such requests kept a ticket.

### Independent review

These four relaxations were reviewed against the promises by a model that had not written them.

| Relaxation | Verdict |
|---|---|
| Cancel | Kept. The answer is constant and conveys no grant or data. The cancelled lock request has its own answer, which is still checked |
| 15 s check | Kept. It skips only faults that began before the incarnation's admission, when it held no lock. An incarnation that stops is checked regardless of faults |
| Refused read or write | Kept. It is an earlier conflicting request, so request order (P3) requires the wait. It justifies only a timeout, which must still not be early |
| Restarted lock request | Tightened. It hid a wrong answer: an immediate refusal without any holder or waiter. The lock table now delays such requests instead, so a restarted request justifies only a later waiter's timeout, like a read or write (`DetectsImmediateRefusalCausedByRefusedRequest`). Seeds 1 to 6,000 show no violation |

The review also found the defect of seed 1002 in the address assigner. After an append whose sync
failed, the master read its own entry back and announced it. A power loss of the storage could then
undo an assignment that was in force. The assigner now syncs an assignment that it reads
(`AssignmentIsDurableBeforeAnyNodeActsOnIt`, which fails without the fix).

## The checkers can fail

Each defect was put into the server in turn, and seeds were run from 1.

| Defect | First failing seed | Reported as |
|---|---|---|
| No wait for fencing | 7 | Two holders of an address |
| Recovery drops range claims | 3 | Conflict with a grant |
| Recovery ignores tickets | 3 | Overtaken waiter |
| Recovery ignores arrival times | 828 | Overtaken waiter |
| No sync of written data | 45 | Lost increment |
| Reads ignore a prepared transaction | 87 | Wrong persistent read |
| The lease never expires on the record loop | 3 | Answer from a dead node |
| Suspicion after 1.6 s | 228 | Eviction without a fault |
| Suspicion after 16 s | 41 | Locks not released in 15 s |

Ignoring arrival times first passed 1,500 seeds: the history read a node's generation before the
thaw had updated it, so waiters queued by a recovery were not recognized as such.

## Ending a job in a crash

A crash first unwound each job's fiber with an exception. That terminated the simulator when a job was
suspended in a destructor that unlinks a temporary file. A crash now abandons the fiber, as a kill
does, and leaks what the job had allocated.

## A reused inode number

A node was killed just after a replacing rename. Another created a file with the replaced file's inode
number, whose record still had the dead node's entry. Its retries ended after 0.7 s with an I/O error.
A creation now waits for the recovery (`CreationOutlastsAFailedNodesOpenOfItsInodeNumber`).

The same wait could deadlock (seed 1,085,063). A witness had adopted a deletion that its origin completed, and
the new file had the same name and inode number. Its creator held the name and waited for the record, in which
the adopted handle waited for the name. Releasing the name would have been worse: without birth times the adopter
then removes the new file. A waiting creator now holds a second lock, from which the adopter learns that its file
is gone (`AdoptedDeletionSparesANewFileWithTheSameNameAndInodeNumber`).

## Absence on a fenced mount

One `cephfs-*` run answered a deletion with `OBJECT_NAME_NOT_FOUND` on a `ceph-fuse` mount that had just been
fenced. The guess was its cache of absent names. Calls in a loop across a fence showed a second cause: lookups then fail with
`ESHUTDOWN`, but every `getattr` with `ENOENT`, and a stat by name is one of each. `statfs` and `fsync` kept
succeeding, so they prove nothing. Reading `ceph.dir.rentries` always asks the metadata server, and now follows each
result of absence (`FencedMountNeverDeniesThatANameExists`).

## Open findings

None. Seeds 1,000,000 to 1,099,999 at `658f644` had no conflicting grant, lost data or overtaken waiter. The four that
failed are described above.
