/*
 * One key with one exclusive lock, on three nodes that each have one client: migration to the only
 * user, recall, registration, the takeover of the key's bucket, and the release of a dead node's
 * entries.
 *
 * The location master is the lowest member. Each node handles the views at its own pace, and a
 * message waits for its sender's view. An evicted node keeps running in its old view until it dies.
 *
 * Checked: one holder; no grant ahead of a waiter with an earlier position; every request of a
 * surviving node ends, also one that is withdrawn before its master executes it. Not modelled:
 * pipelining, the cancel of a queued request, joins, the withdrawal of a registration, and the clocks.
 */
#define NO_GENERATION_CHECK 1
#define EVICTED_NODE_NOT_AWAITED 2
#define RELEASE_AT_EVICTION 3
#define NO_RELEASE_AT_DEATH 4
#define SHARED_RECORD_MIGRATES 5
#define RETAINED_RECORD_NOT_REPORTED 6
#define WAITERS_NOT_SORTED 7
#define OPERATION_NOT_REPEATED 8
#define NO_REGISTRATION 9
#define BOUND_WITHOUT_MARKER 10
#define REGISTRATION_NOT_REPEATED 11
#define ORIGIN_DECIDES_WITHDRAWAL 12
#ifndef MUTATION
#define MUTATION 0
#endif
#ifndef LOCK_COUNT
#define LOCK_COUNT (MUTATION >= BOUND_WITHOUT_MARKER -> 2 : 3)
#endif
#ifndef EVICTION_COUNT
#define EVICTION_COUNT 1  /* Each is followed by a death. */
#endif
#ifndef WITHDRAWAL_COUNT
#define WITHDRAWAL_COUNT 0
#endif
/* A rebuild comes first, and then only the master is evicted. */
#if !defined(REBUILD_COUNT) && MUTATION >= BOUND_WITHOUT_MARKER
#define REBUILD_COUNT 1
#elif !defined(REBUILD_COUNT)
#define REBUILD_COUNT 0
#endif

#define NODE_COUNT 3
#define ALL_NODES 7
#define NONE NODE_COUNT
#define VIEW_COUNT (2 * EVICTION_COUNT + REBUILD_COUNT + 1)
#define BIT(node) (1 << (node))
#define PAIR(first, second) ((first) * NODE_COUNT + (second))
#define MASTER(view) (members[view] & 1 -> 0 : (members[view] & 2 -> 1 : 2))
#define IS_DEAD(node) ((live_nodes[last_view] & BIT(node)) == 0)

/* The values of a marker. A waiter's is its position plus FIRST_POSITION. */
#define HOLDS_NOTHING 0
#define HOLDS_LOCK 1
#define RETAINS_RECORD 2
#define FIRST_POSITION 3

mtype = { IDLE, ACQUIRING, QUEUED, HOLDING, RELEASING,
          ACQUIRE, RELEASE, GRANT, POSITION, RELEASED, RECORD, RECALL, RETURN, MARKER,
          REGISTER, REGISTERED, UNBOUNDED, SYNCHRONIZE, WITHDRAW, WITHDRAWN };

chan links[NODE_COUNT * NODE_COUNT] = [10] of { mtype, byte, byte };  /* Generation and value. */

byte members[VIEW_COUNT] = ALL_NODES, live_nodes[VIEW_COUNT] = ALL_NODES;
byte witness[VIEW_COUNT] = 1;  /* The member after the master. */
byte move_generation[VIEW_COUNT], last_view;
byte lock_count, eviction_count, rebuild_count, withdrawal_count, last_position;

/* As an origin. */
byte view[NODE_COUNT], position[NODE_COUNT];
mtype claim[NODE_COUNT] = IDLE;
bool has_record[NODE_COUNT];

/* As a location master. The last two are indexed by master and origin. */
byte holder[NODE_COUNT] = NONE, user[NODE_COUNT] = NONE, awaited[NODE_COUNT];
bool is_recalled[NODE_COUNT];
byte queue[NODE_COUNT * NODE_COUNT];  /* A position, or zero. */
mtype deferred[NODE_COUNT * NODE_COUNT];

/* Registration: the master's state, and the witness's knowledge in its current view. */
bool is_registering[NODE_COUNT], is_registered[NODE_COUNT];
bool is_witnessed[NODE_COUNT], is_synchronized[NODE_COUNT];

hidden byte destination, other, first, generation, value;
hidden mtype kind;

/* Omits a message that its recipient is already certain to drop, which only saves states. */
inline Send(recipient, message_kind, message_value) {
  destination = recipient;
  if
  :: !IS_DEAD(destination) && (view[self] >= move_generation[view[destination]] ||
                               MUTATION == NO_GENERATION_CHECK) ->
     assert(nfull(links[PAIR(self, destination)]));
     links[PAIR(self, destination)] ! message_kind, view[self], message_value
  :: else
  fi
}

inline HoldLock() {
  for (other : 0 .. NODE_COUNT - 1) { assert(claim[other] != HOLDING) }
  claim[self] = HOLDING; position[self] = 0
}

/* Executes or sends the operation that is unanswered, if any. */
inline SubmitOperation() {
  if
  :: claim[self] == ACQUIRING && has_record[self] -> HoldLock()
  :: claim[self] == RELEASING && has_record[self] -> claim[self] = IDLE
  :: claim[self] == ACQUIRING && !has_record[self] -> Send(MASTER(view[self]), ACQUIRE, 0)
  :: claim[self] == RELEASING && !has_record[self] -> Send(MASTER(view[self]), RELEASE, 0)
  :: else
  fi
}

inline GrantFirstWaiter() {
  first = NONE;
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: queue[PAIR(self, other)] != 0 && (first == NONE || (MUTATION != WAITERS_NOT_SORTED &&
           queue[PAIR(self, other)] < queue[PAIR(self, first)])) -> first = other
    :: else
    fi
  }
  if
  :: first != NONE && holder[self] == NONE && awaited[self] == 0 ->
     /* An evicted master can still send a grant, which its recipient drops. ClearState has reset
        the view of a dead recipient. */
     for (other : 0 .. NODE_COUNT - 1) {
       assert(claim[other] != QUEUED || position[other] >= queue[PAIR(self, first)] ||
              move_generation[(IS_DEAD(first) -> last_view : view[first])] > view[self])
     }
     holder[self] = first; queue[PAIR(self, first)] = 0; Send(first, GRANT, 0)
  :: else
  fi
}

inline EraseNode(node) {
  holder[self] = (holder[self] == node -> NONE : holder[self]);
  if
  :: user[self] == node -> user[self] = NONE; is_recalled[self] = false
  :: else
  fi;
  queue[PAIR(self, node)] = 0; deferred[PAIR(self, node)] = 0
}

inline HandleMove() {
  for (other : 0 .. NODE_COUNT - 1) { EraseNode(other) }
  awaited[self] = 0;
  if
  :: MASTER(view[self]) == self ->
     awaited[self] = (MUTATION == EVICTED_NODE_NOT_AWAITED -> members[view[self]]
                                                            : live_nodes[view[self]]);
     has_record[self] = false
  :: else
  fi;
  if
  :: MUTATION != OPERATION_NOT_REPEATED -> SubmitOperation()
  :: else
  fi;
  if
  :: has_record[self] ->
     value = (MUTATION == RETAINED_RECORD_NOT_REPORTED -> HOLDS_NOTHING : RETAINS_RECORD)
  :: !has_record[self] && claim[self] == HOLDING -> value = HOLDS_LOCK
  :: !has_record[self] && claim[self] == QUEUED -> value = FIRST_POSITION + position[self]
  :: else -> value = HOLDS_NOTHING
  fi;
  Send(MASTER(view[self]), MARKER, value)
}

/* The master's marker to its witness, with the registrations that precede it. */
inline RepeatRegistration() {
  is_registering[self] = false;
  is_registered[self] = claim[self] != IDLE;
  if
  :: MASTER(view[self]) == self && witness[view[self]] != NONE ->
     value = is_registered[self] && MUTATION != REGISTRATION_NOT_REPEATED;
     Send(witness[view[self]], SYNCHRONIZE, value)
  :: else
  fi
}

inline HandleNextView() {
  view[self]++;
  if
  :: MASTER(view[self]) != MASTER(view[self] - 1) && witness[view[self] - 1] == self &&
     (is_synchronized[self] || view[self] == 1 || MUTATION == BOUND_WITHOUT_MARKER) &&
     !is_witnessed[self] -> Send(MASTER(view[self]), UNBOUNDED, MASTER(view[self] - 1))
  :: else
  fi;
  is_witnessed[self] = false; is_synchronized[self] = false;
  RepeatRegistration();
  if
  :: move_generation[view[self]] == view[self] -> HandleMove()
  :: else
  fi;
  awaited[self] = awaited[self] & live_nodes[view[self]];
  value = (MUTATION == RELEASE_AT_EVICTION -> members[view[self]] : live_nodes[view[self]]);
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: (value & BIT(other)) == 0 && MUTATION != NO_RELEASE_AT_DEATH -> EraseNode(other)
    :: else
    fi
  }
  GrantFirstWaiter()
}

inline HandleMarker(sender) {
  if
  :: value == HOLDS_LOCK -> assert(holder[self] == NONE); holder[self] = sender
  :: value == RETAINS_RECORD -> user[self] = sender
  :: value >= FIRST_POSITION -> queue[PAIR(self, sender)] = value - FIRST_POSITION
  :: else
  fi;
  awaited[self] = awaited[self] & ~BIT(sender);
  GrantFirstWaiter()
}

inline HandleMessage(sender) {
  links[PAIR(sender, self)] ? kind, generation, value;
  if
  :: (live_nodes[view[self]] & BIT(sender)) == 0 ||
     (generation < move_generation[view[self]] && MUTATION != NO_GENERATION_CHECK) -> skip
  :: else ->
     if
     :: kind == ACQUIRE || kind == RELEASE -> deferred[PAIR(self, sender)] = kind
     :: kind == GRANT -> assert(claim[self] != IDLE); HoldLock()
     :: kind == POSITION -> claim[self] = QUEUED; position[self] = value
     :: kind == RELEASED || kind == WITHDRAWN -> claim[self] = IDLE
     :: kind == WITHDRAW && deferred[PAIR(self, sender)] == ACQUIRE && user[self] != sender ->
        deferred[PAIR(self, sender)] = 0; Send(sender, WITHDRAWN, 0)
     :: kind == RECORD -> has_record[self] = true; SubmitOperation()
     :: kind == RECALL && has_record[self] ->
        has_record[self] = false; Send(sender, RETURN, claim[self] == HOLDING)
     :: kind == RETURN ->
        user[self] = NONE; is_recalled[self] = false; holder[self] = (value -> sender : NONE)
     :: kind == MARKER -> HandleMarker(sender)
     :: kind == UNBOUNDED -> awaited[self] = awaited[self] & ~BIT(value); GrantFirstWaiter()
     :: kind == REGISTER && generation == view[self] ->
        is_witnessed[self] = true; Send(sender, REGISTERED, 0)
     :: kind == REGISTERED && generation == view[self] -> is_registered[self] = true
     :: kind == SYNCHRONIZE && generation == view[self] ->
        is_synchronized[self] = true; is_witnessed[self] = is_witnessed[self] || value
     :: else
     fi
  fi
}

inline ExecuteOperation(origin) {
  if
  :: deferred[PAIR(self, origin)] == RELEASE ->
     holder[self] = (holder[self] == origin -> NONE : holder[self]); Send(origin, RELEASED, 0)
  :: else ->
     last_position++; queue[PAIR(self, origin)] = last_position;
     if
     :: holder[self] != NONE -> Send(origin, POSITION, last_position)
     :: else
     fi
  fi;
  deferred[PAIR(self, origin)] = 0;
  GrantFirstWaiter()
}

#define IS_RUNNING (!IS_DEAD(self))
#define NEEDS_REGISTRATION \
  (!is_registered[self] && witness[view[self]] != NONE && MUTATION != NO_REGISTRATION)
#define CAN_SERVE(origin) (IS_RUNNING && awaited[self] == 0 && deferred[PAIR(self, origin)] != 0 && \
  (origin != self || !NEEDS_REGISTRATION))
#define CAN_RECEIVE(sender) (IS_RUNNING && nempty(links[PAIR(sender, self)]) && \
  (links[PAIR(sender, self)] ? [_, 0, _] || \
   (view[self] >= 1 && links[PAIR(sender, self)] ? [_, 1, _]) || \
   (view[self] >= 2 && links[PAIR(sender, self)] ? [_, 2, _]) || \
   (view[self] >= 3 && links[PAIR(sender, self)] ? [_, 3, _]) || view[self] >= 4))

#define PEER_STEPS(peer) \
  :: d_step { CAN_RECEIVE(peer) -> HandleMessage(peer) } \
  :: d_step { CAN_SERVE(peer) && user[self] == NONE -> ExecuteOperation(peer) } \
  :: d_step { CAN_SERVE(peer) && user[self] != NONE && !is_recalled[self] -> \
       is_recalled[self] = true; Send(user[self], RECALL, 0) } \
  :: d_step { CAN_SERVE(peer) && user[self] == NONE && peer != self && \
       deferred[PAIR(self, peer)] == ACQUIRE && \
       (holder[self] == NONE || MUTATION == SHARED_RECORD_MIGRATES) -> \
       deferred[PAIR(self, peer)] = 0; holder[self] = NONE; user[self] = peer; \
       Send(peer, RECORD, 0) }

inline ClearState() {
  claim[self] = IDLE; position[self] = 0; view[self] = 0; has_record[self] = false;
  awaited[self] = 0; is_registering[self] = false; is_registered[self] = false;
  is_witnessed[self] = false; is_synchronized[self] = false;
  for (other : 0 .. NODE_COUNT - 1) {
    EraseNode(other);
    do
    :: nempty(links[PAIR(other, self)]) -> links[PAIR(other, self)] ? _, _, _
    :: empty(links[PAIR(other, self)]) -> break
    od
  }
}

inline AppendView(next_members, next_live_nodes, is_rebuild) {
  members[last_view + 1] = next_members; live_nodes[last_view + 1] = next_live_nodes;
  last_view++;
  if
  :: (members[last_view] & 3) == 3 -> witness[last_view] = 1
  :: members[last_view] == 5 || members[last_view] == 6 -> witness[last_view] = 2
  :: else -> witness[last_view] = NONE
  fi;
  move_generation[last_view] = (is_rebuild || MASTER(last_view) != MASTER(last_view - 1)
                                    -> last_view : move_generation[last_view - 1])
}

active [NODE_COUNT] proctype Node() {
  byte self = _pid;
  do
  :: d_step { IS_RUNNING && claim[self] == IDLE && lock_count < LOCK_COUNT ->
       lock_count++; claim[self] = ACQUIRING; SubmitOperation() }
  :: d_step { claim[self] == ACQUIRING && withdrawal_count < WITHDRAWAL_COUNT ->
       withdrawal_count++; Send(MASTER(view[self]), WITHDRAW, 0);
       claim[self] = (MUTATION == ORIGIN_DECIDES_WITHDRAWAL -> IDLE : ACQUIRING) }
  :: d_step { claim[self] == HOLDING -> claim[self] = RELEASING; SubmitOperation() }
  :: d_step { view[self] < last_view && (members[view[self] + 1] & BIT(self)) != 0 && IS_RUNNING ->
       HandleNextView() }
  :: d_step { IS_RUNNING && deferred[PAIR(self, self)] != 0 && NEEDS_REGISTRATION &&
              !is_registering[self] ->
       is_registering[self] = true; Send(witness[view[self]], REGISTER, 0) }
  PEER_STEPS(0)
  PEER_STEPS(1)
  PEER_STEPS(2)
  :: d_step { eviction_count < EVICTION_COUNT && (members[last_view] & BIT(self)) != 0 &&
              rebuild_count == REBUILD_COUNT && (REBUILD_COUNT == 0 || self == 0) ->
       eviction_count++; AppendView(members[last_view] & ~BIT(self), live_nodes[last_view], false) }
  :: d_step { IS_RUNNING && (members[last_view] & BIT(self)) == 0 ->
       ClearState();
       AppendView(members[last_view], live_nodes[last_view] & ~BIT(self), false) }
  :: d_step { self == 0 && last_view == 0 && rebuild_count < REBUILD_COUNT ->
       rebuild_count++; AppendView(members[last_view], live_nodes[last_view], true) }
  :: timeout -> break
  od;
  assert(claim[self] == IDLE)
}
