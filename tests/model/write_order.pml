/* The order of overlapping writes (src/files/io/write_order.h, src/locking/range_set.cc).
 *
 * Three requests change one range of a file: 0 and 1 through one handle on node 0, and 2 on node 1.
 * Each is a write or a change of the size. Either handle can have an exclusive lock on the range.
 * The master, on a third node, can delegate writes or writes under a lock, and loses its record once.
 * Node 0 can become silent, and then return or be evicted and fenced. It keeps running until the
 * fence, which also ends its storage calls. Request 2 can be that of a session whose logon has named
 * the session of node 0. One atomic step is one callback.
 *
 * Checked: no call starts while an overlapping one is in the storage; no request of the named session
 * lands after request 2; and, as a valid end state, that every request of a running node completes.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define WRITES_COMPATIBLE 1
#define LOCKED_WRITE_UNRESERVED 2
#define NO_HANDLE_ORDER 3
#define NO_RECALL 4
#define RETURN_WITHOUT_GRANT 5
#define RESERVATION_NOT_REPORTED 6
#define DELEGATION_NOT_IN_BOUND 7
#define RELEASE_AT_EVICTION 8
#define COMMIT_IGNORES_SESSION 9
#define LOGON_BEFORE_EVICTION 10
#define COMMITTED_RESERVATION_REVOKED 11
#ifndef MUTATION
#define MUTATION 0
#endif

#define REQUEST_COUNT 3
#define NODE(request) ((request) / 2)
#define NO_NODE 2

/* A set of modes has one bit for each. */
#define WRITE 1
#define LOCKED_WRITE 2
#define RESIZE 4
#define CONFLICTS(m) (m == RESIZE -> WRITE | LOCKED_WRITE | RESIZE : \
  (m == WRITE && MUTATION != WRITES_COMPATIBLE -> WRITE | RESIZE : RESIZE))

mtype = { UNSENT, ARRIVED, REQUESTED, RESERVED, COMMITTED, ENDED };
mtype = { PRESENT, SILENT, EVICTED, DEAD };

mtype state[REQUEST_COUNT] = UNSENT;
byte mode[REQUEST_COUNT];
byte lock_holder;
mtype presence = PRESENT; /* Of node 0. */
bool was_silent;

/* The nodes. A claim is a request that is RESERVED or COMMITTED, unless its reservation is revoked. */
bool has_claim[REQUEST_COUNT];
bool is_delegated_grant[REQUEST_COUNT];
byte delegation[2];
bool is_abandoned;

/* The master. An entry precedes its claim, and outlasts it. */
bool has_entry[REQUEST_COUNT];
byte delegated[2];
byte bound; /* Of node 0. */
byte delegation_count;
bool was_lost;

bool is_successor, has_logged_on, has_successor_landed;

#define IS_RUNNING(node) (node == 1 || presence != DEAD)
#define IS_CONNECTED(node) (node == 1 || presence == PRESENT)
#define HELD(r) (has_entry[r] -> mode[r] : 0)
#define CLAIMED(r) (has_claim[r] -> mode[r] : 0)
#define RECORD_MODES (HELD(0) | HELD(1) | HELD(2) | bound)
#define DELEGATED_MODES (delegated[0] | delegated[1])
#define DELEGATED_GRANTS(node) (node == 1 -> (is_delegated_grant[2] -> mode[2] : 0) : \
  (is_delegated_grant[0] -> mode[0] : 0) | (is_delegated_grant[1] -> mode[1] : 0))
#define HAS_NO_PREDECESSOR (self != 1 || state[0] == ENDED || MUTATION == NO_HANDLE_ORDER)
#define IS_WITHDRAWABLE (NODE(self) == 0 && is_abandoned)

inline Release() {
  has_claim[self] = false;
  is_delegated_grant[self] = false
}

active [REQUEST_COUNT] proctype Request() {
  byte self = _pid;
end:
  do
  :: atomic { state[self] == UNSENT && lock_holder != 0 && IS_RUNNING(NODE(self)) &&
       (self != 1 || state[0] != UNSENT) && (self != 2 || !is_successor || has_logged_on) ->
       if
       :: mode[self] = RESIZE
       :: lock_holder - 1 == NO_NODE -> mode[self] = WRITE
       :: lock_holder - 1 == NODE(self) -> mode[self] = LOCKED_WRITE
       fi;
       state[self] = ARRIVED }

  :: d_step { state[self] == ARRIVED && IS_RUNNING(NODE(self)) && HAS_NO_PREDECESSOR ->
       if
       :: mode[self] == LOCKED_WRITE && MUTATION == LOCKED_WRITE_UNRESERVED -> state[self] = RESERVED
       :: else ->
         if
         :: (delegation[NODE(self)] & mode[self]) != 0 &&
            (DELEGATED_GRANTS(NODE(self)) & CONFLICTS(mode[self])) == 0 ->
           has_claim[self] = true; is_delegated_grant[self] = true; state[self] = RESERVED
         :: else -> state[self] = REQUESTED
         fi
       fi }

  /* The master's grant, its arrival, and the arrival of a release or a withdrawal. */
  :: d_step { state[self] == REQUESTED && !has_entry[self] && IS_CONNECTED(NODE(self)) &&
       (RECORD_MODES & CONFLICTS(mode[self])) == 0 &&
       ((DELEGATED_MODES & CONFLICTS(mode[self])) == 0 || MUTATION == NO_RECALL) ->
       has_entry[self] = true }
  :: d_step { state[self] == REQUESTED && has_entry[self] && IS_RUNNING(NODE(self)) ->
       has_claim[self] = true; state[self] = RESERVED }
  :: d_step { has_entry[self] && !has_claim[self] && state[self] != REQUESTED &&
       IS_CONNECTED(NODE(self)) -> has_entry[self] = false }
  :: d_step { state[self] == REQUESTED && IS_WITHDRAWABLE && IS_CONNECTED(NODE(self)) ->
       state[self] = ENDED }

  /* An abandoned request loses its reservation while it is still blocked before its commit. */
  :: d_step { has_claim[self] && IS_WITHDRAWABLE &&
       (state[self] == RESERVED || MUTATION == COMMITTED_RESERVATION_REVOKED) -> Release() }

  /* BeginEffect, and the end of the storage call. */
  :: d_step { state[self] == RESERVED && IS_RUNNING(NODE(self)) ->
       if
       :: IS_WITHDRAWABLE && MUTATION != COMMIT_IGNORES_SESSION -> Release(); state[self] = ENDED
       :: else ->
         assert(state[0] != COMMITTED && state[1] != COMMITTED && state[2] != COMMITTED);
         state[self] = COMMITTED
       fi }
  :: d_step { state[self] == COMMITTED ->
       assert(!has_successor_landed);
       has_successor_landed = self == 2 && is_successor;
       Release(); state[self] = ENDED }
  od
}

/* Delegations. A return is the answer to a recall, or that of an idle delegation. */
inline Delegate(node, delegated_mode) {
  delegated[node] = delegated[node] | delegated_mode;
  delegation[node] = delegation[node] | delegated_mode;
  delegation_count++
}

#define CAN_DELEGATE(node, m) (delegation_count < 2 && IS_CONNECTED(node) && bound == 0 && \
  ((RECORD_MODES | DELEGATED_MODES) & CONFLICTS(m)) == 0)

inline ReturnGrant(request) {
  has_entry[request] = has_entry[request] ||
                       is_delegated_grant[request] && MUTATION != RETURN_WITHOUT_GRANT;
  is_delegated_grant[request] = false
}

inline Report(request) {
  has_entry[request] = has_claim[request] && MUTATION != RESERVATION_NOT_REPORTED;
  is_delegated_grant[request] = false
}

inline ReportFirstNode() {
  Report(0); Report(1);
  delegation[0] = 0; delegated[0] = 0; bound = 0
}

inline EraseFirstNode() {
  has_entry[0] = false; has_entry[1] = false;
  delegated[0] = 0; bound = 0
}

active proctype Cluster() {
  atomic {
    if :: is_successor = true :: skip fi;
    if :: lock_holder = 1 :: lock_holder = 2 :: lock_holder = 1 + NO_NODE fi };
end:
  do
  :: d_step { CAN_DELEGATE(0, WRITE) && lock_holder - 1 == NO_NODE -> Delegate(0, WRITE) }
  :: d_step { CAN_DELEGATE(1, WRITE) && lock_holder - 1 == NO_NODE -> Delegate(1, WRITE) }
  :: d_step { CAN_DELEGATE(0, LOCKED_WRITE) -> Delegate(0, LOCKED_WRITE) }
  :: d_step { CAN_DELEGATE(1, LOCKED_WRITE) -> Delegate(1, LOCKED_WRITE) }
  :: d_step { delegated[0] != 0 && IS_CONNECTED(0) ->
       ReturnGrant(0); ReturnGrant(1); delegation[0] = 0; delegated[0] = 0 }
  :: d_step { delegated[1] != 0 -> ReturnGrant(2); delegation[1] = 0; delegated[1] = 0 }

  /* A takeover. A silent node keeps its delegation, and the grants that are on their way to it. */
  :: d_step { !was_lost ->
       was_lost = true;
       Report(2); delegation[1] = 0; delegated[1] = 0;
       if
       :: presence == PRESENT -> ReportFirstNode()
       :: presence == SILENT || presence == EVICTED ->
         bound = HELD(0) | HELD(1) | (MUTATION == DELEGATION_NOT_IN_BOUND -> 0 : delegated[0]);
         delegated[0] = 0
       :: else
       fi }

  :: d_step { presence == PRESENT && !was_silent -> presence = SILENT; was_silent = true }
  :: d_step { presence == SILENT ->
       presence = PRESENT;
       if :: delegation[0] != delegated[0] || bound != 0 -> ReportFirstNode() :: else fi }
  :: d_step { presence == SILENT ->
       presence = EVICTED;
       if :: MUTATION == RELEASE_AT_EVICTION -> EraseFirstNode() :: else fi }
  :: d_step { presence == EVICTED ->
       presence = DEAD;
       state[0] = ENDED; state[1] = ENDED;
       EraseFirstNode() }

  /* The logon's message reaches node 0, and the logon completes. */
  :: d_step { is_successor && !is_abandoned && presence == PRESENT -> is_abandoned = true }
  :: d_step { is_successor && !has_logged_on &&
       (is_abandoned || presence == EVICTED || presence == DEAD ||
        presence == SILENT && MUTATION == LOGON_BEFORE_EVICTION) -> has_logged_on = true }
  od
}

/* Runs when nothing else can. */
active proctype CheckEndState() {
  timeout;
  assert(state[0] == ENDED && state[1] == ENDED && state[2] == ENDED && RECORD_MODES == 0)
}
