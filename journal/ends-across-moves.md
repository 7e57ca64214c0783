# Ending a session that moves

A logon's previous session, a forced close and a new application instance each ask all members once, since an ID names
no node. A move evades one poll: the destination answers before its import, and the source after its copy.

## Decision

`OwnerPoll` repeats the request until no node's departure count has changed since before it was sent. The inspector had
that rule for native sessions; now all three requests share it. A node counts a departure at its *yield*, when the
destination has a copy, so the source never waits for a failed destination's fence. A node that has a copy marks it as
abandoned at once, and ends it when the move has ended. `tests/model/moved_end.pml` checks this.

## Options that were rejected

- Carrying the mark in the commit misses each request that arrives later. Another message for those would need an answer,
  and so a wait for a destination that can be evicted.
- A list of recently ended IDs on every node needs an expiry time, and a move can wait for a fence without a limit.

During a rolling upgrade, release 0.4.0 reports no count in these polls, so moves away from it keep the old race.
