# Moving sessions without losing a grant

## Problem

CTDB moves an address by resetting its connections, so a failback or a rolling restart costs healthy
clients their locks. Our first version avoided that by never moving an address in use, which made
maintenance impossible. A session's claims must count on exactly one node in every recovery, and an
entry ID names its origin, so a record cannot simply be told of a new owner.

## Options

None of the rejected options was built; they were rejected by reasoning.

| Option | Why not |
|---|---|
| Change each entry's origin at its data master while serving | One operation per claim, racing with migration and grants. A failure half way leaves a session on two nodes |
| Copy everything during a freeze, and name the move in the view | The cluster is frozen while files are synced and shares opened. Once the view is appended, a death of the destination loses sessions that a healthy source still has |
| **Copy while serving; commit with one message and its answer, at any freeze** | Chosen |

The log entry proved unnecessary. No member passes a recovery's first step without every member's
report, so two nodes that withhold their reports can settle the ownership between themselves, and a
view that declares one of them dead settles it for the other. The source therefore keeps the sessions
until the answer, and continues them if the destination dies. The price is one round trip in the
frozen time, and one recovery per move.

## What the plan missed

- **Waiters are decided during the copy.** A quiesced session withholds the outcome, and the commit
  carries it. The new node has no request to answer until the client repeats it, so an imported waiter
  runs by itself and the repeated request adopts it.
- **Directory renames.** The destination can confirm that it has no handle below a directory, and the
  source can do so after the move. The destination now refuses an import below a rename barrier. That
  happened 7 times in the 1,566 commits of the first 1,000 simulator seeds.
- **A lost notice.** The C++ client stays 2 s at each node that answers "retry", so a search of 48
  addresses would outlast its 60 s timeout. Each recovery now announces the moved sessions, and any node
  redirects. For the same reason no node reports a session as lost while it is frozen.
- **Requests during the copy.** The first front end did not stop reading, so a `mkdir` ran on both
  nodes. The tests with idle sessions passed; one with requests in progress failed at once. Starting a
  request in a quiesced session is now a checked invariant.

## Other choices

- Sessions move before their address, to the destination's fixed address. In the other order, removing
  the address from the interface breaks the connection that must carry the notice.
- A holder that is asked for an address in use refuses, and vacates it in the background. Delaying its
  answer would leave the other addresses of that round without a holder.
- A drain outlasts a restart, unlike `ctdb disable`: a reboot in the middle of a repair must not bring
  clients back.
- A node is added by reloading the configuration, as in CTDB, not through the log: the files must list
  it anyway for the next start, and fence parameters can contain passwords.

## Rolling restart at full size

All 24 nodes were restarted with SIGTERM, one every 2 to 3 s, under `office-peak` with 30,000 clients
and 120,000 handles, on one 32-core host. Neither run had an error, a lost session or a violation.

| Offered requests/s | Answered requests/s | Open p99 |
|--:|--:|--:|
| 30,000, with other load on the host | 29,982 | 0.73 s |
| 150,000 | 129,506 | 15 s |

We blamed the recoveries, several per restart, of 90 to 310 ms. But between them the median was 2 ms
while the p99 stayed at 4 s: all 1,250 sessions went to the node that took their address, and twice its
load saturated its record loop. Sessions beyond 64 are now spread over all nodes.

| Single runs at 150,000 requests/s | Restarts | Open p99 | Recoveries per restart |
|---|--:|--:|--:|
| One destination, with other load on the host | 4 | 3.2 s | 5 |
| Spread | 4 | 0.47 s | 10 |
| The destination also answers all sources together, on another host | 24 | 0.41 s | 6.5 |

The last run answered 149,984 requests/s. Most of the remaining tail follows the return of 1,250
sessions at once, whose TLS handshakes all go to one node.
