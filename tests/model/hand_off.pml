/* Direct hand-off of one exclusive lock (src/records/hand_offs.h, range_requests.h).
 *
 * Three nodes, each with one handle, queue for the lock at a data master on a fourth. A waiter can
 * be cancelled or time out, which differ only in their status. A holder can add a shared lock on
 * the same range, which blocks its successor. The data master can delegate the free lock, and
 * defers all operations while it recalls that. Any one of the four can fail, after which the others
 * freeze independently. Hand-offs arrive in any order. One atomic step is one callback.
 *
 * Checked: the claims never conflict; a holder's shared lock is never refused; a reported hand-off
 * has a predecessor; and, as a valid end state, that every request is answered and the record is
 * empty.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define CANCELLED_SUCCESSOR_ACCEPTS 1
#define NO_REPORT 2
#define PENDING_REQUEST_IGNORED 3
#define UNANSWERED_RELEASE_IGNORED 4
#define SUCCESSORS_SURVIVE_FREEZE 5
#ifndef MUTATION
#define MUTATION 0
#endif

#define NODE_COUNT 3
#define DATA_MASTER NODE_COUNT
#define NO_NODE (NODE_COUNT + 1)
#ifndef LOCK_COUNT
#define LOCK_COUNT 4
#endif
#ifndef EVENT_COUNT
#define EVENT_COUNT 2 /* Cancels, shared locks, delegations and failures together. */
#endif

/* Requests have the IDs 1 to LOCK_COUNT. A list has one octal digit for each of up to three. */
#define ORIGIN(id) (((id) - 1) % NODE_COUNT)
#define HEAD(list) ((list) & 7)
#define TAIL(list) ((list) >> 3)
#define APPEND(list, id) (list | (id) << (list == 0 -> 0 : (TAIL(list) == 0 -> 3 : 6)))
#define REMOVE(list, id) (HEAD(list) == id -> TAIL(list) : \
  (HEAD(TAIL(list)) == id -> HEAD(list) | (list >> 6) << 3 : (list >> 6 == id -> list & 63 : list)))
#define CONTAINS(list, id) (REMOVE(list, id) != list)

mtype = { IDLE, ACQUIRING, QUEUED, HOLDING, RELEASING };
mtype = { ACQUIRE, CANCEL, REPORT, RELEASE, ACQUIRE_SHARED, RELEASE_SHARED };
mtype = { TICKET, GRANT, ENDED, SHARED_GRANTED, SHARED_RELEASED, DELEGATION, RECALL };

chan operations[NODE_COUNT] = [5] of { mtype, byte };     /* Includes the deferred ones. */
chan replies[NODE_COUNT] = [7] of { mtype, byte, byte };  /* The ID, and a ticket or successors. */
chan returns = [1] of { byte };                           /* The ID of the grant, if any. */
byte hand_off[LOCK_COUNT + 1];                            /* In flight, by the released ID. */

/* The nodes. */
mtype claim[NODE_COUNT] = IDLE, shared_claim[NODE_COUNT] = IDLE;
byte request_id[NODE_COUNT], ticket[NODE_COUNT], successors[NODE_COUNT];
bool is_cancelled[NODE_COUNT], needs_report[NODE_COUNT], is_frozen[NODE_COUNT];
bool has_delegation[NODE_COUNT], is_grant_delegated[NODE_COUNT];

/* The record. At first a lock of the data master's own lets a queue form. */
byte holder_id, shared_holder = DATA_MASTER, last_ticket;
short queue;
bool is_delegated, is_recalled;

/* The bounds of a run. */
byte event_count, failed_node = NO_NODE;
bool was_delegated, is_recovering, is_record_frozen;

hidden byte kind, id, value, node;

#define HAS_EVENT (event_count < EVENT_COUNT)
#define IS_PENDING(node, id) \
  (request_id[node] == id && (claim[node] == ACQUIRING || claim[node] == QUEUED))
#define HAS_LOCK(node) (claim[node] == HOLDING || shared_claim[node] == HOLDING)
#define HAS_CONFLICT (HAS_LOCK((self + 1) % NODE_COUNT) || HAS_LOCK((self + 2) % NODE_COUNT))
#define MAY_BLOCK_SUCCESSOR (shared_claim[self] == HOLDING || \
  shared_claim[self] == ACQUIRING && MUTATION != PENDING_REQUEST_IGNORED || \
  shared_claim[self] == RELEASING && MUTATION != UNANSWERED_RELEASE_IGNORED)

inline StoreGrant(list) {
  assert(!HAS_CONFLICT);
  claim[self] = HOLDING; successors[self] = list; ticket[self] = 0; is_cancelled[self] = false
}

inline EndRequest() {
  claim[self] = IDLE; ticket[self] = 0; is_cancelled[self] = false;
  request_id[self] = request_id[self] + NODE_COUNT
}

/* A recovery repeats the operations that a freeze has kept from the record. */
inline Submit(operation) {
  if
  :: is_frozen[self] || is_record_frozen
  :: else ->
     if
     :: needs_report[self] && MUTATION != NO_REPORT -> operations[self] ! REPORT, request_id[self]
     :: else
     fi;
     operations[self] ! operation, request_id[self]
  fi;
  needs_report[self] = false
}

inline SubmitCancelIfQueued() {
  if
  :: is_cancelled[self] && claim[self] == QUEUED -> Submit(CANCEL)
  :: else
  fi
}

inline FreezeNode() {
  do
  :: len(replies[self]) > 0 -> replies[self] ? _, _, _
  :: else -> break
  od;
  is_frozen[self] = true;
  needs_report[self] = false;
  successors[self] = (MUTATION == SUCCESSORS_SURVIVE_FREEZE -> successors[self] : 0);
  has_delegation[self] = false; is_grant_delegated[self] = false
}

#define HAS_HAND_OFF(sender_id) \
  (!is_frozen[self] && hand_off[sender_id] != 0 && ORIGIN(HEAD(hand_off[sender_id])) == self)

inline HandleHandOff(sender_id) {
  if
  :: IS_PENDING(self, HEAD(hand_off[sender_id])) &&
     (!is_cancelled[self] || MUTATION == CANCELLED_SUCCESSOR_ACCEPTS) ->
     StoreGrant(TAIL(hand_off[sender_id])); needs_report[self] = true
  :: else
  fi;
  hand_off[sender_id] = 0
}

active [NODE_COUNT] proctype Node() {
  byte self = _pid;
  request_id[self] = self + 1;
end:
  do
  :: d_step { !is_frozen[self] && claim[self] == IDLE && shared_claim[self] == IDLE &&
       request_id[self] <= LOCK_COUNT ->
       if
       :: has_delegation[self] -> StoreGrant(0); is_grant_delegated[self] = true
       :: else -> claim[self] = ACQUIRING; Submit(ACQUIRE)
       fi }
  :: d_step { IS_PENDING(self, request_id[self]) && !is_cancelled[self] && HAS_EVENT ->
       event_count++; is_cancelled[self] = true; SubmitCancelIfQueued() }
  :: d_step { claim[self] == HOLDING ->
       if
       :: is_grant_delegated[self] -> is_grant_delegated[self] = false; EndRequest()
       :: else ->
         hand_off[request_id[self]] = (MAY_BLOCK_SUCCESSOR -> 0 : successors[self]);
         claim[self] = RELEASING; successors[self] = 0; Submit(RELEASE)
       fi }

  :: d_step { claim[self] == HOLDING && shared_claim[self] == IDLE && HAS_EVENT &&
       (successors[self] != 0 || needs_report[self]) ->
       event_count++; shared_claim[self] = ACQUIRING; Submit(ACQUIRE_SHARED) }
  :: d_step { shared_claim[self] == HOLDING ->
       shared_claim[self] = RELEASING; Submit(RELEASE_SHARED) }

  :: d_step { HAS_HAND_OFF(1) -> HandleHandOff(1) }
  :: d_step { HAS_HAND_OFF(2) -> HandleHandOff(2) }
  :: d_step { HAS_HAND_OFF(3) -> HandleHandOff(3) }
  :: d_step { HAS_HAND_OFF(LOCK_COUNT) -> HandleHandOff(LOCK_COUNT) }

  :: d_step { !is_frozen[self] && len(replies[self]) > 0 ->
       replies[self] ? kind, id, value;
       if
       :: kind == TICKET && IS_PENDING(self, id) ->
         claim[self] = QUEUED; ticket[self] = value; SubmitCancelIfQueued()
       :: kind == GRANT && IS_PENDING(self, id) -> StoreGrant(value)
       :: kind == ENDED && request_id[self] == id -> EndRequest()
       :: kind == SHARED_GRANTED -> assert(!HAS_CONFLICT); shared_claim[self] = HOLDING
       :: kind == SHARED_RELEASED -> shared_claim[self] = IDLE
       :: kind == DELEGATION -> has_delegation[self] = true
       :: kind == RECALL ->
         returns ! (is_grant_delegated[self] -> request_id[self] : 0);
         has_delegation[self] = false; is_grant_delegated[self] = false
       :: else
       fi }

  /* The messages that a failed node has sent can still arrive. */
  :: d_step { HAS_EVENT && failed_node == NO_NODE ->
       event_count++; failed_node = self; is_recovering = true;
       FreezeNode(); EndRequest(); request_id[self] = 0; shared_claim[self] = IDLE }
  :: d_step { is_recovering && !is_frozen[self] ->
       FreezeNode();
       if
       :: claim[self] == QUEUED && is_cancelled[self] -> EndRequest()
       :: else
       fi }
  od
}

inline Reply(recipient, reply, reply_id, reply_value) {
  if
  :: !is_frozen[recipient] -> replies[recipient] ! reply, reply_id, reply_value
  :: else
  fi
}

inline ResolveWaiters() {
  if
  :: holder_id == 0 && shared_holder == NO_NODE && queue != 0 ->
     holder_id = HEAD(queue); queue = TAIL(queue); Reply(ORIGIN(holder_id), GRANT, holder_id, queue)
  :: else
  fi
}

inline ExecuteOperation(requester) {
  operations[requester] ? kind, id;
  if
  :: kind == ACQUIRE ->
     queue = APPEND(queue, id); ResolveWaiters();
     if
     :: holder_id != id -> last_ticket++; Reply(requester, TICKET, id, last_ticket)
     :: else
     fi
  :: kind == CANCEL && CONTAINS(queue, id) ->
     queue = REMOVE(queue, id); Reply(requester, ENDED, id, 0)
  :: kind == REPORT ->
     do
     :: CONTAINS(queue, id) -> assert(holder_id != 0); holder_id = 0; ResolveWaiters()
     :: else -> break
     od
  :: kind == RELEASE ->
     holder_id = (holder_id == id -> 0 : holder_id); queue = REMOVE(queue, id);
     ResolveWaiters(); Reply(requester, ENDED, id, 0)
  :: kind == ACQUIRE_SHARED ->
     assert(holder_id == id); shared_holder = requester; Reply(requester, SHARED_GRANTED, 0, 0)
  :: kind == RELEASE_SHARED ->
     shared_holder = NO_NODE; ResolveWaiters(); Reply(requester, SHARED_RELEASED, 0, 0)
  :: else
  fi
}

#define HAS_OPERATION(requester) \
  (!is_record_frozen && !is_recalled && len(operations[requester]) > 0)

inline HandleOperation(requester) {
  if
  :: is_delegated &&
     (operations[requester] ? [ACQUIRE] || requester == 0 && operations[0] ? [RELEASE]) ->
     is_recalled = true; Reply(0, RECALL, 0, 0)
  :: else -> ExecuteOperation(requester)
  fi;
  skip
}

inline FreezeRecord() {
  for (node : 0 .. NODE_COUNT - 1) {
    do
    :: len(operations[node]) > 0 -> operations[node] ? _, _
    :: else -> break
    od
  }
  is_record_frozen = true;
  holder_id = 0; shared_holder = NO_NODE; queue = 0; is_delegated = false; is_recalled = false
}

/* Builds the record from the claims, and repeats the operations that can still have an effect. */
inline Recover() {
  is_recovering = false; is_record_frozen = false;
  for (id : 1 .. LOCK_COUNT) { hand_off[id] = 0 }
  if
  :: len(returns) > 0 -> returns ? _
  :: else
  fi;
  for (node : 0 .. NODE_COUNT - 1) {
    is_frozen[node] = node == failed_node;
    if
    :: claim[node] == HOLDING -> holder_id = request_id[node]
    :: claim[node] == ACQUIRING -> operations[node] ! ACQUIRE, request_id[node]
    :: claim[node] == RELEASING -> operations[node] ! RELEASE, request_id[node]
    :: claim[node] == QUEUED && is_cancelled[node] -> operations[node] ! CANCEL, request_id[node]
    :: else
    fi;
    if
    :: shared_claim[node] == HOLDING -> shared_holder = node
    :: shared_claim[node] == ACQUIRING && claim[node] == HOLDING ->
       operations[node] ! ACQUIRE_SHARED, request_id[node]
    :: else -> shared_claim[node] = IDLE
    fi
  }
  for (value : 1 .. last_ticket) {
    for (node : 0 .. NODE_COUNT - 1) {
      if
      :: ticket[node] == value -> queue = APPEND(queue, request_id[node]); ResolveWaiters()
      :: else
      fi
    }
  }
  skip
}

active proctype DataMaster() {
end:
  do
  :: d_step { !is_record_frozen && shared_holder == DATA_MASTER ->
       shared_holder = NO_NODE; ResolveWaiters() }
  :: d_step { HAS_OPERATION(0) -> HandleOperation(0) }
  :: d_step { HAS_OPERATION(1) -> HandleOperation(1) }
  :: d_step { HAS_OPERATION(2) -> HandleOperation(2) }

  /* To node 0, whose second request can follow an unanswered release of another node. */
  :: d_step { HAS_EVENT && !is_record_frozen && !was_delegated && last_ticket > 1 &&
       !is_frozen[0] && holder_id == 0 && shared_holder == NO_NODE ->
       event_count++; was_delegated = true; is_delegated = true; Reply(0, DELEGATION, 0, 0) }
  :: d_step { !is_record_frozen && len(returns) > 0 ->
       returns ? holder_id; is_delegated = false; is_recalled = false }

  :: d_step { is_recovering && !is_record_frozen -> FreezeRecord() }
  :: d_step { HAS_EVENT && failed_node == NO_NODE ->
       event_count++; failed_node = DATA_MASTER; is_recovering = true; FreezeRecord() }
  :: d_step { is_record_frozen && is_frozen[0] && is_frozen[1] && is_frozen[2] -> Recover() }
  od
}

/* Runs when nothing else can. */
active proctype CheckEndState() {
  timeout;
  assert(claim[0] == IDLE && claim[1] == IDLE && claim[2] == IDLE);
  assert(holder_id == 0 && shared_holder == NO_NODE && queue == 0)
}
