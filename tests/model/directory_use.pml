/* The use lock of one directory (journal/directories-in-use.md).
 *
 * The directory's path is a version number, which its rename raises. A node can open a file below
 * it, move another node's open file into it, take over another node's handle, rename it, or die.
 * It can release its lock whenever it has no use. entry_locks.pml shows that a lock survives
 * takeovers, so here a grant and a release are one step each.
 *
 * Checked: every handle below the directory has its current path.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_VERIFICATION 1
#define VERIFICATION_BEFORE_GRANT 2
#define VERIFICATION_SURVIVES_RELEASE 3
#define RELEASE_IGNORES_PIN 4
#define RELEASE_IGNORES_HANDLE 5
#define NOTICE_ACKNOWLEDGED_BEFORE_GRANT 6
#define ADOPTION_BEFORE_GRANT 7
#define ADOPTION_AFTER_DEATH 8
#define RENAME_IGNORES_USERS 9
#ifndef MUTATION
#define MUTATION 0
#endif
#ifndef REQUEST_COUNT
#define REQUEST_COUNT 3
#endif

#define NODE_COUNT 3
#define BIT(node) (1 << (node))
#define NEXT(node, distance) (((node) + (distance)) % NODE_COUNT)
#define NONE 0

byte path = 1;
byte users, dead_nodes; /* Bit masks. */
bool is_renaming, has_died;
byte requests_left = REQUEST_COUNT;

/* `handle` is the path that a node's handle has. It is in force once it is `is_active`. */
byte handle[NODE_COUNT], pin_count[NODE_COUNT], verified_path[NODE_COUNT];
bool is_active[NODE_COUNT], has_notice[NODE_COUNT];

#define IS_ALIVE(node) ((dead_nodes & BIT(node)) == 0)
#define STEP(condition) atomic { !IS_ALIVE(self) || (condition) -> \
  if :: IS_ALIVE(self) :: else -> goto dead fi;
#define IS_CURRENT(node) (!is_active[node] || handle[node] == path)

inline acquire_lock() { STEP(!is_renaming) users = users | BIT(self) } }

/* Sets `resolved` to the directory's path, or to NONE after a rename since its lookup. */
inline pin_directory() {
  STEP(true) resolved = path }
  STEP(true) pin_count[self]++ }
  if
  :: STEP(verified_path[self] == resolved) skip }
  :: STEP(verified_path[self] != resolved)
      if
      :: MUTATION == VERIFICATION_BEFORE_GRANT && resolved != path -> resolved = NONE
      :: else
      fi }
    acquire_lock();
    STEP(true)
      if
      :: resolved == path -> verified_path[self] = path
      :: else ->
        if
        :: MUTATION == NO_VERIFICATION || MUTATION == VERIFICATION_BEFORE_GRANT
        :: else -> resolved = NONE
        fi
      fi }
  fi
}

proctype run_requests(byte self) {
  byte resolved, peer;
end:
  do
  :: STEP(requests_left > 0 && handle[self] == NONE) requests_left-- }
    pin_directory();
    STEP(true)
      if
      :: resolved != NONE && handle[self] == NONE -> handle[self] = resolved; is_active[self] = true
      :: else
      fi;
      pin_count[self]-- }

  /* The peer has a file open elsewhere, which this node moves into the directory. */
  :: STEP(requests_left > 0) requests_left--; peer = NEXT(self, 1) }
    pin_directory();
    if
    :: STEP(resolved != NONE && handle[peer] == NONE && IS_ALIVE(peer))
        handle[peer] = resolved; has_notice[peer] = true }
      STEP(!has_notice[peer]) is_active[peer] = handle[peer] != NONE }
    :: STEP(resolved == NONE || handle[peer] != NONE || !IS_ALIVE(peer)) skip }
    fi;
    STEP(true) pin_count[self]-- }

  /* The peer's handle moves to this node. */
  :: STEP(requests_left > 0 && handle[self] == NONE && is_active[NEXT(self, 1)])
      requests_left--; peer = NEXT(self, 1); handle[self] = handle[peer]; pin_count[peer]++ }
    if
    :: MUTATION != ADOPTION_BEFORE_GRANT -> acquire_lock()
    :: else
    fi;
    STEP(true)
      is_active[self] =
        handle[self] != NONE && (IS_ALIVE(peer) || MUTATION == ADOPTION_AFTER_DEATH);
      handle[self] = (is_active[self] -> handle[self] : NONE) }
    STEP(true) handle[peer] = NONE; is_active[peer] = false; pin_count[peer]-- }
    acquire_lock()

  :: STEP(requests_left > 0 && !is_renaming && (users == 0 || MUTATION == RENAME_IGNORES_USERS))
      requests_left--; is_renaming = true }
    atomic { path++; is_renaming = false } /* Its call can take effect until its death. */
  od;
dead:
  skip
}

proctype run_background(byte self) {
end:
  do
  :: STEP(has_notice[self] && !is_renaming)
      users = (MUTATION == NOTICE_ACKNOWLEDGED_BEFORE_GRANT -> users : users | BIT(self));
      has_notice[self] = false }
  :: STEP(is_active[self]) handle[self] = NONE; is_active[self] = false }
  :: STEP((users & BIT(self)) && (pin_count[self] == 0 || MUTATION == RELEASE_IGNORES_PIN) &&
          (handle[self] == NONE || MUTATION == RELEASE_IGNORES_HANDLE))
      users = users & ~BIT(self);
      verified_path[self] =
        (MUTATION == VERIFICATION_SURVIVES_RELEASE -> verified_path[self] : NONE) }
  :: STEP(!has_died)
      has_died = true; dead_nodes = BIT(self); users = users & ~BIT(self);
      handle[self] = NONE; is_active[self] = false; has_notice[self] = false }
  od;
dead:
  skip
}

init {
  byte node;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) { run run_requests(node); run run_background(node) }
  }
  do
  :: atomic { !(IS_CURRENT(0) && IS_CURRENT(1) && IS_CURRENT(2)) -> assert(false) }
  :: timeout -> break
  od
}
