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
