/* RemovedEntries: node A publishes an entry and removes a private name, while node J joins, and A
 * and the third node B fail. Once the name is removed, every node that can create it has the entry.
 * A restart of all nodes is the case in which both A and B have failed before J joins.
 *
 * Each value of MUTATION removes one rule, and must make the check fail:
 *   NO_LOG                 A does not await its intent log.
 *   SILENT_MEMBER_SKIPPED  A awaits B's answer only until a timeout.
 *   NO_FETCH               J does not ask A for its entries.
 *   FETCH_IN_OLD_VIEW      A answers J before it has the view with J.
 *   NO_SECOND_FETCH        J does not ask B for the entries of the evicted A.
 *   INCOMPLETE_FETCH       J continues although nobody has answered that request.
 *   ORPHANS_IGNORED        J does not read the log of the dead A.
 */
#define NO_LOG 1
#define SILENT_MEMBER_SKIPPED 2
#define NO_FETCH 3
#define FETCH_IN_OLD_VIEW 4
#define NO_SECOND_FETCH 5
#define INCOMPLETE_FETCH 6
#define ORPHANS_IGNORED 7
#ifndef MUTATION
#define MUTATION 0
#endif

mtype = { SERVING, EVICTED, DEAD, ABSENT, FETCHING, REFETCHING, READING };

mtype a = SERVING; /* An evicted node has lost its lease. */
mtype j = ABSENT;
bool b_serves = true;
bool a_has_view_with_j, is_published, is_sent_to_j, is_logged, is_removed;
bool b_has_entry, j_has_entry;

#if MUTATION == NO_LOG
#define IS_DURABLE true
#else
#define IS_DURABLE is_logged
#endif

#if MUTATION == SILENT_MEMBER_SKIPPED
#define IS_B_DONE true
#else
#define IS_B_DONE (b_has_entry || !b_serves)
#endif

#if MUTATION == FETCH_IN_OLD_VIEW
#define CAN_A_ANSWER_J true
#else
#define CAN_A_ANSWER_J a_has_view_with_j
#endif

active proctype Cluster() {
end:
  do
  /* The publication. */
  :: atomic { a == SERVING && !is_published -> is_published = true; is_sent_to_j = a_has_view_with_j }
  :: atomic { a != DEAD && is_published -> is_logged = true }
  :: atomic { a != DEAD && is_published -> b_has_entry = true }
  :: atomic { a != DEAD && is_sent_to_j -> j_has_entry = true }
  :: atomic { a == SERVING && is_published && IS_DURABLE && IS_B_DONE &&
              (!is_sent_to_j || j_has_entry) -> is_removed = true }

  /* Membership. */
  :: atomic { a == SERVING -> a = EVICTED }
  :: atomic { a == EVICTED -> a = DEAD }
  :: atomic { b_serves -> b_serves = false }
  :: atomic { j == ABSENT -> j = FETCHING }
  :: atomic { j != ABSENT -> a_has_view_with_j = true }

  /* The join. */
#if MUTATION == NO_FETCH
  :: atomic { j == FETCHING && a == SERVING -> j = READING }
#else
  :: atomic { j == FETCHING && a == SERVING && CAN_A_ANSWER_J ->
              j_has_entry = j_has_entry || is_published; j = READING }
#endif
  :: atomic { j == FETCHING && a != SERVING -> j = REFETCHING }
  :: atomic { j == REFETCHING && b_serves ->
#if MUTATION != NO_SECOND_FETCH
              j_has_entry = j_has_entry || b_has_entry;
#endif
              j = READING }
#if MUTATION == INCOMPLETE_FETCH
  :: atomic { j == REFETCHING && !b_serves -> j = READING }
#endif
  :: atomic { j == REFETCHING && a == DEAD -> j = READING }
  :: atomic { j == READING ->
#if MUTATION != ORPHANS_IGNORED
              j_has_entry = j_has_entry || (a == DEAD && is_logged);
#endif
              j = SERVING }

  /* The second step of the save. */
  :: atomic { is_removed && b_serves -> assert(b_has_entry) }
  :: atomic { is_removed && j == SERVING -> assert(j_has_entry) }
  od
}
