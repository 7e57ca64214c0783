/*
 * The deletion of a link whose handle moves (ClaimMover, YieldedClaims).
 *
 * The source has yielded its handle, or does so later. A third handle deletes the link, can cancel
 * that, and closes. It is on its own node or on the source's. The destination adopts the handle,
 * logs the deletion, and tells the source, which discards its claim. The destination can be silent
 * and die at any step. The bucket can move twice, and the new master has only the claims.
 *
 * Checked: no open succeeds after an acknowledged deletion, the name is then removed, and it is
 * never removed after an acknowledged cancellation. Not modelled: the other nodes' deaths and the
 * tombstones (see intent_log.pml), and answers that are in transit (see deletion.pml).
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */
#define ADOPTION_ERASES_ENTRY 1
#define VOID_CLAIM_DROPPED 2
#define ENTRY_ONLY_WITH_LINK_STATE 3
#define UNDECIDED_CLAIM_HAS_NO_ENTRY 4
#define DISCARD_BEFORE_LOG 5
#ifndef MUTATION
#define MUTATION 0
#endif

#define SOURCE 0
#define DESTINATION 1
#define THIRD 2

/* A link's state is its version. */
#define PENDING 1
#define CANCELLED 2
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* The destination's claim is ADOPTED once the master has executed that, and OPEN with the answer. */
mtype = { ABSENT, OPEN, YIELDED, ADOPTED, CLOSING, SERVING, SILENT, DEAD };

mtype claim[3], entry[3], destination = SERVING;
byte copy[3], notice[3], record, logged, acknowledged, requested, undecided_copy, move_count;
bool shares_node, is_undecided, is_confirmed, is_removed;

#define HAS_ENTRY (entry[SOURCE] != ABSENT || entry[DESTINATION] != ABSENT || entry[THIRD] != ABSENT)
#define HAS_OPEN (entry[SOURCE] == OPEN || entry[DESTINATION] == OPEN || entry[THIRD] == OPEN)
#define IS_IDLE (requested == acknowledged)
#define IS_REPLAYING (destination == DEAD && logged == PENDING && acknowledged != CANCELLED && \
    !is_removed)

inline EraseEntry(node) { entry[node] = ABSENT; record = (HAS_ENTRY -> record : 0) }

inline CloseClaim(node) {
  if
  :: entry[node] != ABSENT ->
     entry[node] = CLOSING;
     is_removed = is_removed || (record == PENDING && !HAS_OPEN);
     EraseEntry(node)
  :: else
  fi;
  claim[node] = ABSENT; copy[node] = 0; notice[node] = 0
}

/* The handles of one node share their copy. */
inline UpdateLink(state) {
  requested = state; record = state; copy[THIRD] = state;
  notice[SOURCE] = (entry[SOURCE] != ABSENT || (shares_node && claim[SOURCE] != ABSENT) -> state : 0);
  notice[DESTINATION] = (entry[DESTINATION] != ABSENT -> state : 0)
}

inline RestoreEntry(node, state) { entry[node] = state; record = MAX(record, copy[node]) }

inline MoveBucket() {
  move_count++; record = 0; entry[SOURCE] = ABSENT; entry[DESTINATION] = ABSENT;
  is_undecided = false; undecided_copy = 0;
  RestoreEntry(THIRD, claim[THIRD]);
  claim[DESTINATION] = (claim[DESTINATION] == ADOPTED -> ABSENT : claim[DESTINATION]);
  if
  :: destination == SERVING && claim[DESTINATION] == OPEN -> RestoreEntry(DESTINATION, OPEN)
  :: else
  fi;
  if
  :: claim[SOURCE] == OPEN || claim[SOURCE] == CLOSING -> RestoreEntry(SOURCE, claim[SOURCE])
  :: claim[SOURCE] == YIELDED && destination == SERVING && claim[DESTINATION] != OPEN ->
     RestoreEntry(SOURCE, OPEN)
  :: claim[SOURCE] == YIELDED && destination == SILENT && MUTATION == UNDECIDED_CLAIM_HAS_NO_ENTRY ->
     is_undecided = true; undecided_copy = copy[SOURCE]
  :: else ->
     if
     :: claim[SOURCE] == YIELDED && MUTATION != VOID_CLAIM_DROPPED -> RestoreEntry(SOURCE, CLOSING)
     :: else
     fi
  fi;
  /* A silent destination's bound stands for its handle. */
  if :: destination == SILENT -> entry[DESTINATION] = OPEN :: else fi
}

active proctype Cluster() {
  d_step {
    claim[SOURCE] = OPEN; entry[SOURCE] = OPEN; claim[THIRD] = OPEN; entry[THIRD] = OPEN;
    claim[DESTINATION] = ABSENT; entry[DESTINATION] = ABSENT
  }
  if :: shares_node = true :: skip fi;
  do
  :: d_step { claim[THIRD] == OPEN && requested == 0 -> UpdateLink(PENDING) }
  :: d_step { claim[THIRD] == OPEN && acknowledged == PENDING && IS_IDLE -> UpdateLink(CANCELLED) }
  :: d_step { notice[SOURCE] != 0 -> copy[SOURCE] = notice[SOURCE]; notice[SOURCE] = 0 }
  :: d_step { notice[DESTINATION] != 0 && destination == SERVING && claim[DESTINATION] != ADOPTED ->
       if
       :: claim[DESTINATION] == OPEN ->
          copy[DESTINATION] = notice[DESTINATION]; logged = copy[DESTINATION]
       :: else
       fi;
       notice[DESTINATION] = 0 }
  /* A takeover makes the update's node repeat it, and a node without a lease is omitted. */
  :: d_step { !IS_IDLE && notice[SOURCE] == 0 && (notice[DESTINATION] == 0 || destination != SERVING) ->
       acknowledged = requested; notice[DESTINATION] = 0 }
  /* The deleter keeps its claim while an opener that lacks the deletion is not dead. */
  :: d_step { claim[THIRD] == OPEN && IS_IDLE &&
       !(destination == SILENT && record == PENDING && copy[DESTINATION] != PENDING &&
         entry[DESTINATION] != ABSENT) -> CloseClaim(THIRD) }

  :: d_step { claim[SOURCE] == OPEN -> claim[SOURCE] = YIELDED }
  :: d_step { claim[SOURCE] == YIELDED && entry[SOURCE] == OPEN && destination == SERVING ->
       claim[DESTINATION] = ADOPTED; entry[DESTINATION] = OPEN;
       entry[SOURCE] = (MUTATION == ADOPTION_ERASES_ENTRY ||
                        (MUTATION == ENTRY_ONLY_WITH_LINK_STATE && record == 0) -> ABSENT : CLOSING) }
  :: d_step { claim[DESTINATION] == ADOPTED && destination == SERVING ->
       claim[DESTINATION] = OPEN; copy[DESTINATION] = record }
  :: d_step { claim[DESTINATION] == OPEN && destination == SERVING && logged != copy[DESTINATION] ->
       logged = copy[DESTINATION] }
  :: d_step { claim[DESTINATION] == OPEN && destination == SERVING && !is_confirmed &&
       (logged == copy[DESTINATION] || MUTATION == DISCARD_BEFORE_LOG) -> is_confirmed = true }
  :: d_step { claim[SOURCE] == YIELDED && (is_confirmed || destination == DEAD) ->
       claim[SOURCE] = CLOSING }
  :: d_step { claim[SOURCE] == CLOSING -> CloseClaim(SOURCE) }
  :: d_step { claim[DESTINATION] == OPEN && destination == SERVING && is_confirmed &&
       claim[SOURCE] != YIELDED -> CloseClaim(DESTINATION); logged = 0 }

  :: d_step { destination == SERVING && claim[SOURCE] != OPEN &&
       (!is_confirmed || claim[DESTINATION] != ABSENT) -> destination = SILENT }
  :: d_step { destination == SILENT ->
       destination = DEAD; claim[DESTINATION] = ABSENT;
       if
       :: is_undecided -> entry[SOURCE] = CLOSING; record = MAX(record, undecided_copy)
       :: else
       fi;
       EraseEntry(DESTINATION) }
  :: d_step { IS_REPLAYING && IS_IDLE && !HAS_ENTRY -> is_removed = true }
  :: d_step { move_count < 2 ->
       MoveBucket();
       if :: !IS_IDLE -> UpdateLink(requested) :: else fi }

  /* An open waits for a silent node's bound, and for the replay of a dead node's log. */
  :: requested == PENDING && IS_IDLE && !is_removed && record != PENDING && destination != SILENT &&
     !IS_REPLAYING -> assert(false)
  :: acknowledged == CANCELLED && is_removed -> assert(false)
  :: timeout -> break
  od;
  assert(is_removed == (acknowledged == PENDING))
}
