/* The restoration of a durable or persistent handle after its node's death
 * (src/records/master/orphan_guards.h).
 *
 * The origin's client opens a file, locks a range and unlocks it. Its backup is on master 0. Another
 * client takes the same lock, as a waiter or at once, or reads the range under a delegation. The
 * origin can die at any step, and its messages are then lost. So can the other client's node. The
 * bucket can move to master 1, with master 0's report or while that is absent, and return. The
 * client reconnects, possibly twice at once. A lock stands for every entry that conflicts. One
 * atomic step is one callback.
 *
 * Checked:
 * - The two clients never have the lock together.
 * - A restored handle has its lock if its client does, and nobody else has had that meanwhile.
 * - It lacks the lock if its client has been told so, and is restored at most once.
 * - A reconnection is refused only after a conflict or a master's absence, or if a handle that is
 *   not persistent had no backup yet. Nothing conflicts with a persistent handle before the end of
 *   its enforcement, and a waiter is granted after that.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_EXAMINATION 1
#define NO_EXAMINATION_AT_DEATH 2
#define GUARDED_RECORD_DELEGATES 3
#define GUARD_SURVIVES_ABSENCE 4
#define GUARD_NOT_REPORTED 5
#define GUARD_SURVIVES_RESTORATION 6
#define LOCK_ANSWERED_BEFORE_BACKUP 7
#define UNLOCK_ANSWERED_BEFORE_BACKUP 8
#define OPEN_ANSWERED_BEFORE_BACKUP 9
#define RELEASE_BEFORE_BACKUP 10
#define NO_BARRIER 11
#define ENFORCED_FOR_EVER 12
#define INACTIVE_MASTER_GUARDS 13
#ifndef MUTATION
#define MUTATION 0
#endif

mtype = { NONE, OPEN, LOCKED, UNKNOWN };

bool is_persistent;
mtype client_state = NONE;  /* What the client has been told. UNKNOWN during a lock request. */
mtype backup = NONE;        /* On master 0. */
mtype message = NONE;       /* A backup on its way. */
bool is_origin_alive = true;

/* The record, which a takeover rebuilds. */
bool has_own_lock, has_other_lock, has_delegation;

byte master;
mtype guard[2];
bool is_enforced, has_enforcement_ended;
bool was_absent, is_inactive;  /* Master 0. */

bool has_conflicted;      /* Since the death. */
bool had_backup;          /* At the death. */
byte restoration_count;

#define IS_BLOCKED (has_own_lock || (is_enforced && guard[master] == LOCKED && MUTATION != NO_BARRIER))

inline examine_record() {
  if
  :: guard[master] == LOCKED && has_other_lock -> guard[master] = NONE
  :: else
  fi
}

inline begin_operation() {
  if
  :: MUTATION != NO_EXAMINATION -> examine_record()
  :: else
  fi
}

inline note_conflict() {
  assert(!has_own_lock);
  assert(!(is_persistent && client_state == LOCKED && !has_enforcement_ended && !was_absent));
  has_conflicted = has_conflicted || !is_origin_alive
}

/* One step of the origin, which ends it if it is dead. */
#define STEP(condition, action) \
  atomic { (condition) || !is_origin_alive; if :: is_origin_alive -> action :: else -> goto dead fi }
#define IS_STORED(mutation) (message == NONE || MUTATION == mutation)

proctype Origin() {
  STEP(true, message = OPEN);
  STEP(IS_STORED(OPEN_ANSWERED_BEFORE_BACKUP) || !is_persistent, client_state = OPEN);

  /* An ordinary handle sends the backup with the request, so that both share a round trip. */
  STEP(!has_other_lock && !has_delegation || !is_persistent,
       client_state = UNKNOWN; if :: !is_persistent -> message = LOCKED :: else fi);
  STEP(!has_other_lock && !has_delegation, has_own_lock = true);
  STEP(true, if :: is_persistent -> message = LOCKED :: else fi);
  STEP(IS_STORED(LOCK_ANSWERED_BEFORE_BACKUP), client_state = LOCKED);

  STEP(true, client_state = UNKNOWN; message = OPEN);
  STEP(IS_STORED(RELEASE_BEFORE_BACKUP) || !is_persistent, has_own_lock = false);
  STEP(IS_STORED(UNLOCK_ANSWERED_BEFORE_BACKUP), client_state = OPEN);
dead:
}

proctype DeliverBackups() {
end:
  do
  :: d_step { message != NONE && is_origin_alive -> backup = message; message = NONE }
  od
}

proctype FailOrigin() {
  atomic {
    is_origin_alive = false;
    has_own_lock = false;
    had_backup = backup != NONE;
    /* A persistent handle's backup has no lock that another client can have. */
    assert(!(is_persistent && backup == LOCKED && has_other_lock));
    has_conflicted = has_other_lock || has_delegation;
    if
    :: (master == 0 || was_absent) && (!is_inactive || MUTATION == INACTIVE_MASTER_GUARDS) ->
      guard[0] = (backup == LOCKED && has_delegation -> NONE : backup);
      is_enforced = is_persistent
    :: else -> was_absent = true
    fi
  }
  d_step { is_enforced = is_enforced && MUTATION == ENFORCED_FOR_EVER; has_enforcement_ended = true }
}

proctype Other() {
end:
  if
  :: d_step { !IS_BLOCKED -> begin_operation(); note_conflict(); has_other_lock = true }
    if
    :: d_step { begin_operation(); has_other_lock = false }
    :: d_step {  /* Its node dies. */
        if
        :: MUTATION != NO_EXAMINATION_AT_DEATH -> examine_record()
        :: else
        fi;
        has_other_lock = false
      }
    fi
  :: d_step {
      !IS_BLOCKED && (guard[master] == NONE || MUTATION == GUARDED_RECORD_DELEGATES) ->
      has_delegation = true
    }
    d_step { note_conflict(); has_delegation = false }
  fi
}

proctype MoveBucket() {
  if
  :: d_step {  /* A node joins, and awaits the report. */
      examine_record();
      master = 1;
      guard[1] = (MUTATION == GUARD_NOT_REPORTED -> NONE : guard[0]);
      guard[0] = NONE
    }
  :: d_step { master = 1; was_absent = true }
    /* Master 0 learns of its absence, and later becomes active. */
    d_step { guard[0] = (MUTATION == GUARD_SURVIVES_ABSENCE -> guard[0] : NONE); is_inactive = true }
    d_step { master = 0; is_inactive = false }
  :: skip
  fi
}

proctype Reconnect() {
end:
  atomic {
    !is_origin_alive && client_state != NONE;
    begin_operation();
    if
    :: guard[master] != NONE ->
      restoration_count++;
      assert(restoration_count == 1);
      assert(client_state == UNKNOWN || client_state == guard[master]);
      has_own_lock = guard[master] == LOCKED;
      assert(!(has_own_lock && (has_other_lock || has_delegation)));
      assert(!(client_state == LOCKED && has_conflicted));
      guard[master] = (MUTATION == GUARD_SURVIVES_RESTORATION -> guard[master] : NONE)
    :: else ->
      assert(restoration_count > 0 || was_absent || (backup == LOCKED && has_conflicted) ||
             (!had_backup && !is_persistent))
    fi
  }
}

init {
  atomic {
    if
    :: is_persistent = true
    :: skip
    fi;
    guard[0] = NONE;
    guard[1] = NONE;
    run Origin();
    run DeliverBackups();
    run FailOrigin();
    run Other();
    run MoveBucket();
    if
    :: run Reconnect(); run Reconnect()
    :: skip
    fi
  }
  timeout;
  assert(!IS_BLOCKED || restoration_count > 0)
}
