# Delegations

## Problem

Pinning made `hot-file` seven times faster than migration, but one thread executed all of its
operations: 24 to 29% of the echo rate, against a target of 50%. In `office-peak`, a request caused
about 1.6 peer messages, and a read of a shared file four.

## Options

Only the last of each table was built; the others were rejected on paper.

| How a conflicting request meets a delegation | Assessment |
|---|---|
| It waits in the record's queue, as behind an I/O reservation | Almost no code for reads. But opens have no queue, and a delegate could overtake a waiter that already has its interim answer |
| The requester recalls, and retries | Loses the order of arrival, which P3 needs during an outage |
| The data master defers only the conflicting batch | A later waiter can get a ticket while the deferred one waits for a silent delegate |
| The data master defers all operations on the record (chosen) | Keeps the order. A recall pauses the record for a round trip, so the policy must make recalls rare |

| Fencing tokens, which no two nodes can order without a message | Assessment |
|---|---|
| Take them from the clocks | Passes every test on one host, and is false across hosts |
| Order only conflicting grants | Enough for most fencing, but weakens a documented guarantee and the checker's rule |
| A handle asks for tokens, and its grants are not delegated (chosen) | The guarantee and the rule are unchanged. SMB has no tokens, so desktops lose nothing |

## Results

24 nodes on 32 cores. Three alternating runs of one commit, with `records.delegations` off and on. The
hypervisor withheld five to six cores from all but the last run, so each rate stands beside its run's echo.

| 1,000 requests/s | Off | On |
|---|---|---|
| `echo` | 245, 377, 408 | 890, 245, 1,510 |
| `hot-file` | 72, 56, 133 | 211, 137, 925 |
| `hot-open` | 65, 55, 100 | 367, 206, 784 |
| `assembly-storm` p99 load time, s | 5.3, 2.9, 5.9 | 1.8, 1.8, 0.32 |
| `office-peak` open p99, ms | 868, 924, 631 | 311, 529, 7.0 |

On a quiet host, the change by itself took `hot-file` from 182,000-261,000 to 641,000 requests/s, and
`hot-open` from 222,000-246,000 to 522,000, in one run with an echo of 896,000.

Traces of 240 clients that lock and unlock, in three quiet runs on one host, in 1,000 requests/s:

| | `always` | Off | On |
|---|---|---|---|
| Warm files, own ranges | 273, 272, 288 | 320, 309, 315 | 477, 472, 481 |
| Warm files, new ranges | 295, 246, 287 | 317, 306, 319 | 312, 307, 310 |
| Moving hot spots | 71, 66, 72 | 275, 258, 277 | 541, 547, 619 |

The nodes' counters show 0.31 round trips per `office-peak` request, instead of about 0.8. By estimate,
a quarter of those fetch the record of a file that nobody has open, and a third are locks on random
bytes, which no policy can predict.

## Costs

- A conflicting request needs the delegate. If that node is silent, the file waits for its eviction,
  as it would for a silent data master. Delegating at the first remote open would save more messages,
  but would extend that to every file that two nodes share; hence the threshold of 8 operations.
- An idle delegation takes a message to return.

The threshold, the penalty of 64 and the idle time of 5 s were not tuned.

## Wrong guesses

- **That a direct-mapped table would do for lock streaks.** Two locks in one slot reset each other for
  ever. With 800 locks in 32,768 slots about ten pairs collide, and the slowest client got 37% of the mean.
- **That an open which a visible handle refuses needs no recall.** An earlier operation of the same
  batch can close that handle. This was noticed before it was built.

## Hand-off

`hot-queue` needs 2.5 echo round trips of about 0.093 ms, but a hand-off through the data master is
four hops. Each row adds to the one above. The runs were not alternated, and other changes to the
request path arrived between them.

| Variant | Median hand-off, ms |
|---|---|
| Before | 0.39-0.40 |
| No interval query for waiters that the last grant blocks | 0.325 |
| The data master names one successor; its node repeats the release at once | 0.273; later 0.226-0.233 |
| The release is repeated only when needed | 0.258-0.281 |
| 16 successors travel with the lock (chosen) | 0.192-0.213 |
| Only the holder's own unanswered releases prevent a hand-off | 0.170 |

Only half of the unlocks were handed off at first, and in the fourth row a quarter. We guessed that the
successor's name arrived too late, and built the list for that reason. The quarter was really a bug that
discarded the name; the half probably came from consecutive waiters on one node, which the last row
addresses. The list stayed, because it needs less state than waiting for each name.

### A defect that the simulator missed

The first hand-off code kept its successors across a freeze, and could then grant one lock twice. Over
10,000 seeds passed, because they made about one hand-off each; a new fault scenario found it in its first
runs. A workload in which all clients queue for one lock now finds that defect in 2 of 20,000 seeds.

### The model

Two double grants had involved hand-offs, so `tests/model/hand_off.pml` now models them. Its *events* are
a cancel or timeout, a holder's shared lock, a delegation with its recall, and the failure of any node.
It found no defect, and neither did a comparison of each of its steps with the code.

| Lock requests | Events | States | Runs in |
|---|---|---|---|
| 4 | 1 | 0.4 million | `scripts/test` |
| 3 | 2 | 0.6 million | `scripts/test` |
| 4 | 3 | 4.2 million | 25 s, once |

Each of five mutations fails. Three of their rules had no scripted test; each new test fails when its
rule is removed from `hand_offs.cc`.

The first version passed without the report, which exposed a gap: one of its three nodes had to hold the
lock first, so no grant named two successors. A lock of the data master's own now lets all three queue.
That version had 5.9 million states with three requests, until a freeze dropped its messages at once and
the events shared one bound.

The model omits migration, a close of a waiting handle, and separate thaws. `InterleavingTest` has all
three, and the second double grant, a hand-off from a frozen node, needed the last.
