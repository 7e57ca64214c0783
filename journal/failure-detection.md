# Whom to evict, and when

**Problem.** A silent node must be declared dead within 4.5 s, a 2 s pause must evict nobody, and a
partial partition must evict the fewest nodes. The scripted cases are in `tests/unit/membership`.

## Decisions

- **Two thresholds.** The links of one fault reach the 3 s timeout one by one, over a heartbeat
  interval. Deciding on the first would make "X hears nobody" look like one failed link, and could
  evict its healthy end. So heartbeats also list the peers silent for 1.5 s. The side that stays is
  chosen on those links, and a node outside it is evicted only once one of its links reaches 3 s.
- **Greedy choice of the side.** The largest fully connected side is a maximum independent set of
  the failed links. The minimum-degree heuristic is exact for isolated nodes and for clean splits.
- **Silence is measured on a clock that stops while the observer does not run.** Otherwise a node
  that resumes would suspect everyone before it has read its sockets.
- **A joiner must get answers from every member.** With only the master checked, a node evicted for
  one failed link would return at once, and the next eviction could hit the link's other end.
- **A reboot is inferred only from the node's own earlier files.** The design accepted a new boot ID
  on the same host as proof of death. Cloned virtual machines share a host ID, and would have
  declared each other dead.
- **All-to-all heartbeats.** By arithmetic, a node sends 92 a second at 24 members and 254 at 128.
  Gossip would send fewer, but reports no individual link and detects later. Not built.

## What the tests found

- Losing 23 of 24 hosts under `command` fencing missed 4.5 s: the minority's wait and the 500 ms in
  which an evicted node may restart itself added up. The agent now starts at the latest when the
  lease has ended.
- A master whose storage stalled missed its 7 s limit on several hosts. Its heartbeats were on time,
  so nobody had read its counter, and the lease wait began only at the eviction. Suspended peers are
  now polled too.
- A request for a new view was never cleared, and produced views without end.
- A restarted daemon crashed when a heartbeat arrived before it had set its receiver. The simulated
  network dropped such datagrams and hid the bug; it no longer does.

## A report needs evidence that the link has failed

**Problem.** Node C reports "B is silent". Node A hears both, concludes that their link has failed, and may evict C. But A's "I hear B" and C's report
are from different times. Three checks had been added for that, all on A's clock: a wait for new reports, a longer one after a pause of A, and a later heartbeat
of B. They failed when A's clock omitted its pause, so that B's queued heartbeats seemed new, and B then resumed just before A's decision.

**Rule.** Broadcast heartbeats are numbered. A node relays the latest number that it has from each node that a peer reports. C thus learns whether B has sent
what it has not received, and says so. Without that evidence, its report makes B evictable only for nodes that do not hear B either. Queued heartbeats
prove nothing, because C has received them too. The gap must be two, because a pause can interrupt one broadcast.

| Option | Verdict |
|---|---|
| A challenge that both ends echo, in two rounds | Not built: up to 1 s more for each real link failure, or n squared broadcasts if it is answered at once |
| Every heartbeat carries a vector clock | Not built: the same evidence, but n entries in every idle heartbeat |
| **Relay only for reported nodes** | Chosen. The evidence arrives between 1.5 and 3 s, so it delays nothing |

The longer wait after a pause is deleted. A report about A itself can have no such evidence if C hears nobody, so the wait for new reports stays, and
now needs a new heartbeat of both ends. `RandomPausesEvictOnlyNodesThatPauseForLong` failed for 41 of 3,000 seeds before, and for none afterwards.
