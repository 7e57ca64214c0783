/* The grant to a waiter of an absent node (src/records/master/withheld_grants.h).
 *
 * A first node holds a lock, and its master has named a second node's waiter as the successor. A
 * third node's waiter follows. The first node can hand the lock off, fails, and is declared dead.
 * The second can become absent at any time, and then returns or loses its lease. It is never
 * fenced, so a lock that it has got remains in use. One atomic step is one callback.
 *
 * Checked: the second and the third node never hold the lock together; the third does not overtake
 * a waiter whose node can still answer; and, as a valid end state, that a present second node has
 * the lock, and that the third has it if the second has failed after its statement and without it.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define STATEMENT_NOT_AWAITED 1
#define STATEMENT_PRECEDES_ANSWER 2
#define GRANT_NOT_WITHHELD 3
#define RELEASE_BEFORE_LEASE_END 4
#define GRANT_NOT_SENT_AT_RETURN 5
#ifndef MUTATION
#define MUTATION 0
#endif

mtype = { FIRST, SECOND, THIRD };

/* Messages in flight. The router can send a report after later messages. */
bool has_hand_off, has_release, has_report, has_answer, has_statement, has_grant;

bool has_first_released, is_first_absent;

/* The second node. */
bool is_holding, knows_absence, is_report_unanswered, has_stated, has_lease_ended;

/* The master. */
mtype holder = FIRST;
bool is_second_absent, has_second_returned, is_stated, is_withheld;

inline ReleaseFirstLock() {
  if
  :: holder == FIRST ->
     holder = SECOND;
     is_withheld = is_second_absent;
     has_grant = !is_second_absent || MUTATION == GRANT_NOT_WITHHELD
  :: else
  fi
}

active proctype Cluster() {
end:
  do
  :: d_step { !has_first_released && !is_first_absent ->
       has_first_released = true; has_hand_off = true; has_release = true }
  :: d_step { !is_first_absent -> is_first_absent = true }

  /* A node accepts a hand-off only in the epoch in which the successors were named. */
  :: d_step { has_hand_off -> has_hand_off = false; is_holding = is_holding || !knows_absence }
  :: d_step { is_first_absent && !knows_absence ->
       knows_absence = true; has_report = is_holding; is_report_unanswered = is_holding }
  :: d_step { has_answer -> has_answer = false; is_report_unanswered = false }
  :: d_step { knows_absence && !has_stated &&
       (!is_report_unanswered || MUTATION == STATEMENT_PRECEDES_ANSWER) ->
       has_stated = true; has_statement = true }
  :: d_step { has_grant -> has_grant = false; is_holding = true; assert(holder != THIRD) }

  :: d_step { has_release && !is_first_absent -> has_release = false; ReleaseFirstLock() }
  :: d_step { is_first_absent && holder == FIRST -> ReleaseFirstLock() } /* Its death. */
  :: d_step { has_report && !is_second_absent ->
       has_report = false; has_answer = true; ReleaseFirstLock() }
  :: d_step { has_statement && !has_lease_ended -> has_statement = false; is_stated = true }

  :: d_step { !is_second_absent && !has_second_returned -> is_second_absent = true }
  :: d_step { is_second_absent && !has_lease_ended -> has_lease_ended = true }
  :: d_step { is_second_absent && !has_lease_ended ->
       is_second_absent = false; has_second_returned = true;
       has_grant = has_grant || is_withheld && MUTATION != GRANT_NOT_SENT_AT_RETURN;
       is_withheld = false }
  :: d_step { is_withheld && (has_lease_ended || MUTATION == RELEASE_BEFORE_LEASE_END) &&
       (is_stated || MUTATION == STATEMENT_NOT_AWAITED) ->
       is_withheld = false; holder = THIRD; assert(!is_holding && has_lease_ended) }
  od
}

/* Runs when nothing else can. */
active proctype CheckEndState() {
  timeout;
  assert(is_holding || holder == THIRD || has_lease_ended && !is_stated)
}
