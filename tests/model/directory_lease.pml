/* A client's lease on a directory (src/files/directories/directory_leases.cc, and the registrations
 * of src/records/directories/directory_master.cc).
 *
 * The client opens the directory twice, and caches a listing while it has a lease. Its connection
 * can move from node 0 to node 1. A writer on any of three nodes claims an entry and changes it. It
 * reports that at once, at the release, or, for a write, at a later close. Node 2 can become absent
 * and then die, or the directory's bucket can move. Each node learns of an epoch at any time, at the
 * latest with the master's next message. One atomic step is one callback.
 *
 * Checked: once all messages have arrived, a cached listing is current, even while node 2 is still
 * absent; and a change on the client's own node breaks the lease before its answer.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define REGISTRATION_BESIDE_UNREPORTED_CLAIM 1
#define REGISTRATION_BESIDE_ABSENT_NODE 2
#define REGISTRATION_IN_PROVISIONAL_RECORD 3
#define LEASE_SURVIVES_EPOCH 4
#define RELEASE_WITHOUT_REPORT 5
#define REPORT_BEFORE_CHANGE 6
#define NO_LOCAL_BREAK 7
#define IMPORT_NOT_VERIFIED 8
#define IMPORT_VERIFIED_LOCALLY 9
#define VERSION_SURVIVES_REGISTRATIONS 10
#ifndef MUTATION
#define MUTATION 0
#endif

/* Both together have 4 million states. */
#ifndef MOVES
#define MOVES 0
#endif
#ifndef FAULTS
#define FAULTS 0
#endif

#define NOBODY 3

mtype = { CLAIM, RELEASE, RESTORE, REPORT, REGISTER, VERIFY, UNREGISTER,
          GRANT, REGISTERED, VERIFIED, BREAK, NONE, PENDING, ACTIVE };

/* Each has a type, the sender's epoch, a version or has_leases, and is_applied. */
chan to_master[3] = [5] of { mtype, byte, byte, bool };
chan to_node[3] = [4] of { mtype, byte, byte, bool };

/* The master. */
byte epoch, version = 1;
bool is_registered[3];
bool is_claimed, knows_leases, is_provisional;
bool is_absent, is_dead;  /* Node 2. */

/* The nodes. */
byte known_epoch[3], known_version[3], imported_version;
mtype registration[3] = NONE;
byte writer_node;
bool is_granted, has_leases;

/* The storage and the client. */
byte host;  /* Of its connection. */
bool is_changed, has_lease, has_old_listing;

#define HAS_LEASE_NODE (is_registered[0] || is_registered[1])
#define IS_RUNNING(node) (node != 2 || !is_absent && !is_dead)

inline break_lease(node) {
  if
  :: host == node -> has_lease = false; has_old_listing = false
  :: else
  fi
}

inline end_registration(node) {
  break_lease(node);
  if
  :: registration[node] != NONE ->
     registration[node] = NONE; known_version[node] = 0;
     to_master[node] ! UNREGISTER, known_epoch[node], 0, false
  :: else
  fi
}

inline learn_epoch(node, new_epoch) {
  if
  :: known_epoch[node] < new_epoch ->
     known_epoch[node] = new_epoch;
     if
     :: MUTATION != LEASE_SURVIVES_EPOCH || !has_lease -> end_registration(node)
     :: else
     fi;
     if
     :: node == writer_node && is_provisional -> to_master[node] ! RESTORE, new_epoch, is_granted, 0
     :: else
     fi
  :: else
  fi
}

inline report_change() {
  if
  :: has_leases ->
     to_master[writer_node] ! REPORT, known_epoch[writer_node], 0, true;
     if
     :: MUTATION != NO_LOCAL_BREAK -> break_lease(writer_node)
     :: else
     fi;
     assert(host != writer_node || !has_old_listing)
  :: else
  fi
}

inline release_claim() {
  is_granted = false;
  to_master[writer_node] ! RELEASE, known_epoch[writer_node], 0, false
}

inline send_break(node) {
  if
  :: is_registered[node] -> to_node[node] ! BREAK, epoch, version, is_applied && sender == node
  :: else
  fi
}

proctype Master(byte sender) {
  mtype type;
  byte sent_epoch, value;
  bool is_applied;
end:
  do
  :: atomic {
       IS_RUNNING(sender) && nempty(to_master[sender]) ->
       to_master[sender] ? type, sent_epoch, value, is_applied;
       if
       :: type == RESTORE -> is_provisional = false; is_claimed = value
       :: type == CLAIM ->
          is_claimed = true; knows_leases = HAS_LEASE_NODE;
          to_node[sender] ! GRANT, epoch, knows_leases, false
       :: type == RELEASE -> is_claimed = false
       :: type == REPORT -> version++; send_break(0); send_break(1)
       :: type == UNREGISTER -> is_registered[sender] = false
       :: type == REGISTER || type == VERIFY ->
          if
          :: sent_epoch != epoch ||
             is_claimed && !knows_leases && MUTATION != REGISTRATION_BESIDE_UNREPORTED_CLAIM ||
             is_absent && MUTATION != REGISTRATION_BESIDE_ABSENT_NODE ||
             is_provisional && MUTATION != REGISTRATION_IN_PROVISIONAL_RECORD -> value = 0
          :: else ->
             if
             :: !HAS_LEASE_NODE && MUTATION != VERSION_SURVIVES_REGISTRATIONS -> version++
             :: else
             fi;
             is_registered[sender] = true; value = version
          fi;
          to_node[sender] ! (type == VERIFY -> VERIFIED : REGISTERED), epoch, value, false
       fi;
       type = NONE; sent_epoch = 0; value = 0; is_applied = false
     }
  od
}

proctype Node(byte node) {
  mtype type;
  byte sent_epoch, value;
  bool is_applied;
end:
  do
  :: atomic { IS_RUNNING(node) && known_epoch[node] < epoch -> learn_epoch(node, epoch) }
  :: atomic {
       IS_RUNNING(node) && nempty(to_node[node]) ->
       to_node[node] ? type, sent_epoch, value, is_applied;
       learn_epoch(node, sent_epoch);
       if
       :: type == GRANT -> is_granted = true; has_leases = value
       :: type == BREAK && registration[node] != NONE ->
          if
          :: !is_applied -> break_lease(node)
          :: else
          fi;
          known_version[node] = value
       :: (type == REGISTERED || type == VERIFIED) && registration[node] != NONE &&
          sent_epoch == known_epoch[node] ->
          if
          :: value == 0 || type == VERIFIED && value != imported_version &&
             MUTATION != IMPORT_NOT_VERIFIED -> end_registration(node)
          :: else -> registration[node] = ACTIVE; known_version[node] = value
          fi
       :: else
       fi;
       type = NONE; sent_epoch = 0; value = 0; is_applied = false
     }
  /* It has had no lease for a while. */
  :: atomic { registration[node] == ACTIVE && (host != node || !has_lease) -> end_registration(node) }
  od
}

proctype Writer() {
  atomic { to_master[writer_node] ! CLAIM, known_epoch[writer_node], 0, false }
end_0:
  if
  :: atomic {
       is_granted && IS_RUNNING(writer_node) ->
       if
       :: MUTATION == REPORT_BEFORE_CHANGE && has_leases ->
          to_master[writer_node] ! REPORT, known_epoch[writer_node], 0, false
       :: else
       fi
     }
  fi;
end_1:
  /* An absent node's storage call can still complete. */
  atomic { writer_node != 2 || !is_dead -> is_changed = true }
end_2:
  if
  :: atomic { MUTATION == REPORT_BEFORE_CHANGE && IS_RUNNING(writer_node) -> release_claim() }
  :: atomic { IS_RUNNING(writer_node) -> report_change(); release_claim() }
  :: atomic { IS_RUNNING(writer_node) -> release_claim() }
end_3:
     atomic { IS_RUNNING(writer_node) -> report_change() }
  :: atomic {
       IS_RUNNING(writer_node) ->
       if
       :: has_leases && MUTATION != RELEASE_WITHOUT_REPORT ->
          to_master[writer_node] ! REPORT, known_epoch[writer_node], 0, false
       :: else
       fi;
       release_claim()
     }
  fi
}

inline register_node(node) {
  if
  :: registration[node] == NONE ->
     registration[node] = PENDING;
     to_master[node] ! REGISTER, known_epoch[node], 0, false
  :: else
  fi
}

inline open_directory() {
  atomic { skip; register_node(host) }
  atomic {
    registration[host] != PENDING ->
    if
    :: registration[host] == ACTIVE && !has_lease -> has_lease = true; has_old_listing = !is_changed
    :: else
    fi
  }
}

proctype Client() {
  byte exported_epoch;
  open_directory();
  if
  :: open_directory()
  :: MOVES ->
     /* Another client's open registers the destination. */
     if
     :: atomic { skip; register_node(1) }
     :: skip
     fi;
     atomic { imported_version = known_version[0]; exported_epoch = known_epoch[0]; host = NOBODY }
     atomic {
       learn_epoch(1, exported_epoch);
       host = 1;
       if
       :: !has_lease
       :: has_lease && imported_version == 0 -> end_registration(1)
       :: else ->
          if
          :: MUTATION == IMPORT_VERIFIED_LOCALLY && registration[1] == ACTIVE &&
             known_version[1] == imported_version
          :: else -> register_node(1); to_master[1] ! VERIFY, known_epoch[1], 0, false
          fi
       fi
     }
  fi
}

inline start_epoch() {
  epoch++;
  is_registered[0] = false;
  is_registered[1] = false
}

proctype Faults() {
  if
  :: skip
  :: atomic { start_epoch(); is_absent = true }
     if
     :: skip
     :: atomic { start_epoch(); is_absent = false }
     :: atomic {
          start_epoch(); is_absent = false; is_dead = true;
          is_claimed = is_claimed && writer_node != 2
        }
     fi
  :: /* directory.pml has the moves during a request for a claim. */
     atomic {
       skip;
       if
       :: is_granted -> start_epoch(); is_claimed = false; knows_leases = false; is_provisional = true
       :: else
       fi
     }
  fi
}

init {
  atomic {
    select(writer_node : 0 .. 2);
    run Master(0); run Master(1); run Master(2);
    run Node(0); run Node(1); run Node(2);
    run Writer(); run Client();
    if
    :: FAULTS -> run Faults()
    :: else
    fi
  }
  timeout;
  assert(!(is_changed && has_old_listing))
}
