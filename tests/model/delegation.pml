/* Delegation, recall and recovery of one exclusive lock (src/records/delegate.h, delegator.h).
 *
 * Two nodes take and release the lock through a data master on a third, which can delegate it
 * whenever it is free. A node can return its delegation at any time. Its requests take another route
 * than its returns, so either can overtake the other. The record is lost once, and the nodes freeze
 * independently. One atomic step is one callback.
 *
 * Checked: one holder; no grant while the other node is queued; and, as a valid end state, that every
 * request is answered and the record is empty.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_RECALL 1
#define RETURN_WITHOUT_GRANT 2
#define RELEASE_OVERTAKES_RETURN 3
#define DELEGATION_SURVIVES_FREEZE 4
#ifndef MUTATION
#define MUTATION 0
#endif

#define NODE_COUNT 2
#define NO_NODE NODE_COUNT
#define LOCK_COUNT 5

mtype = { IDLE, ACQUIRING, QUEUED, HOLDING, RELEASING };
mtype = { ACQUIRE, RELEASE, TICKET, GRANT, RELEASED, DELEGATION, RECALL };

chan requests = [NODE_COUNT] of { mtype, byte }; /* Includes the deferred ones. */
chan returns = [NODE_COUNT] of { byte, bool };   /* The node, and whether it holds the lock. */
chan replies[NODE_COUNT] = [4] of { mtype };

/* The nodes. */
mtype claim[NODE_COUNT] = IDLE;
bool is_sent[NODE_COUNT];
bool has_delegation[NODE_COUNT];
bool is_frozen[NODE_COUNT];
byte started_lock_count;

/* The record. */
byte holder = NO_NODE, waiter = NO_NODE, delegate = NO_NODE;
bool is_recalled;
byte delegation_count;
bool is_lost, is_recovered;

#define IS_ACQUIRING (claim[self] == ACQUIRING && !is_sent[self])

active [NODE_COUNT] proctype Node() {
  byte self = _pid;
  mtype kind;
end:
  do
  :: d_step { claim[self] == IDLE && started_lock_count < LOCK_COUNT ->
       claim[self] = ACQUIRING; started_lock_count++ }
  :: d_step { IS_ACQUIRING && has_delegation[self] ->
       assert(claim[1 - self] != HOLDING && claim[1 - self] != QUEUED);
       claim[self] = HOLDING }
  :: d_step { IS_ACQUIRING && !is_frozen[self] -> is_sent[self] = true; requests ! ACQUIRE, self }
  :: d_step { claim[self] == HOLDING -> claim[self] = (has_delegation[self] -> IDLE : RELEASING) }
  :: d_step { claim[self] == RELEASING && !is_sent[self] && !is_frozen[self] ->
       is_sent[self] = true; requests ! RELEASE, self }

  /* An idle return, or the answer to a recall. */
  :: d_step { has_delegation[self] ->
       has_delegation[self] = false;
       returns ! self, claim[self] == HOLDING && MUTATION != RETURN_WITHOUT_GRANT }

  :: d_step { !is_frozen[self] && len(replies[self]) > 0 &&
       !(has_delegation[self] && replies[self] ? [RECALL]) ->
       replies[self] ? kind;
       if
       :: kind == TICKET -> claim[self] = QUEUED
       :: kind == GRANT ->
         assert(claim[1 - self] != HOLDING); claim[self] = HOLDING; is_sent[self] = false
       :: kind == RELEASED -> claim[self] = IDLE; is_sent[self] = false
       :: kind == DELEGATION -> has_delegation[self] = true
       :: kind == RECALL
       fi;
       kind = 0 }

  :: d_step { is_lost && !is_frozen[self] ->
       is_frozen[self] = true;
       is_sent[self] = false;
       claim[self] = (claim[self] == QUEUED -> ACQUIRING : claim[self]);
       has_delegation[self] = has_delegation[self] && MUTATION == DELEGATION_SURVIVES_FREEZE }
  od
}

#define HAS_REQUEST (!is_lost && len(requests) > 0 && !is_recalled)
#define NEEDS_RECALL (delegate != NO_NODE && \
  MUTATION != (requests ? [ACQUIRE] -> NO_RECALL : RELEASE_OVERTAKES_RETURN))

active proctype DataMaster() {
  mtype kind;
  byte node;
  bool is_held;
end:
  do
  :: d_step { !is_lost && holder == NO_NODE && delegate == NO_NODE && delegation_count < 3 ->
       delegate = delegation_count / 2; delegation_count++; replies[delegate] ! DELEGATION }
  :: d_step { HAS_REQUEST && NEEDS_RECALL -> is_recalled = true; replies[delegate] ! RECALL }

  :: d_step { HAS_REQUEST && !NEEDS_RECALL ->
       requests ? kind, node;
       if
       :: kind == ACQUIRE && holder == NO_NODE -> holder = node; replies[node] ! GRANT
       :: kind == ACQUIRE && holder != NO_NODE -> waiter = node; replies[node] ! TICKET
       :: kind == RELEASE ->
         if
         :: holder == node && waiter != NO_NODE ->
           holder = waiter; waiter = NO_NODE; replies[holder] ! GRANT
         :: holder == node && waiter == NO_NODE -> holder = NO_NODE
         :: else
         fi;
         replies[node] ! RELEASED
       fi;
       kind = 0; node = 0 }

  :: d_step { !is_lost && len(returns) > 0 ->
       returns ? node, is_held;
       holder = (is_held -> node : holder);
       delegate = NO_NODE; is_recalled = false; node = 0; is_held = false }

  /* A recovery drops the messages in flight, and builds the record from the claims. */
  :: d_step { !is_lost && !is_recovered -> is_lost = true }
  :: d_step { is_lost && is_frozen[0] && is_frozen[1] ->
       do
       :: len(requests) > 0 -> requests ? _, _
       :: len(returns) > 0 -> returns ? _, _
       :: len(replies[0]) > 0 -> replies[0] ? _
       :: len(replies[1]) > 0 -> replies[1] ? _
       :: else -> break
       od;
       holder = (claim[0] == HOLDING -> 0 : (claim[1] == HOLDING -> 1 : NO_NODE));
       waiter = NO_NODE; delegate = NO_NODE; is_recalled = false;
       is_frozen[0] = false; is_frozen[1] = false; is_lost = false; is_recovered = true }
  od
}

/* Runs when nothing else can. */
active proctype CheckEndState() {
  timeout;
  assert(claim[0] == IDLE && claim[1] == IDLE && holder == NO_NODE)
}
