# Waiters that arrive at the end of a recovery

## Problem

In 5 of 13 benchmark runs, one or two of over 100 waiters were granted after a later one. The guess
was the retryable error that a blocking request got between a recovery's Queue step and its thaw.
A run with a trace in the client library confirmed it. The overtaken request was sent 27 ms before the
thaw, had its refusal after 40 ms, and was queued after 151 ms. The next one, sent 50 ms after it, was
queued 22 ms earlier. The error was permitted, but the libraries hide it, so a user saw a wrong order.

## Options

No finite number of rounds delivers all waiters, because more arrive during the last one. Only the
chosen option was built.

| Option | Verdict |
|---|---|
| Hold a late request, and submit it at the thaw | If the last step stalls, all nodes submit together, in any order. The model finds that |
| Give it an arrival ticket at once | A node that thaws late would overtake a waiter that already has its interim answer. The model finds that too |
| Repeat the Queue step while it is slow | Prolongs the freeze under load, and only shortens the interval |
| Order every queue by arrival time | Clock error could then overtake an interim answer |
| Let a frozen router send batches | Only four batches per node and key can be in flight |
| **Offer it to its data master at once** | Chosen. A frozen data master accepts its ticket; a thawed one rejects it, and it is sent as usual |

Three more rules are needed. Each is a mutation of `tests/model/waiter_order.pml`, which has 1.4
million states, and has a script in `waiter_order_test.cc`.

- A rejection thaws the origin. The recovery master may have died between two of its thaw messages.
- A frozen data master that holds a thawed node's message thaws before it handles an offer, which
  would otherwise overtake that message.
- Arrival tickets follow the last generation in which *any* member thawed. The design had the origin's
  own, which was right only because a node that had missed a thaw refused all waiters.

## A wrong assumption

The second rule assumes that only a thawed node sends record messages, and so did the model. An
overloaded `failover` run then had six overtaken waiters, which one recovery had lost and the next had
restored, and opens that stalled for 2 s, until the rejoin. Reading the code gave one cause for both.
A freeze can come between an open's refusal and the resumption of its task, which then asked the
blocker's origin to confirm it. A dead origin never answered; that defect was older, and the immediate
rejoin had hidden it. A live one took the query for a thaw, and left a step early, which could also
lose claims. Such an open is now repeated, and a frozen node that sends a record message aborts;
`refusal_test.cc` covers both. 2,000 simulator seeds had found neither.

## What remains

The model's first property, that a request keeps its position once it has reached the data master, was
too strong. If a freeze discards its ticket on the way back, a later request whose ticket did arrive
precedes it. Likewise, a request at a frozen node follows one at a node that has not yet seen the view.
Both intervals are the delay of one message, as when two requests race without any recovery; before
views were [announced](failover-latency.md), the second was up to 360 ms on MooseFS.

## A replaced master that resumes with a view

Simulator seed 63092936 of release 0.3.0: three requests waited at one master for a silent node's bound. That master was paused, its buckets moved, and it
resumed with the view that ended the bound, ahead of the announcement of the move. It queued all three in the right order. The other origins dropped its
outdated answers, so only its own client had a position, and the takeover granted that one first, although it had been sent 0.26 s later.

The reorder window already kept a paused master from queueing before it has read its backlog, but it covered no suspended waiter, and only a late message opened it. It now covers both, and also opens when a
view or takeover resumes work and no peer message has arrived for 50 ms. That can delay such a waiter by 10 ms in an idle cluster.
The test is `KeepsRequestOrderWhenAReplacedMasterResumesWithAView`.

An interim answer that a failed link loses [still costs the position](bugs/suspected-limits-of-failover.md). A takeover would have to hold a restored waiter back until
each unanswered request with an earlier arrival time has run. Those can be suspended behind it, so that needs a model for deadlocks, and it makes the promised order depend on the clocks.
