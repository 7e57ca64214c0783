# Four simulator seeds after the ordering of writes

Four of 100,000 seeds from 270109000 failed on 149ac918. One was a defect of the server, and three were rules that the simulator stated wrongly.

## 270204756: a delayed waiter was queued behind younger ones

The first guess was the node that had been killed in its stop. That was over by then. The link from a waiter's node to the master was held for 1 s, and that node was
also the master's witness. So the master's own, younger waiter was suspended for its registration, and a third node's behind it. When the link returned,
the delayed waiter was sorted with nothing, and appended.

An [earlier fix](bugs/own-request-precedes-held-one.md) sorted the suspended operations with a delayed one only if all were the master's own. That special case is gone:
suspended waiters are now kept in order of arrival, whichever node they come from, and deferred work joins them before they resume.

Test: `DelayedWaiterPrecedesYoungerSuspendedOnesOfSeveralNodes`.

## 270157883: a session outlived its node's lease

The waiter's node was the second to fail, in the middle of a move. Its grant was withheld, and released when its lease ended, as designed. The node then resumed,
and yielded the session before it learned of its eviction. The destination adopted the handles, and failed the waiter with the retryable error.

The promised order ends with the lease of the waiter's node. The checker looked only at the session's last node.

| Option | Verdict |
|---|---|
| Refuse a yield after the source's lease | The client would lose all its locks, instead of one queue position |
| Keep a withheld grant until the death | Later waiters would need a second fence, which breaks P3 |
| **The checker uses the source's lease** | Chosen, and only if that ended before the adoption, and the waiter was not granted |

Test: `SessionThatMovesAfterItsSourcesLeaseLosesOnlyAWithheldGrant`.

## 270109245 and 270135518: a pause between a confirmation and its answer

The logs prove it: each pause began 6 to 11 us after a confirmation, and the answer came 2 to 3 us after the pause. The answer was decided before the read that
found the lease valid, so it is the same as one that the network has delayed. No server can check and send in one step.

The rule now accepts an answer of a dead node only if its clocks stopped, its request began before a read of its lease file, that read preceded the death, and the
node has run for less than 0.2 ms since. `LeaseConfirmationTest` has both sides.

## Seed 411014701 on a7c0c2ef: a hung control loop held a confirmation back

An open began at 23.424 s, and its node's control loop hung at 23.456 s with a lease confirmation in progress. The process was paused from 24.7 s, unseen by its clocks, and fenced at 35.8 s.
The confirmation's counter and the answer came at 40.3 s, 9 us apart. A read after the fence would have failed, so the read preceded the death, and the answer equals one that the network has delayed.
The server is right. The rule counted the 1.2 s of the hang as running time.

It now also accepts an answer if the control loop could not run from that read on, has just resumed, and has then delivered a confirmation. Discounting a hung record loop too would have accepted a server
that decides a request after its death. `LeaseConfirmationTest` has both sides, and the seed passes on that commit with the new rule.

## Seed 284022683 on 4017d904: the creation of an intent log

An injected error failed the commit of a deletion's intent, and the request got `UNEXPECTED_IO_ERROR`, as designed. The first diagnosis, that the rule excuses no error of `fault.log_errors`, was wrong: it
excuses those below `intent-logs/`. This one hit the sync of the cluster directory itself. Earlier errors had kept the node from creating its log, so the commit began with that. The server is right.

The rule now counts an error of the cluster directory too, but only while the caller has no log with synced content. Without that condition, each failed poll of membership would excuse every request in progress.
The seed passes on that commit with the new rule.
