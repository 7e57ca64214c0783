# Who goes first on a busy node

## The problem

Requests started in their order of arrival, 16 per I/O loop and iteration. Under overload an unlock waited as long as an open, although
it would have freed something. A user with many connections got as many shares, and one user's 256 requests could fill the storage's queue.

## Where a backlog waits

| Option | Verdict |
|---|---|
| In the I/O loop's queue, as before | It holds opaque callbacks, so nothing can pass |
| In the node, reading everything | Unbounded memory, and reordering within a connection breaks a write that precedes its unlock |
| **One held frame per connection** | Chosen. The rest stays in the read-ahead and the socket. An urgent frame behind an ordinary one of its own connection waits for that one's turn |

The scheduler needs to know when an iteration of the event loop ends. A timer in each iteration would cost a system call per wake-up at a low load.
So a turn's timer starts only with its 32nd frame, or when a frame is held. A frame that starts at once costs one reading of the clock and a few comparisons.

## Limiting one user

A quota per turn bounds the processor time between two steps of another user's request, but not the queue in the storage or at a master.

| Limit on requests in progress | Verdict |
|---|---|
| A fixed one, always | A sole user, such as a nightly backup or a benchmark, would lose most of a network storage's throughput |
| A base, plus what all others have in progress | Two floods raise each other's limit without end |
| The bandwidth-delay product, probed as in BBR | Fits any storage, but needs a base latency. A user's requests take 20 us to 100 ms, so the estimate can be wrong a hundredfold. Not built |
| **8, and only beside other active users** | Chosen. The cost: on storage with 5 ms per call, one user gets 1,600 requests/s from a node by day. `--concurrent-requests` raises it |

Eight requests that wait for a lease break or a silent node must not stop their user. If none ends for 10 ms, they stop counting. A first design subtracted a
count of stalled requests; for a flood that never falls again, so each request now remembers the stall in which it began.

## The overload signal

The age of the oldest held frame is a metric, but does not feed the flag that lengthens the peers' timeouts. Peers are served before any client frame, so a backlog of clients
does not make their messages late, and the flag would only slow failure detection fivefold at the worst moment. The round trips of [degraded nodes](degraded-nodes.md) measure the peers' input.

## Not done

The caches of names are plain LRU lists. Their entries also expire when idle, after 60 and 120 s, which bounds what a scan can occupy, but no rule protects another user's entries from it.
TLS handshakes keep their own budget on the I/O loops, of up to half of an iteration.
