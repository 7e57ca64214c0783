# One version for the whole cluster

## The problem

Each release so far needed all nodes to stop. Links had a range of protocol versions, but nothing used it.

## Options

| Option | Verdict |
|---|---|
| Negotiate per link | A record, a durable backup or a moved session passes through third nodes, and stored data has no link. Rejected |
| Raise the version by itself once every member supports it | No way back, and the last node's upgrade is when an administrator most needs one. Rejected |
| Store each member's range in the view | Lets any node judge a finalization, but adds a stored field that only the master needs. Rejected |
| **A version in the view; heartbeats carry each program's latest; a command raises it** (chosen) | One stored field. The joiner judges its own range, since it is ready only for one generation |

The peers' protocol version and the cluster version are one number, so the first is 4.

The view that raises the version admits no joiner. A joiner's readiness refers to the previous view, so an old program could otherwise
enter the new version. `OldJoinerIsNotAdmittedToTheViewThatFinalizes` sweeps the request over the join.

`buf breaking` would check the schemas, but Debian 12 does not have it. The script compares a list of fields instead.

## Results

The fault scenario restarts nodes five times between the two builds, crashes three, and finalizes: 38,196 operations, no violation, and no
session lost apart from the crashes. The second build is this source with six inserted statements, so it tests the mechanism, not a
release's discipline in using it.
