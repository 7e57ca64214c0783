# Recover from claims, not from the highest sequence number

## How CTDB does it

A CTDB record has one data master and a record sequence number (RSN). The RSN counts changes of
ownership, not writes, and the data master's is always the highest. A node that gives a record away
keeps its old copy. After a failure, the recovery master pulls every copy from every node, keeps the
highest RSN for each key, and pushes the result to all nodes with itself as data master.

That needs no replication, for a subtle reason. A process edits only its own entries, and only while
its node is the data master. Each survivor therefore still has a copy that includes its last edit,
and every copy with a higher RSN descends from that one. What is lost with a dead node are edits to
the dead node's own entries.

## Why that is not enough

| We need | Why the highest RSN fails |
|---|---|
| A FIFO queue in the record | An unlock on one node grants another node's waiter. If the data master then dies, the highest surviving copy lacks an acknowledged grant |
| Forwarding for hot records | The same, for every operation |
| Closed files to stay closed | Deleting the newest, empty copy while an older one exists restores the old entries. CTDB has fixed variants of this several times |
| A paused node to be harmless | RSNs diverge once a node is excluded, and CTDB's generations are unordered, so a stale copy can win |
| A dead node's locks to be released | CTDB's records are opaque to recovery; dead entries are removed only when a request trips over them |

## Options

1. Keep copies, and send the origin a versioned copy before it answers. Every grant then costs a
   transfer of the whole record, which is what forwarding is meant to avoid.
2. Replicate each record to a backup node. Local operations gain a round trip, and two simultaneous
   failures lose grants.
3. Let each node keep its own clients' entries (claims), and rebuild records from them. No extra
   message, any number of failures, and no stale copies at all. It costs a second in-memory copy of
   each entry.

We chose 3 by argument; the others were not built. The version, now (generation, RSN), increases
with every operation. It no longer decides what is true after a failure, only where the record goes,
and it serves as fencing token and queue ticket.

## Other departures

- **Three hops instead of four.** CTDB routes a migrating record through the location master. We send
  it straight to the requester and notify the location master in parallel, so it crosses the network
  once. Two races follow. Notices can be reordered, which the sequence number resolves. A request can
  overtake the record; the directory remembers which batch the record answered, so the destination
  knows exactly when to wait. A first idea, waiting whenever the destination has any request in flight
  for the key, can deadlock: a node's own request can come back to it through a stale directory entry.
- **Location hints on migration.** A request that reaches no data master is queued behind all
  ticketed ones. If it was stuck behind a dead *location* master, later requests on the live data
  master overtake it for the whole outage. So a migration tells every node that has the file open,
  and a lock request involves no third node.
- **Barriers between members.** The first four recovery steps end with all-to-all marks, not with a
  round trip to the recovery master. The master observes the same marks, evicts a stalled member and
  orders the thaw.
- **Closing is two-phase when a link has shared state.** With one phase, a close whose reply is lost
  leaves a claim that no longer receives updates. A recovery could then restore a deletion that was
  since revoked, and unlink the file. For the same reason, an open that sees an unfinished update
  helps to propagate it.

## A wrong guess

The range table resolves its queue in one pass, on the assumption that a grant never affects an
earlier waiter. The comparison with a naive model failed on its first case. Two kinds of grant could
turn an earlier waiter's delay into a conflict: a lock that overtook a delayed I/O reservation, and a
shared lock that overtook its own handle's exclusive request. Locks now wait behind both.
