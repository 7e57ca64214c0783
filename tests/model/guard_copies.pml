/* The copies of an orphan's guard, with which it survives its master
 * (src/records/master/orphan_guards.h). restoration.pml has the rules of the guard itself.
 *
 * Nodes 0, 1 and 2 rank in that order. The origin gives them backups in that order, so the
 * first two are anchors. It then withdraws those, and dies at any step. Node 0 can die before or
 * after it has handled that death, or be suspected and continue unaware. The bucket then moves to
 * node 1, and to node 2 if node 1 dies. Node 2 can instead be evicted, or be omitted by node 1.
 * Each serving master can send copies, grant a conflicting request, and restore the orphan. A
 * waiter stands for each grant that needs no further operation. One atomic step is one callback.
 *
 * Checked:
 * - No orphan is restored after a conflict, or twice.
 * - A copy that nothing has withdrawn restores its orphan after any masters' deaths.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define HOLDERS_NOT_ANNOUNCED 1
#define ANCHOR_REMOVED_FIRST 2
#define ANCHOR_UNAWARE_OF_MOVE 3
#define GRANT_BEFORE_ANSWER 4
#define WAITER_NOT_HELD 5
#define RESTORATION_KEEPS_COPIES 6
#define OUTDATED_MASTER_ANSWERED 7
#define OUTDATED_COPY_ACCEPTED 8
#define RELEASE_BEFORE_ACTIVATION 9
#define REPORTER_NOT_RECORDED 10
#define COPY_SURVIVES_ABSENCE 11
#define COPY_NOT_REPORTED 12
#define COPY_NOT_PROMOTED 13
#ifndef MUTATION
#define MUTATION 0
#endif

mtype = { COPY, WITHDRAWAL };

bool has_backup[3], are_holders_announced, is_origin_dead, has_seen_death[3];
bool was_move_announced;  /* By node 1, before it has handled the death. */
bool has_guard[3];  /* Or a copy. */
bool is_dead[3], is_evicted, is_omitted;  /* The last two concern node 2. */
byte master[3];                           /* In each node's BucketMap. */
bool is_serving[3];
bool has_marker, has_reported_guard;  /* From node 2, on their way to node 1. */

/* The links 0 to 1, 0 to 2, and 1 to 2, with the sender's state for each. */
#define SENDER(link) (link == 2 -> 1 : 0)
#define HOLDER(link) (link == 0 -> 1 : 2)
chan requests[3] = [3] of { mtype };
bool is_holder[3], was_copied[3], is_awaited[3], has_answer[3];

bool has_waiter, has_conflicted, was_withdrawn;
bool had_last_copy;  /* Node 2 has had one. */
byte restoration_count;

#define CAN_ACT(node) (!is_dead[node] && has_seen_death[node] && !(node == 2 && is_evicted))
#define IS_MASTER(node) (CAN_ACT(node) && master[node] == node && is_serving[node])
#define HAS_HOLDER(node) ((node == 0 && (is_holder[0] || is_holder[1])) || (node == 1 && is_holder[2]))
#define AWAITS(node) ((node == 0 && (is_awaited[0] || is_awaited[1])) || (node == 1 && is_awaited[2]))

inline withdraw_copy(link) {
  if
  :: is_holder[link] -> is_holder[link] = false; is_awaited[link] = true; requests[link]!WITHDRAWAL
  :: else
  fi
}

inline withdraw_copies(node) {
  was_withdrawn = true;
  if
  :: node == 0 -> withdraw_copy(0); withdraw_copy(1)
  :: node == 1 -> withdraw_copy(2)
  :: else
  fi
}

/* Each step is a message that has arrived. The origin dies after any of them. */
active proctype Origin() {
  if
  :: has_backup[0] = true
  :: goto dead
  fi;
  if
  :: are_holders_announced = MUTATION != HOLDERS_NOT_ANNOUNCED
  :: goto dead
  fi;
  do
  :: !has_backup[1] -> has_backup[1] = true
  :: has_backup[1] && !has_backup[2] -> has_backup[2] = true
  :: break
  od;
  do
  :: has_backup[1] && (!has_backup[2] || MUTATION == ANCHOR_REMOVED_FIRST) -> has_backup[1] = false
  :: has_backup[2] -> has_backup[2] = false
  :: has_backup[0] && (!has_backup[1] && !has_backup[2] || MUTATION == ANCHOR_REMOVED_FIRST) ->
    has_backup[0] = false
  :: break
  od;
dead:
  is_origin_dead = true
}

inline handle_death(node) {
  has_seen_death[node] = true;
  has_guard[node] = has_backup[node] && (master[node] == 0 || master[node] == node ||
                                         was_move_announced || MUTATION == ANCHOR_UNAWARE_OF_MOVE);
  had_last_copy = had_last_copy || (node == 2 && has_guard[2]);
  if
  :: node == 0 && has_backup[0] && are_holders_announced -> is_holder[0] = true; is_holder[1] = true
  :: node == 1 && has_backup[1] && master[1] == 1 -> is_holder[2] = true
  :: else
  fi
}

active [3] proctype Node() {
  byte node = _pid - 1;
end:
  do
  :: d_step { is_origin_dead && !has_seen_death[node] && !is_dead[node] -> handle_death(node) }

  /* A request that conflicts, or the waiter, or a restoration. */
  :: d_step { IS_MASTER(node) && HAS_HOLDER(node) -> withdraw_copies(node) }
  :: d_step {
      IS_MASTER(node) && !has_conflicted && !HAS_HOLDER(node) &&
      (!AWAITS(node) || MUTATION == GRANT_BEFORE_ANSWER) ->
      has_conflicted = true; has_guard[node] = false
    }
  :: d_step {
      IS_MASTER(node) && !has_conflicted && has_waiter && MUTATION == WAITER_NOT_HELD ->
      withdraw_copies(node); has_conflicted = true; has_guard[node] = false
    }
  /* The bounds keep an outdated master from restoring beside its successor. */
  :: d_step {
      IS_MASTER(node) && has_guard[node] && !(node == 0 && is_serving[1]) &&
      (!HAS_HOLDER(node) && !AWAITS(node) || MUTATION == RESTORATION_KEEPS_COPIES) ->
      restoration_count++;
      assert(restoration_count == 1 && !has_conflicted);
      has_guard[node] = false
    }
  od
}

active [3] proctype Link() {
  byte link = _pid - 4;
  mtype request;
end:
  do
  :: d_step {
      IS_MASTER(SENDER(link)) && has_guard[SENDER(link)] && !was_copied[link] && !has_waiter &&
      !is_awaited[link] && !(HOLDER(link) == 2 && is_omitted) ->
      was_copied[link] = true; is_holder[link] = true; requests[link]!COPY
    }
  /* A message waits for its sender's view and counters, and a dead node's can be lost. */
  :: d_step {
      nempty(requests[link]) && CAN_ACT(HOLDER(link)) && master[HOLDER(link)] >= SENDER(link) ->
      requests[link]?request;
      if
      :: request == COPY &&
         (master[HOLDER(link)] == SENDER(link) || MUTATION == OUTDATED_COPY_ACCEPTED) ->
        has_guard[HOLDER(link)] = true;
        had_last_copy = had_last_copy || HOLDER(link) == 2
      :: request == WITHDRAWAL &&
         (master[HOLDER(link)] == SENDER(link) || MUTATION == OUTDATED_MASTER_ANSWERED) ->
        has_guard[HOLDER(link)] = false; has_answer[link] = true
      :: else
      fi;
      request = 0
    }
  :: d_step { has_answer[link] -> has_answer[link] = false; is_awaited[link] = false }
  /* A master is activated only with the marker of every member, so none has moved its bucket. */
  :: d_step {
      is_awaited[link] && HOLDER(link) == 2 && is_evicted &&
      (master[1] == SENDER(link) || MUTATION == RELEASE_BEFORE_ACTIVATION) ->
      is_awaited[link] = false
    }
  od
}

/* A suspicion can precede the origin's death. */
active proctype MoveBucket() {
  is_serving[0] = true;
end:
  do
  :: d_step { !is_dead[0] -> is_dead[0] = true }
  :: d_step { !is_evicted && !is_omitted && !is_dead[1] -> is_evicted = true }
  :: d_step {
      master[1] == 0 ->
      master[1] = 1; was_move_announced = !has_seen_death[1];
      has_guard[1] = has_guard[1] && MUTATION != COPY_NOT_PROMOTED
    }
  :: d_step {
      master[2] == 0 && !is_evicted ->
      master[2] = 1; has_marker = true; has_reported_guard = has_guard[2] && MUTATION != COPY_NOT_REPORTED
    }
  /* A report follows its sender's view, and counts only while that is a member. */
  :: d_step {
      has_marker && master[1] == 1 && !is_serving[1] && !is_evicted && !is_dead[1] &&
      (has_seen_death[1] || !has_reported_guard) ->
      is_serving[1] = true;
      has_guard[1] = has_guard[1] || has_reported_guard;
      is_holder[2] = is_holder[2] || (has_reported_guard && MUTATION != REPORTER_NOT_RECORDED)
    }
  :: d_step { master[1] == 1 && !is_serving[1] && !is_dead[1] -> is_serving[1] = true; is_omitted = true }
  /* Node 2 learns of its absence before it serves. */
  :: d_step {
      master[2] == 1 && is_dead[0] && !is_evicted && has_seen_death[2] ->
      is_dead[1] = true; master[2] = 2; is_serving[2] = true;
      has_guard[2] = has_guard[2] && (!is_omitted || MUTATION == COPY_SURVIVES_ABSENCE)
    }
  od
}

#define IS_UNDISTURBED (!was_withdrawn && !has_conflicted && restoration_count == 0 && !is_omitted)

active proctype CheckSurvival() {
end:
  atomic {
    IS_UNDISTURBED && ((IS_MASTER(1) && !has_guard[1] && (had_last_copy && !was_copied[2] ||
                                                          has_backup[1] && master[1] == 1)) ||
                       (IS_MASTER(2) && !has_guard[2] && had_last_copy)) ->
    assert(false)
  }
}

init {
  if
  :: has_waiter = true
  :: skip
  fi
}
