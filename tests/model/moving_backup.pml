/* A durable handle whose source or destination dies during a connection move (BackupSender and
 * HandleMover::RestoreMovingHandles in src/sessions/continuity). live_lease.pml has the rules for
 * the connected client, and restoration.pml those for the master's restoration.
 *
 * Either node can die at any step. The master then restores the dead node's backup, and the
 * survivor its own copy. Another client may write, which stands for every conflict. With write
 * caching, the survivor's open keeps the master from restoring. One atomic step is one callback.
 *
 * Checked: no write takes effect while a node has the unbroken lease, no node obtains it after a
 * write, at most one node has it, and one has it at the end unless a writer has started.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define BACKUP_WITHDRAWN_BEFORE_YIELD 1
#define BACKUP_KEPT_AFTER_ADOPTION 2
#define COPY_NOT_WITHDRAWN 3
#define RESTORED_WITHOUT_ADOPTION 4
#define OTHER_RESTORATION_IGNORED 5
#define DISCARDED_BEFORE_NEW_BACKUP 6
#define ENTRY_WITHOUT_OPEN_CONFLICTS 7
#define SURVIVOR_DISCARDS 8
#define CONTENDED_LEASE_RESTORED 9
#ifndef MUTATION
#define MUTATION 0
#endif

#define SOURCE 0
#define DESTINATION 1
#define MASTER 2
#define NOBODY 3

mtype = { NONE, MOVING, HELD, BROKEN };

mtype lease[3];
bool has_entry[3];     /* In the record. */
byte opener = SOURCE;  /* In the record. */
byte reservation_count;
bool has_backup[2];    /* On the master, by origin. */
bool has_copy;         /* The source's backup on the destination. */
bool has_write_caching, is_yielded, is_contended, is_connected, is_restoring;
bool has_writer_started, is_written;
byte dead_node = NOBODY;

inline hold_lease(holder) {
  assert(!is_written && lease[0] != HELD && lease[1] != HELD && lease[2] != HELD);
  lease[holder] = HELD
}

inline discard_lease(holder) {
  lease[holder] = NONE;
  has_entry[holder] = false;
  opener = (opener == holder -> NOBODY : opener)
}

inline break_lease(holder) {
  if
  :: holder != MASTER && holder != dead_node -> has_backup[holder] = false
  :: else
  fi;
  has_copy = has_copy && (holder != SOURCE || dead_node == SOURCE || MUTATION == COPY_NOT_WITHDRAWN);
  lease[holder] = (lease[holder] == NONE -> NONE : BROKEN)
}

proctype Write() {
  bool must_break[3];
  byte node;
  if
  :: goto done
  :: skip
  fi;
  d_step {
    has_writer_started = true;
    reservation_count++;
    for (node : 0 .. 2) { must_break[node] = has_entry[node] }
  }
  for (node : 0 .. 2) {
    atomic {
      if
      :: must_break[node] && !(node == DESTINATION && lease[node] == MOVING) -> break_lease(node)
      :: !must_break[node]
      fi
    }
  }
  atomic { assert(lease[0] != HELD && lease[1] != HELD && lease[2] != HELD); is_written = true }
  reservation_count--;
done:
}

inline run_move() {
  atomic {  /* Commit */
    has_copy = lease[SOURCE] == HELD;
    lease[DESTINATION] = (has_copy -> MOVING : NONE);
    has_backup[SOURCE] = has_backup[SOURCE] && MUTATION != BACKUP_WITHDRAWN_BEFORE_YIELD
  }
  atomic { is_yielded = true; lease[SOURCE] = (lease[SOURCE] == HELD -> MOVING : lease[SOURCE]) }
  atomic { has_entry[DESTINATION] = lease[DESTINATION] == MOVING; is_contended = reservation_count > 0 }
  opener = DESTINATION;
  has_backup[SOURCE] = has_backup[SOURCE] && MUTATION == BACKUP_KEPT_AFTER_ADOPTION;
  atomic {
    if
    :: is_contended -> break_lease(SOURCE)
    :: else
    fi
  }
  atomic { is_connected = true; final_state = lease[SOURCE] }
  atomic {
    if
    :: MUTATION == DISCARDED_BEFORE_NEW_BACKUP -> discard_lease(SOURCE)
    :: else
    fi
  }
  has_backup[DESTINATION] = has_copy;
  atomic { discard_lease(SOURCE); has_backup[SOURCE] = false; has_copy = false }
}

proctype Move() {
  mtype final_state;
  { run_move() } unless { dead_node != NOBODY }
  atomic {
    if
    :: is_connected && dead_node != DESTINATION && final_state == MOVING -> hold_lease(DESTINATION)
    :: is_connected && dead_node != DESTINATION && final_state != MOVING -> lease[DESTINATION] = NONE
    :: else
    fi
  }
}

/* The watch of restoration.pml makes this one step. */
proctype RestoreBackup(bool is_written_at_death) {
  byte survivor = 1 - dead_node;
  atomic {
    if
    :: reservation_count > 0 || is_written != is_written_at_death
    :: has_write_caching && opener == survivor
    :: has_write_caching && has_entry[survivor] && MUTATION == ENTRY_WITHOUT_OPEN_CONFLICTS
    :: else -> has_entry[MASTER] = true; hold_lease(MASTER)
    fi;
    is_restoring = false
  }
}

/* Without an adoption, the destination's entry can be later than the source's death. */
proctype RestoreCopy(byte node) {
  bool can_restore;
  atomic {
    has_entry[node] = true;
    can_restore = MUTATION != SURVIVOR_DISCARDS &&
        (node == SOURCE || (has_copy && (opener == node || MUTATION == RESTORED_WITHOUT_ADOPTION) &&
                            (!is_contended || MUTATION == CONTENDED_LEASE_RESTORED)))
  }
  atomic {
    !can_restore || !is_restoring ->
    if
    :: can_restore && lease[node] == MOVING &&
       (!has_entry[MASTER] || MUTATION == OTHER_RESTORATION_IGNORED) ->
      /* A conflict that has waited for the arrival now breaks the placeholder. */
      hold_lease(node)
    :: else -> discard_lease(node)
    fi
  }
}

proctype Fail() {
  atomic {
    select (dead_node : 0 .. 1);
    discard_lease(dead_node);
    is_restoring = has_backup[dead_node];
    if
    :: is_restoring -> run RestoreBackup(is_written)
    :: else
    fi;
    if
    :: dead_node == SOURCE && !is_yielded -> discard_lease(DESTINATION)
    :: dead_node == SOURCE && is_yielded && !is_connected -> run RestoreCopy(DESTINATION)
    :: dead_node == DESTINATION && lease[SOURCE] == MOVING -> run RestoreCopy(SOURCE)
    :: else
    fi
  }
}

init {
  atomic {
    select (has_write_caching : 0 .. 1);
    lease[SOURCE] = HELD;
    lease[DESTINATION] = NONE;
    lease[MASTER] = NONE;
    has_entry[SOURCE] = true;
    has_backup[SOURCE] = true;
    run Move();
    run Write();
    run Fail()
  }
  _nr_pr == 1;
  assert(has_writer_started || lease[0] == HELD || lease[1] == HELD || lease[2] == HELD)
}
