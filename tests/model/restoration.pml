/* The restoration of a durable handle after its node's death, and the move of such a handle, of which
 * only the lease is in the record (src/records/leases/lease_adopter.h).
 *
 * Node 0 holds the lease of a disconnected client, and node 2, the record's master, has its backup.
 * The client reconnects through node 1, possibly twice at once, since node 2 tries too. Other
 * clients write, through a fourth node or through node 0 itself. Node 0 can die at any step. Its
 * messages are then lost, and the master restores the backup, while other operations can overtake
 * that. A write stands for every operation that conflicts with the lease. One atomic step is one
 * callback.
 *
 * Checked: no write takes effect while a node has the unbroken lease, no node obtains the lease
 * after a write, and at most one live node has it.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_COMMIT 1
#define COMMIT_BEFORE_ENTRY 2
#define COMMIT_IGNORES_BREAK 3
#define ENTRY_IGNORES_WRITE 4
#define BREAK_BEFORE_WITHDRAWAL 5
#define COMMIT_BEFORE_WITHDRAWAL 6
#define NO_WATCH 7
#ifndef MUTATION
#define MUTATION 0
#endif

#define NODE_COUNT 3
#define ORIGIN 0
#define MASTER 2

mtype = { NONE, PROVISIONAL, HELD, BROKEN };

mtype lease[NODE_COUNT];
bool has_entry[NODE_COUNT];  /* In the record. */
byte reservation_count;      /* In the record. */
bool has_backup = true;      /* On the master. */
bool is_withdrawal_sent;
bool is_origin_alive = true;
bool is_restoring;
bool is_watching;
bool has_watched_conflict;
bool is_written;

#define IS_ALIVE(node) (node != ORIGIN || is_origin_alive)
#define HOLDS(node) (IS_ALIVE(node) && lease[node] == HELD)

inline observe_record() {
  has_watched_conflict = has_watched_conflict || (is_watching && reservation_count > 0)
}

inline confirm_lease(node) {
  assert(!is_written && !HOLDS(0) && !HOLDS(1) && !HOLDS(2));
  lease[node] = HELD
}

/* Blocks until the master has no backup, or the origin is dead. */
inline withdraw_backup(skips_wait) {
  is_withdrawal_sent = true;
  skips_wait || !has_backup || !is_origin_alive
}

inline break_lease(node) {
  if
  :: node == ORIGIN -> withdraw_backup(MUTATION == BREAK_BEFORE_WITHDRAWAL)
  :: else
  fi;
  d_step { lease[node] = (lease[node] == NONE -> NONE : BROKEN) }
}

inline add_entry(node, is_granted) {
  d_step {
    observe_record();
    is_granted = reservation_count == 0 || MUTATION == ENTRY_IGNORES_WRITE;
    has_entry[node] = has_entry[node] || is_granted
  }
}

inline commit_lease(holder, is_committed) {
  if
  :: holder == ORIGIN -> withdraw_backup(MUTATION == COMMIT_BEFORE_WITHDRAWAL)
  :: else
  fi;
  d_step {
    is_committed = HOLDS(holder) ||
        (MUTATION == COMMIT_IGNORES_BREAK && IS_ALIVE(holder) && lease[holder] == BROKEN);
    if
    :: IS_ALIVE(holder) && lease[holder] != PROVISIONAL ->
      lease[holder] = NONE;
      has_entry[holder] = false
    :: else
    fi
  }
}

inline finish_adoption(node, is_valid) {
  if
  :: is_valid && lease[node] == PROVISIONAL -> confirm_lease(node)
  :: else -> lease[node] = NONE; has_entry[node] = false
  fi
}

proctype Reconnect(byte node) {
  byte holder;
  bool is_granted, is_committed;
end:
  atomic {
    if  /* Locate */
    :: lease[node] == NONE && HOLDS(ORIGIN) -> holder = ORIGIN
    :: lease[node] == NONE && node != MASTER && HOLDS(MASTER) -> holder = MASTER
    fi
  }
  atomic {
    if
    :: lease[node] == NONE && !(node == MASTER && is_restoring) -> lease[node] = PROVISIONAL
    :: else -> goto done
    fi
  }
#if MUTATION == COMMIT_BEFORE_ENTRY
  commit_lease(holder, is_committed);
  add_entry(node, is_granted);
#else
  add_entry(node, is_granted);
  if
  :: is_granted && MUTATION != NO_COMMIT -> commit_lease(holder, is_committed)
  :: else -> is_committed = true
  fi;
#endif
  atomic { finish_adoption(node, is_granted && is_committed) }
done:
}

/* A local write finds the lease without the record, and dies with its node. */
proctype Write(bool is_local) {
  bool must_break[NODE_COUNT];
  byte node;
  d_step {
    observe_record();
    reservation_count++;
    for (node : 0 .. NODE_COUNT - 1) { must_break[node] = has_entry[node] }
    must_break[ORIGIN] = must_break[ORIGIN] || is_local
  }
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: must_break[node] -> break_lease(node)
    :: else
    fi
  }
  atomic {
    if
    :: is_local && !is_origin_alive
    :: else -> assert(!HOLDS(0) && !HOLDS(1) && !HOLDS(2)); is_written = true
    fi
  }
  d_step { observe_record(); reservation_count-- }
}

proctype DeliverWithdrawal() {
end:
  atomic { is_withdrawal_sent && is_origin_alive -> has_backup = false }
}

proctype FailOrigin() {
  bool is_granted;
  atomic {
    is_origin_alive = false;
    has_entry[ORIGIN] = false;
    if
    :: has_backup && lease[MASTER] == NONE ->
      lease[MASTER] = PROVISIONAL;
      is_restoring = true;
      is_watching = MUTATION != NO_WATCH
    :: else -> goto done
    fi
  }
  add_entry(MASTER, is_granted);
  atomic {
    finish_adoption(MASTER, is_granted && !has_watched_conflict);
    is_watching = false;
    is_restoring = false
  }
done:
}

init {
  atomic {
    lease[ORIGIN] = HELD;
    lease[1] = NONE;
    lease[MASTER] = NONE;
    has_entry[ORIGIN] = true;
    run Reconnect(1);
    run Reconnect(MASTER);
    run Write(false);
    run Write(true);
    run DeliverWithdrawal();
    run FailOrigin()
  }
}
