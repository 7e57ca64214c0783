# The C++ client and the godwit command

These choices come from reasoning and tests; the alternatives were not measured.

## A request that allocates nothing of its own

The load generator needs 30,000 sessions and a million requests a second. A map from request ID to
a callback, with a timeout timer per request, costs allocations and two timer operations each time.
Instead a `Call` is an intrusive list node in the caller's coroutine frame, and a session has one
silence timer that responses do not cancel: at most one timer start per session and second. What
remains per request is Protocol Buffers' own allocations. Responses are matched by a linear search,
which is short unless one session has very many waiting locks.

Handle IDs have a meaning only in their session, so an old ID could name another file after a
failover. Each `Handle` therefore carries the session's epoch, and a stale one fails locally.

While a silent node is not yet declared dead, its 1,250 clients ask the survivors every 100 ms.
With a new connection each time that would be 12,500 TLS handshakes a second; the client repeats
the question on the same connection for 2 s.

## When `godwit lock` ends its command

| Option | Problem |
|---|---|
| On `SessionLost` | That answer exists only after the lock was released |
| At the end of the lease that echoes report | Right for a silent node, but a crashed node's locks are released within milliseconds |
| Also kill when the connection ends | Kills the command for a reset that the session survives |
| Also stop it when the connection ends, then continue or kill it (chosen) | Still a race against the recovery, so the command gets the fencing token |

## Finding a local cluster's processes

A PID file can name a reused PID, and a Unix socket's path is limited to 108 bytes. Each node has a
supervisor that holds a POSIX lock on a file. `F_GETLK` gives its PID, and reading the lock again
after `pidfd_open` proves that the descriptor is the supervisor's. One supervisor per node needs no
protocol for `start-node`, and `PR_SET_PDEATHSIG` ends the node if its supervisor is killed.

## Wrong guesses

- CLI11 splits a positional value of the form `[a,b]`, so `lock PATH -- printf %s [a,b]` ran with
  different arguments. The words after `--` now bypass the parser.
- `start-node` returned when the node called itself active, but `status` through another node still
  said `joining`, with no PID. It now waits for the other members too.
- `put` over an open file uploaded everything and then failed with "access denied", which is what
  Windows answers to that rename. It now probes the destination first.
