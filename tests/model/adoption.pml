/* The move of an open handle with its lock and lease (src/sessions/continuity/handle_mover.h).
 *
 * Node 0 has a disconnected handle, and the record's master has its backup. Nodes 1 and 2 both try
 * to adopt it, from node 0 or from each other. Its client can close it on the node that has it.
 * Other clients request its lock, and write beside that lock, which breaks its lease. One node can
 * die at any step, and the record can be rebuilt from the claims. One atomic step is one callback.
 *
 * Checked: at most one node has the handle; its lock is granted to another client only after its
 * close or a death, and the handle is not used afterwards; no write takes effect beside its lease;
 * no takeover or orphan restores a closed handle; and a death alone does not lose it. The protocol
 * of a connection move has the same rules for the backups.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define YIELDED_HANDLE_COMMITTED 1
#define COMMIT_IGNORES_BREAK 2
#define COMMIT_BEFORE_ENTRY 3
#define ENTRY_IGNORES_WRITE 4
#define BACKUP_WITHDRAWN_AT_COMMIT 5
#define FAILED_ADOPTION_IGNORED 6
#define SERVED_BEFORE_RELEASE 7
#define RELEASE_BEFORE_ADOPTION 8
#define SOURCE_CONTINUES 9
#define NO_DESTINATION_BACKUP 10
#define SOURCE_DISCARDS 11
#define ORPHAN_NOT_REMOVED 12
#define ORPHAN_RESTORED_BESIDE_COPY 13
#define DESTINATION_BACKUP_BEFORE_YIELD 14
#define BACKUP_NAMES_NO_DESTINATION 15
#ifndef MUTATION
#define MUTATION 0
#endif

#define NODE_COUNT 3
#define NOBODY 255

mtype = { ABSENT, IMPORTED, ADOPTED, HELD, YIELDED };

mtype handle[NODE_COUNT] = ABSENT;
byte destination[NODE_COUNT];  /* Of a yielded handle. */
bool has_lease[NODE_COUNT];
bool has_entry[NODE_COUNT];    /* The node's caching entry in the record. */
byte owner = 0;                /* Of the open and its lock in the record. */
byte reservation_count;
bool has_backup[NODE_COUNT];
bool has_orphan;
byte dead_node = NOBODY;
bool is_restored, is_closed, is_lock_granted, is_written;

#define HOLDS(node) (handle[node] == HELD)
#define CACHES(node) (HOLDS(node) && has_lease[node])

inline discard_handle(node) {
  handle[node] = ABSENT;
  has_lease[node] = false;
  has_entry[node] = false;
  has_backup[node] = false;
  owner = (owner == node -> NOBODY : owner)
}

/* Without a lease, the handle moves all the same. */
inline add_entry() {
  atomic {
    has_lease[node] = has_lease[node] && (reservation_count == 0 || MUTATION == ENTRY_IGNORES_WRITE);
    has_entry[node] = has_lease[node]
  }
}

inline release_source() {
  atomic {
    if
    :: handle[source] == YIELDED && destination[source] == node -> discard_handle(source)
    :: else
    fi
  }
}

inline start_handle() {
  atomic {
    if
    :: handle[node] == ADOPTED ->
      assert(!HOLDS(0) && !HOLDS(1) && !HOLDS(2) && !is_restored && !is_lock_granted);
      assert(!has_lease[node] || !is_written);
      has_orphan = has_orphan && MUTATION == ORPHAN_NOT_REMOVED;
      handle[node] = HELD
    :: else
    fi
  }
}

inline run_move() {
  atomic {  /* Locate */
    if
    :: HOLDS(0) -> source = 0
    :: HOLDS(3 - node) -> source = 3 - node
    :: else -> is_refused = true
    fi;
    had_lease = has_lease[source]
  }
  atomic { handle[node] = IMPORTED; has_lease[node] = had_lease }
#if MUTATION != COMMIT_BEFORE_ENTRY
  add_entry();
#endif
#if MUTATION == DESTINATION_BACKUP_BEFORE_YIELD
  has_backup[node] = true;
#endif
  atomic {  /* Commit */
    if
    :: (HOLDS(source) || (MUTATION == YIELDED_HANDLE_COMMITTED && handle[source] == YIELDED)) &&
       (has_lease[source] == had_lease || MUTATION == COMMIT_IGNORES_BREAK) ->
      handle[source] = YIELDED;
      has_backup[source] = has_backup[source] && MUTATION != BACKUP_WITHDRAWN_AT_COMMIT;
      destination[source] = node
    :: else -> discard_handle(node); is_refused = true
    fi
  }
#if MUTATION == RELEASE_BEFORE_ADOPTION || MUTATION == COMMIT_BEFORE_ENTRY
  if
  :: MUTATION == RELEASE_BEFORE_ADOPTION -> release_source()
  :: else -> add_entry()
  fi;
#endif
  atomic {  /* Adopt */
    if
    :: owner == source -> owner = node; handle[node] = ADOPTED
    :: owner != source && MUTATION == FAILED_ADOPTION_IGNORED -> handle[node] = ADOPTED
    :: else -> assert(dead_node != NOBODY); discard_handle(node)
    fi
  }
  has_backup[node] = handle[node] == ADOPTED && MUTATION != NO_DESTINATION_BACKUP;
#if MUTATION == SERVED_BEFORE_RELEASE
  start_handle();
#endif
  release_source();
  start_handle()
}

proctype Adopt(byte node) {
  byte source;
  bool had_lease, is_refused;
  { run_move() } unless { dead_node == node || is_refused }
}

/* A write reaches the leases of the nodes that had an entry at its reservation. A source that has
 * yielded the handle breaks only its own copy. */
proctype Write() {
  bool must_break[NODE_COUNT];
  byte node;
  d_step {
    reservation_count++;
    for (node : 0 .. NODE_COUNT - 1) { must_break[node] = has_entry[node] }
  }
  for (node : 0 .. NODE_COUNT - 1) {
    has_lease[node] = has_lease[node] && !must_break[node]
  }
  atomic { assert(!CACHES(0) && !CACHES(1) && !CACHES(2)); is_written = true }
  reservation_count--
}

proctype Lock() {
end:
  atomic {
    owner == NOBODY ->
    assert((is_closed || dead_node != NOBODY) && !HOLDS(0) && !HOLDS(1) && !HOLDS(2));
    is_lock_granted = true
  }
}

proctype Close() {
  byte node;
end:
  atomic {
    if
    :: HOLDS(1) -> node = 1
    :: HOLDS(2) -> node = 2
    fi;
    discard_handle(node);
    is_closed = true
  }
}

/* The source keeps a handle that its dead destination had not adopted. */
proctype Reclaim() {
  byte node;
end:
  atomic {
    if
    :: handle[0] == YIELDED && destination[0] == dead_node -> node = 0
    :: handle[1] == YIELDED && destination[1] == dead_node -> node = 1
    :: handle[2] == YIELDED && destination[2] == dead_node -> node = 2
    fi;
    if
    :: (owner == node && MUTATION != SOURCE_DISCARDS) || MUTATION == SOURCE_CONTINUES ->
      handle[node] = ADOPTED;
      start_handle()
    :: else ->
      /* The guard has found the source's entries in the record. */
      has_orphan = has_orphan && owner != node;
      discard_handle(node)
    fi
  }
}

/* restoration.pml has the rules of the orphan's guard. */
proctype Restore() {
end:
  atomic {
    has_orphan && !is_lock_granted &&
    (handle[0] == ABSENT && handle[1] == ABSENT && handle[2] == ABSENT ||
     MUTATION == ORPHAN_RESTORED_BESIDE_COPY) ->
    assert(!is_closed);
    is_restored = true
  }
}

/* A yielded claim counts unless its destination is dead or reports the adoption. */
proctype TakeOver() {
  byte node;
  d_step {
    owner = NOBODY;
    for (node : 0 .. NODE_COUNT - 1) {
      if
      :: handle[node] == YIELDED && destination[node] != dead_node && owner == NOBODY -> owner = node
      :: handle[node] == ADOPTED || HOLDS(node) -> owner = node
      :: else
      fi
    }
    assert(!is_closed || owner == NOBODY)
  }
}

proctype Fail() {
  byte node;
  atomic {
    select (node : 0 .. NODE_COUNT - 1);
    dead_node = node;
    has_orphan = has_backup[dead_node];
    /* The backup of a yielded handle counts for its destination too. */
    for (node : 0 .. NODE_COUNT - 1) {
      has_orphan = has_orphan || (handle[node] == YIELDED && destination[node] == dead_node &&
                                  has_backup[node] && MUTATION != BACKUP_NAMES_NO_DESTINATION)
    }
    discard_handle(dead_node)
  }
}

init {
  atomic {
    handle[0] = HELD;
    has_lease[0] = true;
    has_entry[0] = true;
    has_backup[0] = true;
    run Adopt(1);
    run Adopt(2);
    run Write();
    if
    :: run Lock()
    :: skip
    fi;
    run Close();
    run Reclaim();
    run Restore();
    run TakeOver();
    run Fail()
  }
  timeout;
  assert(HOLDS(0) || HOLDS(1) || HOLDS(2) || is_restored || is_closed || is_lock_granted)
}
