/* The cache of one directory entry (src/records/directories), across one move of its bucket.
 *
 * The entry is a version number on the storage; each change increments it. Node 0 is the first
 * master and node 1 the second. Each node has one client, which reads the entry, reads it
 * under a hold, or changes it. The move can happen at any step, and each node learns of it at its
 * own time, so any node can be silent. Messages between two nodes are in order, and carry the
 * sender's generation.
 *
 * Checked: a read returns a version that the storage had during it; and the version under a hold, or
 * cached at the newest master, is the storage's.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define VALUE_SERVED_DURING_CLAIM 1
#define READ_STORED_DURING_CLAIM 2
#define READ_STORED_ACROSS_CLAIM 3
#define OVERLAPPED_OUTCOME_STORED 4
#define CLAIM_NOT_RESTORED 5
#define PROVISIONAL_RECORD_CACHES 6
#define CLAIM_BEFORE_MARKERS 7
#define NO_CONFIRMATION 8
#define OLD_ANSWER_ACCEPTED 9
#define NO_RECALL 10
#define RECALL_IGNORES_LOAD 11
#define HOLD_SURVIVES_MOVE 12
#define RECALLING_CLAIM_OMITS_ONE_MARKER 13
#define CLAIM_NOT_REGISTERED 14
#define CLAIM_NOT_BOUNDED 15
#define HOLD_NOT_REGISTERED 16
#define HOLD_NOT_BOUNDED 17
#ifndef MUTATION
#define MUTATION 0
#endif
#ifndef READ_COUNT
#define READ_COUNT 1
#endif
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 1
#endif
#ifndef HOLDS
#define HOLDS 0 /* If set, reads ask for holds and changes recall them. */
#endif
#ifndef IS_CACHED
#define IS_CACHED 1 /* At the start. */
#endif
#ifndef MOVES
#define MOVES 1
#endif

#ifndef NODE_COUNT
#define NODE_COUNT 3 /* Or 4, with which two nodes can be outdated while two others change. */
#endif
#define UNKNOWN 0
#define BIT(node) (1 << (node))
#define ALL_NODES (BIT(NODE_COUNT) - 1)
#define LINK(sender, recipient) links[(sender) * NODE_COUNT + (recipient)]
#define SEND(recipient, kind, argument) LINK(self, recipient)!kind, has_moved[self], argument
#define MASTER has_moved[self]

mtype = { IDLE, ASKING, READING, STORING, CLAIMING, CHANGING, RELEASING };
mtype = { LOOK_UP, STORE, CLAIM, RESTORE, RELEASE, RELEASE_HOLD, MARKER,
          ANSWER, HELD_ANSWER, GRANT, RECALL, PING, CLAIM_PING, HOLD_PING, PONG };

chan links[NODE_COUNT * NODE_COUNT] = [6] of { mtype, bit, byte };

byte stored = 1, reads_left = READ_COUNT, changes_left = CHANGE_COUNT;
bool is_move_decided;

/* The nodes. */
mtype state[NODE_COUNT] = IDLE;
bit has_moved[NODE_COUNT], stamp_generation[NODE_COUNT];
bool is_answered[NODE_COUNT], is_held[NODE_COUNT], is_recalled[NODE_COUNT];
byte result[NODE_COUNT], min_result[NODE_COUNT], held_value[NODE_COUNT];
byte awaited_pongs[NODE_COUNT];

/* The record at each master. Sets of nodes are bit masks. A stamp is modelled by `unchanged_for`:
 * the nodes since whose latest lookup no claim has begun or ended. */
byte value[2], claims[2], sole_claims[2], waiting_claims[2], holders[2], unchanged_for[2];
byte missing_markers = ALL_NODES, deferred_claims;
/* The bounds: the nodes that may have a claim, and above those the nodes that may have a hold. Each
 * witness knows those of the first master, and each marker carries what its sender knows. */
byte registrations[NODE_COUNT], bounds;
#define AS_HOLDS(nodes) ((nodes) << NODE_COUNT)
#define FIRST_MASTERS_BOUNDS ((MUTATION == CLAIM_NOT_BOUNDED -> 0 : claims[0]) | \
  (MUTATION == HOLD_NOT_BOUNDED -> 0 : AS_HOLDS(holders[0])))

#define IS_PROVISIONAL (self == 1 && MUTATION != PROVISIONAL_RECORD_CACHES && \
  ((missing_markers & (missing_markers - 1)) != 0 || (missing_markers & bounds) != 0))
#define ALLOWS_CLAIMS (self == 0 || missing_markers == 0 || MUTATION == CLAIM_BEFORE_MARKERS || \
  ((missing_markers & (missing_markers - 1)) == 0 && \
   ((AS_HOLDS(missing_markers) & bounds) == 0 || MUTATION == RECALLING_CLAIM_OMITS_ONE_MARKER)))

/* A master has either neighbor confirm its generation. */
inline send_request(kind) {
  is_answered[self] = false;
  stamp_generation[self] = MASTER;
  SEND(MASTER, kind, 0);
  awaited_pongs[self] = 0;
  if
  :: MASTER == self && MUTATION != NO_CONFIRMATION ->
    awaited_pongs[self] = 1 + reads_left + 4 * changes_left; /* Unique for this request. */
    select_peer();
    if
    :: state[self] == CLAIMING && self == 0 && MUTATION != CLAIM_NOT_REGISTERED ->
      SEND(peer, CLAIM_PING, awaited_pongs[self])
    :: state[self] == ASKING && self == 0 && HOLDS && MUTATION != HOLD_NOT_REGISTERED ->
      SEND(peer, HOLD_PING, awaited_pongs[self])
    :: else -> SEND(peer, PING, awaited_pongs[self])
    fi
  :: else
  fi
}

inline select_peer() {
  if
  :: peer = (self + 1) % NODE_COUNT
  :: peer = (self + NODE_COUNT - 1) % NODE_COUNT
  fi
}

inline apply_move() {
  if
  :: !has_moved[self] ->
    has_moved[self] = 1;
    if
    :: MUTATION != HOLD_SURVIVES_MOVE -> held_value[self] = UNKNOWN; is_recalled[self] = true
    :: else
    fi;
    if
    :: (state[self] == CHANGING || state[self] == RELEASING) && MUTATION != CLAIM_NOT_RESTORED ->
      SEND(1, RESTORE, 0)
    :: state[self] == CLAIMING -> send_request(CLAIM)
    :: state[self] == ASKING && MUTATION != OLD_ANSWER_ACCEPTED ->
      is_recalled[self] = false; send_request(LOOK_UP)
    :: else
    fi;
    SEND(1, MARKER, (self == 0 -> FIRST_MASTERS_BOUNDS : registrations[self]))
  :: else
  fi
}

inline add_claim(node) {
  sole_claims[self] = (claims[self] == 0 && !IS_PROVISIONAL ||
                       MUTATION == OVERLAPPED_OUTCOME_STORED -> sole_claims[self] | BIT(node) : 0);
  claims[self] = claims[self] | BIT(node);
  invalidate_entry(MUTATION != VALUE_SERVED_DURING_CLAIM)
}

inline invalidate_entry(discards_value) {
  value[self] = (discards_value -> UNKNOWN : value[self]);
  unchanged_for[self] = (MUTATION == READ_STORED_ACROSS_CLAIM -> unchanged_for[self] : 0)
}

inline advance_claims() {
  for (peer : 0 .. NODE_COUNT - 1) {
    if
    :: self == 1 && deferred_claims & BIT(peer) && ALLOWS_CLAIMS ->
      deferred_claims = deferred_claims & ~BIT(peer);
      start_claim(peer)
    :: else
    fi;
    if
    :: waiting_claims[self] & BIT(peer) && (holders[self] == 0 || MUTATION == NO_RECALL) ->
      waiting_claims[self] = waiting_claims[self] & ~BIT(peer);
      SEND(peer, GRANT, 0)
    :: else
    fi
  }
}

inline start_claim(node) {
  add_claim(node);
  waiting_claims[self] = waiting_claims[self] | BIT(node);
  for (holder : 0 .. NODE_COUNT - 1) {
    if
    :: holders[self] & BIT(holder) && MUTATION != NO_RECALL -> SEND(holder, RECALL, 0)
    :: else
    fi
  }
}

inline handle_request() {
  if
  :: kind == LOOK_UP ->
    unchanged_for[self] = unchanged_for[self] | BIT(sender);
    if
    :: HOLDS && claims[self] == 0 && !IS_PROVISIONAL ->
      holders[self] = holders[self] | BIT(sender);
      SEND(sender, HELD_ANSWER, value[self])
    :: else -> SEND(sender, ANSWER, value[self])
    fi
  :: kind == STORE ->
    if
    :: unchanged_for[self] & BIT(sender) && !IS_PROVISIONAL &&
       (claims[self] == 0 || MUTATION == READ_STORED_DURING_CLAIM) -> value[self] = argument
    :: else
    fi
  :: kind == CLAIM ->
    if
    :: ALLOWS_CLAIMS -> start_claim(sender)
    :: else -> deferred_claims = deferred_claims | BIT(sender)
    fi
  :: kind == RESTORE -> add_claim(sender); sole_claims[self] = 0
  :: kind == RELEASE ->
    invalidate_entry(true);
    value[self] = (sole_claims[self] & BIT(sender) -> argument : UNKNOWN);
    claims[self] = claims[self] & ~BIT(sender);
    sole_claims[self] = sole_claims[self] & ~BIT(sender)
  :: kind == RELEASE_HOLD -> holders[self] = holders[self] & ~BIT(sender)
  :: kind == MARKER ->
    missing_markers = missing_markers & ~BIT(sender);
    bounds = (bounds | argument) & (missing_markers | AS_HOLDS(missing_markers));
    unchanged_for[self] = 0
  fi;
  advance_claims()
}

inline handle_message() {
  if
  :: generation -> apply_move()
  :: else
  fi;
  if
  :: kind == PING -> SEND(sender, PONG, argument)
  :: kind == CLAIM_PING || kind == HOLD_PING ->
    registrations[self] = registrations[self] |
                          (has_moved[self] -> 0 : (kind == CLAIM_PING -> BIT(0) : AS_HOLDS(BIT(0))));
    SEND(sender, PONG, argument)
  :: kind == PONG -> awaited_pongs[self] = (argument == awaited_pongs[self] -> 0 : awaited_pongs[self])
  :: kind == ANSWER || kind == HELD_ANSWER || kind == GRANT ->
    if
    :: sender == stamp_generation[self] && (state[self] == ASKING || state[self] == CLAIMING) ->
      is_answered[self] = true; is_held[self] = kind == HELD_ANSWER; result[self] = argument
    :: else
    fi
  :: kind == RECALL ->
    held_value[self] = UNKNOWN;
    is_recalled[self] = is_recalled[self] || MUTATION != RECALL_IGNORES_LOAD;
    SEND(MASTER, RELEASE_HOLD, 0)
  :: else ->
    if
    :: generation == MASTER -> handle_request()
    :: else
    fi
  fi
}

inline complete_read() {
  assert(result[self] >= min_result[self]);
  held_value[self] = (is_held[self] && !is_recalled[self] -> result[self] : UNKNOWN);
  state[self] = IDLE; result[self] = 0; min_result[self] = 0; is_held[self] = false
}

#define IS_STALE(version) (version != UNKNOWN && version != stored)
#define IS_ANSWERED (is_answered[self] && awaited_pongs[self] == 0)
#define RECEIVE(from) atomic { \
  LINK(from, self)?kind, generation, argument -> sender = from; handle_message(); RESET }
#define RESET kind = 0; generation = 0; argument = 0; sender = 0; peer = 0; holder = 0

proctype node(byte self) {
  byte argument, sender, peer, holder;
  mtype kind;
  bit generation;
end:
  do
  :: RECEIVE(0)
  :: RECEIVE(1)
  :: RECEIVE(2)
#if NODE_COUNT == 4
  :: RECEIVE(3)
#endif
  :: atomic { MOVES && !has_moved[self] && (is_move_decided || self != 0) ->
      is_move_decided = true; apply_move(); RESET }

  :: atomic { IS_STALE(held_value[self]) || IS_STALE(value[is_move_decided]) -> assert(false) }
  :: atomic { state[self] == IDLE && held_value[self] == UNKNOWN && reads_left > 0 ->
      reads_left--; min_result[self] = stored; is_recalled[self] = false;
      state[self] = ASKING; send_request(LOOK_UP); RESET }
  :: atomic { state[self] == ASKING && IS_ANSWERED ->
      if
      :: result[self] == UNKNOWN -> state[self] = READING
      :: else -> complete_read()
      fi }
  :: atomic { state[self] == READING -> result[self] = stored; state[self] = STORING }
  :: atomic { state[self] == STORING ->
      if
      :: stamp_generation[self] == MASTER -> SEND(MASTER, STORE, result[self])
      :: else
      fi;
      complete_read() }

  :: atomic { state[self] == IDLE && changes_left > 0 ->
      changes_left--; state[self] = CLAIMING; send_request(CLAIM); RESET }
  :: atomic { state[self] == CLAIMING && IS_ANSWERED -> state[self] = CHANGING }
  :: atomic { state[self] == CHANGING -> stored++; result[self] = stored; state[self] = RELEASING }
  :: atomic { state[self] == RELEASING ->
      SEND(MASTER, RELEASE, result[self]); result[self] = 0; state[self] = IDLE }
  od
}

init {
  byte index;
  atomic { value[0] = IS_CACHED; for (index : 0 .. NODE_COUNT - 1) { run node(index) } }
}
