/*
 * The close of a delete-pending link beside an open whose answer is in transit
 * (LockService::Close in src/records/lock_service.cc).
 *
 * The deleter has a handle, makes its link delete-pending and closes it. Another node opens the
 * link at any step, and closes it. The bucket moves up to MOVE_COUNT times. That discards the
 * answers in transit, and the new master rebuilds the record from the claims.
 *
 * Checked: the record has the deletion until the link is removed, and it is removed once. Not
 * modelled: deaths and undeletions (see intent_log.pml), and the delay of the link notice.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */
#define CLAIM_REMOVED_AT_ANSWER 1
#define CLOSE_NOT_REPEATED 2
#define OUTDATED_CONFIRMATION_ACCEPTED 3
#ifndef MUTATION
#define MUTATION 0
#endif
#ifndef MOVE_COUNT
#define MOVE_COUNT 3
#endif

#define DELETER 0
#define OPENER 1

/* A claim is OPENING before its grant, and VERIFYING between its close's answer and its removal. */
mtype = { ABSENT, OPENING, REFUSED, OPEN, CLOSING, VERIFYING, UNLINKING };

mtype claim[2], entry[2], answer[2];  /* An answer of 0 is not yet sent. */
bool is_deleted, is_record_pending, is_verification_outdated;
byte unlink_count, move_count;

#define IS_ACTIVE(node) (entry[node] == OPEN || entry[node] == UNLINKING)
#define IS_GRANTED(node) (claim[node] != ABSENT && claim[node] != OPENING)

inline ExecuteClose(node) {
  entry[node] = (is_record_pending && !IS_ACTIVE(1 - node) -> UNLINKING : CLOSING);
  answer[node] = entry[node]
}

inline RemoveClaim(node) { claim[node] = ABSENT; entry[node] = ABSENT }

inline HandleAnswer(node) {
  if
  :: answer[node] == REFUSED -> claim[node] = ABSENT
  :: answer[node] == CLOSING && node == DELETER && MUTATION != CLAIM_REMOVED_AT_ANSWER ->
     claim[node] = VERIFYING; is_verification_outdated = false
  :: answer[node] == CLOSING && (node == OPENER || MUTATION == CLAIM_REMOVED_AT_ANSWER) ->
     RemoveClaim(node)
  :: else -> claim[node] = answer[node]
  fi;
  answer[node] = 0
}

inline RestoreEntry(node) {
  answer[node] = 0;
  entry[node] = (claim[node] == VERIFYING -> CLOSING : (IS_GRANTED(node) -> claim[node] : ABSENT))
}

inline MoveBucket() {
  move_count++; is_verification_outdated = true;
  RestoreEntry(DELETER); RestoreEntry(OPENER);
  is_record_pending = is_record_pending && (IS_GRANTED(DELETER) || IS_GRANTED(OPENER))
}

inline RunNode(node) {
  if
  :: answer[node] != 0 -> HandleAnswer(node)
  :: claim[node] == OPENING && answer[node] == 0 ->
     entry[node] = (is_record_pending || unlink_count > 0 -> ABSENT : OPEN);
     answer[node] = (entry[node] == OPEN -> OPEN : REFUSED)
  :: claim[node] == OPEN && (node == OPENER || is_deleted) -> claim[node] = CLOSING
  :: claim[node] == CLOSING && answer[node] == 0 -> ExecuteClose(node)
  :: claim[node] == UNLINKING -> unlink_count++; is_record_pending = false; RemoveClaim(node)
  fi
}

active proctype Cluster() {
  d_step {
    claim[DELETER] = OPEN; entry[DELETER] = OPEN; claim[OPENER] = OPENING; entry[OPENER] = ABSENT
  }
  do
  :: d_step { RunNode(DELETER) }
  :: d_step { RunNode(OPENER) }
  :: d_step { !is_deleted -> is_deleted = true; is_record_pending = true }
  :: d_step { claim[DELETER] == VERIFYING && claim[OPENER] != OPENING &&
              (!is_verification_outdated || MUTATION == OUTDATED_CONFIRMATION_ACCEPTED) ->
       RemoveClaim(DELETER) }
  :: d_step { claim[DELETER] == VERIFYING && is_verification_outdated ->
       claim[DELETER] = (MUTATION == CLOSE_NOT_REPEATED -> ABSENT : CLOSING) }
  :: d_step { move_count < MOVE_COUNT -> MoveBucket() }
  :: is_deleted && !is_record_pending && unlink_count == 0 -> assert(false)
  :: timeout -> break
  od;
  assert(unlink_count == 1)
}
