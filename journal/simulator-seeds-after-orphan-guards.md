# New simulator seeds after the orphan guards and directory leases

Each author had run a few thousand seeds without a failure. About 5,500 more from 560000000, and then 82,000 from 561000000, found these. Both runs ended at a seed that crashed.

| Seeds | Report | Cause | State |
|---|---|---|---|
| 560005461 | Freed memory was used | The release of an idle claim started a storage call on a handle that a move then discarded | Fixed, with a unit test |
| 561000139, 561050021, 561069461, 561000148 | A write lease was restored after another open; a cached read was stale | A guard examined its record only before each operation. An implied record loses an entry with its claim, so the guard missed the master's own client | Fixed, with tests in `orphan_guard_test.cc`. A guard that arrived in another node's report also missed a write that the new master's client had completed earlier in that takeover, and now loses its read caching then |
| 561016790, 561029721 | A reconnection changed a lease | The simulated client executed an acknowledgement after its session had ended, which the SMB front end does not | The client is corrected; the rule is unchanged |
| 561011821, 561013130, 561029015, 561032555 | A stat found a deleted file | In the two that were traced, a move's destination lost power before its intent was durable, and the source then ended its own intent | Fixed, with `HandoverOfDeletionTest` |
| 561082071 | `map::at` in `GetYieldedClaims` | A node that had returned did not await a later joiner's report | Fixed, with `ReturningNodeAwaitsTheReportOfALaterJoiner` |

## The takeover without its joiner

The four views at once were a wrong guess. A paused node learned of its absence before it had read the view that admitted another node, so its takeover awaited only the earlier
participants: "a joiner has no claims yet". The others still held it absent, and granted the joiner's opens. The abort was the harmless outcome. Between the last
awaited marker and the joiner's report, the node served those buckets without the joiner's claims, and the directed test got two conflicting opens.

Every unserved takeover could await each joiner, but a joiner that fails at once would then delay the takeover of a dead node's buckets until its lease ends. Only an inactive node does it.

## The lost deletion

Wrong guesses were the stat that asks only the directory's master, and the probe that is answered without a record. The failing stats took the older path, and the seeds fail without that probe's shortcut.

| Option | Result |
|---|---|
| The destination logs the deletion before it adopts the handle | A cancellation that precedes an append need not end it, so a crash could restore a cancelled deletion. It also misses a deletion that begins after the commit |
| The source restores the deletion from its own intent at the destination's death | No other node waits for a live node's log, so a client could open and save the file before that restoration |
| The source opens the link once more when it logs a deletion of a yielded handle | That open would run inside the acknowledgement of a notice, and can wait for the notice's sender |
| An adoption leaves a closing entry of the source, if the link has a state | A deletion can begin later, and a copy from the source's other handle could become stale (`ENTRY_ONLY_WITH_LINK_STATE`) |
| It always does, and a takeover restores that entry even from a void claim | Chosen. The source stays an opener, so every existing rule applies. It already sent that close, so a move has no further message |

`moved_deletion.pml` models it. Three of the test's eight cases failed before, with 2 to 10 of 16 deletions lost. 4,000 new seeds pass.

## A joiner that refused to serve

In seed 600003894 two joiners took a challenge that a fenced master had lost for proof of an incoherent mount. A failed proof counted once the master's
lease counter was 4 above its value at the failure, but after a partition that value was seconds old, and one heartbeat passed it. A joiner now counts
the advances that it sees. The two tests of that rule had become vacuous: the challenge is a direct write, so the loss of the master's cache no longer lost it.

## Two seeds that the rule for persistent handles rejects

In seeds 700028680 and 700075637, on f60bce47, a node hangs or pauses, its client notices that 4 to 5 s later, and reconnects after another 8 s. By their logs a conflict
has ended the handle just before, 12 s after the node's last heartbeat, as documented. `MustSurviveFailure` counts its 10 s from the loss of the connection instead. The rule is unchanged.

In all, 85,000 seeds from 700000000 ran on f60bce47, and 65,000 from 710000000 on e3ade9ac. Five failed. The logs of 700081604 and 710063775 also show a conflict before the
reconnection; their times were not compared with the 12 s. In 710054301 a virtual machine pauses just after the read that confirms its lease, and answers an earlier request
0.7 ms after it resumes. Its later calls were fenced, so that read preceded its death; `MayAnswer` allows such an answer only 0.2 ms. That rule is unchanged too.

After the change for a degraded master, a run from 720000000 reached its time limit after more than 15,000 seeds. Seed 720015848 fails with and without that change, with the
same trace hash: it makes no progress in virtual time. Its profile shows the simulated client's `ResumeMovedSession` in a loop. That was not traced further.
