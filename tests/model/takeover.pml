/*
 * Takeovers at a suspicion, for three nodes and one key with one exclusive lock that every node
 * requests and none releases. Any node can suspect any other at any time, and a suspect returns as
 * soon as it learns of that.
 *
 * The location master is the lowest present node. A node receives a peer's announcement, report
 * and contributions together, and skips the peer's earlier states. Grants and acknowledgements
 * travel separately.
 *
 * With DEGRADATION, a node can also raise its own counter by 2. While that is 2 modulo 4, the node
 * is degraded: it is the master only if all present nodes are degraded.
 *
 * Checked: one holder; no report that conflicts with a grant; and that each of two holders knows the
 * other's lock, on which it would rely after evicting that node. Not modelled: progress; views,
 * migration and waiters, which records.pml has; scopes of several strengths; and the timing of
 * suspicions. Activation has no mutation.
 */
#define NO_REGISTRATION 1
#define OUTDATED_MASTER_ACKNOWLEDGED 2
#define RECORD_NOT_RETAINED 3
#define REGISTRATION_NOT_RETAINED 4
#define INCOMPLETE_BOUNDS_USED 5
#define BOUND_IGNORED 6
#define OUTDATED_GRANT_ACCEPTED 7
#define COMMIT_WITHOUT_RECOVERY 8
#define OTHER_CONTRIBUTION_REPLACES_EVICTION 9
#define DEGRADED_NODE_COUNTS_AS_MASTER 10
#ifndef MUTATION
#define MUTATION 0
#endif
#ifndef DEGRADATION
#define DEGRADATION 0
#endif
#ifndef SUSPICION_COUNT
#define SUSPICION_COUNT 2
#endif

#define NODE_COUNT 3
#define NONE NODE_COUNT
#define ALL_NODES ((1 << NODE_COUNT) - 1)
#define BIT(node) (1 << (node))
#define MAX(first, second) (first > second -> first : second)
#define PAIR(first, second) ((first) * NODE_COUNT + (second))
#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1))
#define FIRST(set) (set & 1 -> 0 : (set & 2 -> 1 : (set & 4 -> 2 : NONE)))

/* A node's presence counters have four bits each. Here an even counter means present. */
#define COUNTER(node, other) (counters[node] >> 4 * (other) & 15)
#if DEGRADATION
#define DEGRADED(node) (counters[node] >> 1 & 1 | counters[node] >> 4 & 2 | counters[node] >> 7 & 4)
#define PREFERRED(node) (present[node] & ~DEGRADED(node))
#define MASTER(node) FIRST((PREFERRED(node) -> PREFERRED(node) : present[node]))
#define LOWEST_MOVER(node) (MUTATION == DEGRADED_NODE_COUNTS_AS_MASTER -> FIRST(present[node]) : \
                            (PREFERRED(node) -> MASTER(node) : NODE_COUNT - 1))
#else
#define MASTER(node) FIRST(present[node])
#define LOWEST_MOVER(node) MASTER(node)
#endif
#define BUCKET_MASK(node) ((16 << 4 * LOWEST_MOVER(node)) - 1)
#define HAS_SAME_BUCKET(node, peer) (((counters[node] ^ counters[peer]) & BUCKET_MASK(node)) == 0)

mtype = { WAITING, HOLDING };

int counters[NODE_COUNT];
byte present[NODE_COUNT] = ALL_NODES, active_nodes[NODE_COUNT] = ALL_NODES;
byte missing_markers[NODE_COUNT];  /* For the node's current counters. */
int committed_counters;
byte suspicion_count;

/* As an origin. */
mtype claim[NODE_COUNT] = WAITING;
bool has_grant_in_flight[NODE_COUNT];

/* As a location master. */
byte holder[NODE_COUNT] = NONE, missing_reports[NODE_COUNT], witness[NODE_COUNT];
bool is_serving[NODE_COUNT];
bool is_registering[NODE_COUNT], has_acknowledgement_in_flight[NODE_COUNT];
bool is_registered[NODE_COUNT];

/* The BoundTable, as sets of nodes. The arrays of pairs are indexed by node and absent node. */
byte bounds[NODE_COUNT], registrations[NODE_COUNT], complete[NODE_COUNT];
byte holders[NODE_COUNT] = ALL_NODES;
bool needs_eviction[NODE_COUNT];
byte absence_holders[NODE_COUNT * NODE_COUNT];  /* Zero if no contributions suffice. */
byte contributors[NODE_COUNT * NODE_COUNT];
byte awaits_eviction[NODE_COUNT];  /* The absent nodes of which a contribution needs an eviction. */

hidden int merged, changed_counters;
hidden byte other, changed, candidates, needed;

inline HoldLock() {
  for (other : 0 .. NODE_COUNT - 1) { assert(claim[other] != HOLDING) }
  claim[self] = HOLDING
}

/* `needed` has the nodes whose contributions suffice. */
inline CompleteBounds(node) {
  if
  :: needed != 0 && (needed & ~contributors[PAIR(self, node)]) == 0 &&
     ((awaits_eviction[self] & BIT(node)) == 0 || MUTATION == OTHER_CONTRIBUTION_REPLACES_EVICTION) ->
     complete[self] = complete[self] | BIT(node); contributors[PAIR(self, node)] = 0
  :: else
  fi
}

inline ServeTakeovers() {
  candidates = (MUTATION == INCOMPLETE_BOUNDS_USED -> ~present[self] : complete[self]);
  is_serving[self] = MASTER(self) == self &&
                     (is_serving[self] || (missing_reports[self] & ~candidates) == 0);
  if
  :: (missing_markers[self] & ~candidates) == 0 -> active_nodes[self] = present[self]
  :: else
  fi
}

inline MoveBucket() {
  if
  :: holder[self] != NONE && holder[self] != self && MUTATION != RECORD_NOT_RETAINED ->
     bounds[self] = bounds[self] | BIT(holder[self])
  :: else
  fi;
  has_grant_in_flight[self] = has_grant_in_flight[self] && MUTATION == OUTDATED_GRANT_ACCEPTED;
  is_serving[self] = false; is_registered[self] = false;
  is_registering[self] = MASTER(self) == self && claim[self] == HOLDING;
  holder[self] = (is_registering[self] -> self : NONE);
  missing_reports[self] = (MASTER(self) == self -> ALL_NODES & ~BIT(self) : 0)
}

inline StartAbsence(node) {
  bounds[self] = bounds[self] | (holder[self] == node -> BIT(node) : 0);
  absence_holders[PAIR(self, node)] = (needs_eviction[self] -> 0 : holders[self] | changed);
  contributors[PAIR(self, node)] = BIT(self) | BIT(node);
  awaits_eviction[self] = awaits_eviction[self] | (needs_eviction[self] -> BIT(node) : 0);
  needed = absence_holders[PAIR(self, node)]; CompleteBounds(node)
}

/* Replaces the node's counters by `merged`, in which it makes itself present. */
inline ChangeCounters() {
  merged = merged + ((merged >> 4 * self & 1) << 4 * self);
  changed_counters = merged ^ counters[self];
  candidates = (changed_counters & BUCKET_MASK(self)) != 0;
  counters[self] = merged; present[self] = 0; changed = 0;
  for (other : 0 .. NODE_COUNT - 1) {
    present[self] = present[self] | (COUNTER(self, other) & 1 -> 0 : BIT(other));
    changed = changed | (changed_counters >> 4 * other & 15 -> BIT(other) : 0)
  }
  bounds[self] = bounds[self] | (MUTATION == REGISTRATION_NOT_RETAINED -> 0 : registrations[self]);
  registrations[self] = 0; has_acknowledgement_in_flight[self] = false;
  if
  :: candidates -> MoveBucket()
  :: else
  fi;
  active_nodes[self] = active_nodes[self] & ~changed; complete[self] = complete[self] & ~changed;
  awaits_eviction[self] = awaits_eviction[self] & ~changed;
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: changed & BIT(other) & ~present[self] -> StartAbsence(other)
    :: changed & BIT(other) & present[self] ->
       absence_holders[PAIR(self, other)] = 0; contributors[PAIR(self, other)] = 0
    :: else
    fi
  }
  holders[self] = holders[self] | changed | present[self];
  needs_eviction[self] = needs_eviction[self] || COUNT(present[self]) <= 2;
  missing_markers[self] = ALL_NODES & ~BIT(self);
  candidates = present[self] & ~BIT(self);
  candidates = (candidates & active_nodes[self] -> candidates & active_nodes[self] : candidates);
  witness[self] = (MASTER(self) == self -> FIRST(candidates) : NONE)
}

inline ReceiveState(peer) {
  merged = 0;
  for (other : 0 .. NODE_COUNT - 1) {
    merged = merged | MAX(COUNTER(self, other), COUNTER(peer, other)) << 4 * other
  }
  if
  :: merged != counters[self] -> ChangeCounters()
  :: else
  fi;
  if
  :: missing_reports[self] & BIT(peer) && HAS_SAME_BUCKET(self, peer) ->
     missing_reports[self] = missing_reports[self] & ~BIT(peer);
     if
     :: claim[peer] == HOLDING -> assert(holder[self] == NONE); holder[self] = peer
     :: else
     fi
  :: else
  fi;
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: BIT(other) & ~present[self] & ~complete[self] &&
       COUNTER(peer, other) == COUNTER(self, other) ->
       bounds[self] = bounds[self] | bounds[peer] & BIT(other);
       contributors[PAIR(self, other)] = contributors[PAIR(self, other)] | BIT(peer);
       awaits_eviction[self] = awaits_eviction[self] |
                               (absence_holders[PAIR(peer, other)] == 0 -> BIT(other) : 0);
       needed = absence_holders[PAIR(self, other)]; CompleteBounds(other);
       needed = (complete[peer] & BIT(other) -> BIT(peer) : absence_holders[PAIR(peer, other)]);
       CompleteBounds(other)
    :: else
    fi
  }
  if
  :: counters[peer] == counters[self] -> missing_markers[self] = missing_markers[self] & ~BIT(peer)
  :: else
  fi;
  if
  :: is_registering[peer] && witness[peer] == self &&
     (counters[peer] == counters[self] || MUTATION == OUTDATED_MASTER_ACKNOWLEDGED) ->
     registrations[self] = registrations[self] | BIT(peer);
     has_acknowledgement_in_flight[peer] = !is_registered[peer]
  :: else
  fi;
  ServeTakeovers()
}

#define HAS_RECOVERED(node, state) (counters[node] == state && \
  (active_nodes[node] == present[node] && (missing_markers[node] & ~complete[node]) == 0 || \
   MUTATION == COMMIT_WITHOUT_RECOVERY))
#define ALLOWS_COMMIT(node) ((present[self] & BIT(node)) == 0 || \
                             HAS_RECOVERED(node, counters[self]))
#define IS_FREE (is_serving[self] && holder[self] == NONE && \
                 ((bounds[self] & missing_reports[self]) == 0 || MUTATION == BOUND_IGNORED))

#define HAS_NEWS(peer) (counters[peer] != counters[self] || missing_markers[self] & BIT(peer) || \
  ALL_NODES & ~present[self] & ~complete[self] || is_registering[peer] && witness[peer] == self)

#define PEER_STEPS(peer) \
  :: d_step { peer != self && holders[self] == (BIT(self) | BIT(peer)) && claim[peer] == HOLDING -> \
       assert(holder[self] == peer || (bounds[self] | registrations[self]) & BIT(peer)) } \
  :: d_step { peer != self && HAS_NEWS(peer) -> ReceiveState(peer) } \
  :: d_step { peer != self && suspicion_count < SUSPICION_COUNT && present[self] & BIT(peer) && \
              COUNT(present[self]) > 2 -> \
       suspicion_count++; merged = counters[self] + (1 << 4 * peer); ChangeCounters(); \
       ServeTakeovers() } \
  :: d_step { peer != self && IS_FREE && claim[peer] == WAITING && \
              active_nodes[self] & BIT(peer) && (missing_reports[self] & BIT(peer)) == 0 -> \
       holder[self] = peer; \
       has_grant_in_flight[peer] = has_grant_in_flight[peer] || HAS_SAME_BUCKET(self, peer) || \
                                   MUTATION == OUTDATED_GRANT_ACCEPTED }

proctype Node(byte self) {
  do
  :: d_step { has_grant_in_flight[self] && claim[self] == WAITING ->
       has_grant_in_flight[self] = false; HoldLock() }
  :: d_step { MASTER(self) == self && claim[self] == WAITING && !is_registering[self] ->
       is_registering[self] = true }
  :: d_step { has_acknowledgement_in_flight[self] && active_nodes[self] & BIT(witness[self]) ->
       has_acknowledgement_in_flight[self] = false; is_registered[self] = true }
  :: d_step { IS_FREE && claim[self] == WAITING &&
              (is_registered[self] || MUTATION == NO_REGISTRATION) ->
       holder[self] = self; HoldLock() }
  :: d_step { self == MASTER(self) && ALLOWS_COMMIT(0) && ALLOWS_COMMIT(1) && ALLOWS_COMMIT(2) ->
       committed_counters = counters[self] }
  :: d_step { committed_counters == counters[self] ->
       bounds[self] = bounds[self] & ~present[self]; holders[self] = present[self];
       needs_eviction[self] = COUNT(present[self]) <= 2 }
  :: d_step { DEGRADATION && suspicion_count < SUSPICION_COUNT ->
       suspicion_count++; merged = counters[self] + (2 << 4 * self); ChangeCounters();
       ServeTakeovers() }
  PEER_STEPS(0)
  PEER_STEPS(1)
  PEER_STEPS(2)
  od
}

init {
  byte node;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) { witness[node] = NONE }
    witness[0] = 1; is_serving[0] = true;
    for (node : 0 .. NODE_COUNT - 1) { run Node(node) }
  }
}
