# The cost and order of a lock queue

## Problem

A read-only user got nodes evicted with one request for 16,384 shared locks over its own 65,536 exclusive
ones: each range visited all of those. Every grant also passed over the whole queue, and compared each waiter
with all before it. And a reader that always locked its next range before it unlocked the last starved a writer.

## What was built

- The interval tree has a summary per subtree (only owner, lowest rank, lowest version), so a search skips what
  its filter would reject. The ranges of one request are sorted, so that no entry is visited twice.
- A waiter names one cause, and is woken only when that ends.

| Choice of the cause | Worst case for k waiters behind n causes |
|---|---|
| The conflicting lock | k per grant, in an ordinary queue of writers |
| The nearest earlier waiter | n * k, if those are cancelled latest first |
| The first hit on the treap's descent, which is pseudo-random (chosen) | k log n on average, in any order |

Only the last was built; the others are reasoned. The tests count steps for 30,000 waiters. The table needs no
busy state while woken waiters remain, because they stay in its indexes, so nothing overtakes them.

## Which locks let a session pass a waiter

| A lock's position is | Result |
|---|---|
| The end of the queue at its grant (chosen) | A holder that came from the queue could not stack a shared lock on its exclusive one, which is how applications downgrade. Four hand-off tests showed it. So a downgrade passes all waiters; it cannot chain |
| That of its own request | Tried, because it is simpler and exact for hand-offs. But a grant then changes the decision on the session's other waiters, and 30,000 writers of one session took 423 million steps instead of under 900,000 |

A request is refused for a deadlock only because of locks that its session held when it arrived. A later grant
would otherwise refuse the independent requests of a client with several threads.

## Order after a pause

A paused master reads its backlog peer by peer. Inserting late waiters by their origins' clocks was rejected:
a lagging clock looks like a delay, and would overtake a waiter that has its interim answer. The master instead
withholds the answers for 10 to 50 ms and sorts. Waiters bypass the pipeline's depth, or the fifth of a node would miss that window.

## What remains

- One request of 16,384 ranges is still a single step on each of its nodes, and takes tens of milliseconds.
- A request is linear in the waiters that its own session lets it pass, and a refused open in the file's opens.
- Discarding or exporting a record with a million locks, at a view, is a single step.
- A lock now takes three tree nodes instead of two, because of the index by session.
