/* The restoration of a persistent handle while its bucket moves (src/records/master/orphan_guards.h).
 * restoration.pml has the rules of the guard itself.
 *
 * The previous master enforces the guard of an orphan with a lock, for which another client waits.
 * A requester restores the handle, and its client may then release the lock. The bucket moves at any
 * step, which each of the two learns by itself. The requester then drops the answer, and repeats its
 * operation at the new master. A second requester asks for the same orphan. One atomic step is one
 * callback.
 *
 * Checked:
 * - The first requester gets the handle, and nobody else gets it afterwards.
 * - The waiter gets the lock only after its release, and nothing blocks it then.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define GUARD_NOT_RETAINED 1
#define RETAINED_GUARD_NOT_ENFORCED 2
#define RETAINED_GUARD_ALWAYS_ENFORCED 3
#define ANY_ENTRY_REPEATS 4
#define MARKER_PRECEDES_REPETITION 5
#define SERVED_BEFORE_REPORT 6
#ifndef MUTATION
#define MUTATION 0
#endif

mtype = { NONE, INTACT, RESTORED, REQUESTED, HELD, RELEASED };

mtype previous_guard = INTACT;
bool has_previous_moved, has_answer;

mtype handle = REQUESTED;  /* At the requester. */
bool has_requester_moved, has_unsent_repetition;

/* The new master. */
mtype guard = NONE;
bool has_report, has_marker, has_repetition, is_serving, is_enforced, has_second_handle;

init {
end:
  do
  :: d_step {
      !has_previous_moved && previous_guard == INTACT ->
      previous_guard = (MUTATION == GUARD_NOT_RETAINED -> NONE : RESTORED); has_answer = true
    }
  :: d_step { has_answer && !has_requester_moved -> has_answer = false; handle = HELD }
  :: d_step { handle == HELD -> handle = RELEASED }

  :: d_step { !has_previous_moved -> has_previous_moved = true }
  :: d_step { has_previous_moved && !has_report -> has_report = true; guard = previous_guard }
  :: d_step {
      !has_requester_moved -> has_requester_moved = true; has_unsent_repetition = handle == REQUESTED
    }
  :: d_step { has_unsent_repetition -> has_unsent_repetition = false; has_repetition = true }
  :: d_step {
      has_requester_moved && !has_marker &&
      (!has_unsent_repetition || MUTATION == MARKER_PRECEDES_REPETITION) -> has_marker = true
    }
  :: d_step {
      has_marker && (has_report || MUTATION == SERVED_BEFORE_REPORT) && !is_serving ->
      is_serving = true;
      is_enforced = guard == INTACT ||
                    (guard == RESTORED && MUTATION != RETAINED_GUARD_NOT_ENFORCED &&
                     (has_repetition || MUTATION == RETAINED_GUARD_ALWAYS_ENFORCED))
    }

  :: d_step {
      is_serving && has_repetition ->
      assert(guard != NONE);
      has_repetition = false; guard = NONE; is_enforced = false; handle = HELD
    }
  /* The second requester. Either one may get an intact guard, so that case is omitted. */
  :: d_step {
      is_serving && guard == RESTORED && MUTATION == ANY_ENTRY_REPEATS ->
      guard = NONE; is_enforced = false; has_second_handle = true
    }
  :: d_step { handle != REQUESTED -> assert(!has_second_handle) }
  /* The waiter. A held lock is in the record, from the requester's claims. */
  :: d_step { is_serving && handle != HELD -> assert(is_enforced == (handle == REQUESTED)) }
  od
}
