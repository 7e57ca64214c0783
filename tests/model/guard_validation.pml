/* A guard whose record another node may have served after the death
 * (src/records/master/guard_validator.h). guard_copies.pml has the rules of ordinary copies.
 *
 * The validator ranks first for the record, and the holder has a backup. At the origin's death,
 * the validator is the master, has joined during the fence, or is suspected and still unaware of
 * that. It can lack a backup. Later suspicions, and a repeated view, move the bucket at any step.
 * One atomic step is one callback.
 *
 * Checked:
 * - No orphan is restored after a conflict, or twice.
 * - The guard reaches a validator that has joined, or has kept its own guard, or has learned of its
 *   absence before the death. A repeated view ends no guard.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define RESTORED_WITHOUT_VALIDATION 1
#define ACTIVITY_IGNORED 2
#define RETAINED_GUARD_IGNORED 3
#define JOINER_SERVES_AT_ONCE 4
#define REPEATED_VIEW_IS_ABSENCE 5
#ifndef MUTATION
#define MUTATION 0
#endif

/* The validator. */
bool has_joined, has_backup, has_seen_death, has_own_guard, has_retained_guard;
bool is_serving = true, was_active_after_death, knows_holder;
/* The holder. */
bool is_suspecting, has_holder_seen_death, has_copy, needs_validation;

bool has_conflicted, must_survive;
byte restoration_count, suspicion_count, repeated_view_count;

inline stop_serving() {
  has_retained_guard = has_retained_guard || has_own_guard;
  has_own_guard = false;
  is_serving = false
}

inline withdraw_copy() {
  has_copy = has_copy && !knows_holder;
  has_own_guard = false;
  must_survive = false
}

inline restore_orphan() {
  restoration_count++;
  assert(restoration_count == 1 && !has_conflicted)
}

init {
  if
  :: has_joined = true
  :: has_backup = true
  :: skip
  fi;
end:
  do
  :: d_step {
      !has_holder_seen_death ->
      has_holder_seen_death = true; has_copy = true; needs_validation = true
    }
  :: d_step {
      !has_seen_death ->
      has_seen_death = true;
      must_survive = has_joined || has_backup || !is_serving;
      is_serving = is_serving && (!has_joined || MUTATION == JOINER_SERVES_AT_ONCE);
      has_own_guard = is_serving && has_backup;
      was_active_after_death = is_serving
    }

  /* The holder takes the bucket over, and the validator learns of that later. */
  :: d_step { !is_suspecting && suspicion_count < 2 -> is_suspecting = true; suspicion_count++ }
  :: d_step { is_suspecting -> stop_serving(); is_suspecting = false }
  :: d_step {
      repeated_view_count == 0 && is_serving && has_seen_death && has_holder_seen_death ->
      repeated_view_count++;
      is_serving = false;
      has_own_guard = has_own_guard && MUTATION != REPEATED_VIEW_IS_ABSENCE;
      has_copy = has_copy && MUTATION != REPEATED_VIEW_IS_ABSENCE
    }
  /* The holder's report waits for its sender's view. The validator's answer waits for its own. */
  :: d_step {
      !is_serving && !is_suspecting && has_seen_death == has_holder_seen_death ->
      if
      :: has_copy && (!needs_validation || !was_active_after_death || MUTATION == ACTIVITY_IGNORED ||
                      (has_retained_guard && MUTATION != RETAINED_GUARD_IGNORED)) ->
        has_own_guard = true; knows_holder = true
      :: else
      fi;
      is_serving = true;
      was_active_after_death = has_seen_death;
      has_retained_guard = false;
      assert(has_own_guard || !must_survive)
    }
  /* The validator sends a copy that needs no validation. */
  :: d_step {
      is_serving && has_own_guard && !is_suspecting && has_holder_seen_death ->
      has_copy = true; needs_validation = false; knows_holder = true
    }

  /* An outdated master can still grant what the bounds cover, unless it must ask the holder. */
  :: d_step {
      is_serving && has_seen_death && !(is_suspecting && knows_holder) ->
      withdraw_copy(); has_conflicted = true
    }
  :: d_step { is_serving && has_own_guard && !is_suspecting -> withdraw_copy(); restore_orphan() }
  :: d_step {
      is_suspecting && has_copy && (!needs_validation || MUTATION == RESTORED_WITHOUT_VALIDATION) ->
      has_copy = false; must_survive = false; has_own_guard = false; restore_orphan()
    }
  od
}
