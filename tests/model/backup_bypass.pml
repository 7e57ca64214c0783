/* An origin changes a durable handle without the answer of an absent node that has its backup
 * (src/records/master/backup_bypass.h). guard_copies.pml has the rules of the guard's copies.
 *
 * The holder has the backup. The origin and two peers can hold it absent, and it returns when it
 * learns of that. Each link to the holder is ordered, and loses its rest with its sender. The origin
 * and the peers can die at any step. One atomic step is one callback.
 *
 * Checked:
 * - The holder restores no backup that lacks a change that the client was told of.
 * - It discards no backup unless it was absent, or has lost all other members.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define PEERS_NOT_INFORMED 1
#define ABSENCE_IGNORED 2
#define NO_CONFIRMATION 3
#define SOLE_SURVIVOR_RESTORES 4
#define CHANGE_FOLLOWS_RETURN 5
#ifndef MUTATION
#define MUTATION 0
#endif

#define ORIGIN 0
#define NODE_COUNT 3  /* Without the holder. */

mtype = { CHANGE, ABSENT, PRESENT, MARKER };
chan links[NODE_COUNT] = [3] of { mtype };
bool is_dead[NODE_COUNT], has_announced_absence[NODE_COUNT], has_sent_marker[NODE_COUNT];

/* The origin. */
bool has_changed, is_change_sent, is_answered, has_announced_return;
/* The holder. */
bool has_change, was_absent, has_heard_return, has_seen_death, has_guard, is_confirmed;

#define ARE_ALL_INFORMED (has_announced_absence[1] && has_announced_absence[2])

active [NODE_COUNT] proctype Member() {
end:
  do
  :: d_step { !is_dead[_pid] -> is_dead[_pid] = true }
  :: d_step {
      !is_dead[_pid] && !has_announced_absence[_pid] ->
      has_announced_absence[_pid] = true; links[_pid]!ABSENT
    }
  :: d_step {
      !is_dead[_pid] && is_dead[ORIGIN] && !has_sent_marker[_pid] ->
      has_sent_marker[_pid] = true; links[_pid]!MARKER
    }
  /* The holder receives a message. It ignores a node that it has removed. */
  :: d_step { links[_pid]?[CHANGE] && !has_seen_death -> links[_pid]?_; has_change = true }
  :: d_step { links[_pid]?[PRESENT] && !has_seen_death -> links[_pid]?_; has_heard_return = true }
  :: d_step { links[_pid]?[ABSENT] -> links[_pid]?_; has_guard = has_guard && was_absent; was_absent = true }
  :: d_step { links[_pid]?[MARKER] && has_seen_death -> links[_pid]?_; is_confirmed = true }
  od
}

active proctype Origin() {
end:
  do
  :: d_step { !is_dead[ORIGIN] && !has_changed -> has_changed = true }
  :: d_step { !is_dead[ORIGIN] && has_changed && !is_change_sent -> is_change_sent = true; links[ORIGIN]!CHANGE }
  :: d_step {
      !is_dead[ORIGIN] && has_changed && (is_change_sent || MUTATION == CHANGE_FOLLOWS_RETURN) &&
      has_announced_absence[ORIGIN] && !has_announced_return &&
      (ARE_ALL_INFORMED || MUTATION == PEERS_NOT_INFORMED) ->
      is_answered = true
    }
  :: d_step { !is_dead[ORIGIN] && has_change -> is_answered = true }
  :: d_step {
      !is_dead[ORIGIN] && was_absent && has_announced_absence[ORIGIN] && !has_announced_return ->
      has_announced_return = true; links[ORIGIN]!PRESENT
    }
  od
}

active proctype Holder() {
end:
  do
  :: d_step {
      is_dead[ORIGIN] && !has_seen_death ->
      has_seen_death = true;
      has_guard = !was_absent || has_heard_return || MUTATION == ABSENCE_IGNORED;
      assert(has_guard || has_announced_absence[0] || has_announced_absence[1] || has_announced_absence[2])
    }
  :: d_step {
      has_seen_death && !is_confirmed && is_dead[1] && is_dead[2] ->
      is_confirmed = true; has_guard = has_guard && MUTATION == SOLE_SURVIVOR_RESTORES
    }
  :: d_step {
      has_guard && (is_confirmed || MUTATION == NO_CONFIRMATION) ->
      assert(has_change || !is_answered)
    }
  od
}
