/* The move of a lease with its connection (src/records/leases/lease_moves.cc, and the transfer of
 * src/sessions/continuity/handover). adoption.pml has the rules for its handle.
 *
 * A client has read caching and a connection on the source. Two other clients write: each reserves
 * its range, has the nodes break the lease that had a caching entry then, and releases the range.
 * The move can be aborted before the yield, and either node can die at any step. One atomic step is
 * one callback.
 *
 * Checked: at most one node has the connection, and none after it has sent it on; no write takes
 * effect before the connected client is notified; and a lease that no writer has disturbed is kept.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_DESTINATION_ENTRY 1
#define CONTENTION_IGNORED 2
#define BREAK_DOES_NOT_AWAIT_ARRIVAL 3
#define FINAL_STATE_OMITTED 4
#define STARTED_WITHOUT_FINAL_STATE 5
#define SOURCE_RESUMES_AFTER_EXPORT 6
#define ALWAYS_CONTENDED 7
#ifndef MUTATION
#define MUTATION 0
#endif

#define SOURCE 0
#define DESTINATION 1
#define NOBODY 255

mtype = { SERVED, COMMITTED, ADOPTED, EXPORTED, ENDED };

mtype phase = SERVED;
bool has_connection[2];
bool has_lease[2];  /* As the node knows it. */
bool has_entry[2];  /* In the record. */
bool is_arriving, is_contended, final_state;
bool client_caches = true;  /* Until a notification is in its connection. */
bool is_reconnectable;      /* The destination keeps the handle without a connection. */
byte reservation_count;
bool has_writer_started, is_written;
byte dead_node = NOBODY;

inline break_lease(node) {
  if
  :: has_lease[node] && has_connection[node] -> client_caches = false
  :: else
  fi;
  has_lease[node] = false;
  has_entry[node] = false
}

inline discard_lease(node) {
  has_lease[node] = false;
  has_entry[node] = false;
  has_connection[node] = false;
  is_arriving = is_arriving && node != DESTINATION
}

proctype Write() {
  bool must_break[2];
  d_step {
    has_writer_started = true;
    reservation_count++;
    must_break[SOURCE] = has_entry[SOURCE];
    must_break[DESTINATION] = has_entry[DESTINATION]
  }
  do
  :: atomic { must_break[SOURCE] -> break_lease(SOURCE); must_break[SOURCE] = false }
  :: atomic {
       must_break[DESTINATION] && (!is_arriving || MUTATION == BREAK_DOES_NOT_AWAIT_ARRIVAL) ->
       break_lease(DESTINATION);
       must_break[DESTINATION] = false
     }
  :: !must_break[SOURCE] && !must_break[DESTINATION] -> break
  od;
  atomic {
    /* A client whose connection has been lost with a node is treated as in a crash. */
    assert(!client_caches || (dead_node != NOBODY && !has_connection[SOURCE] &&
                              !has_connection[DESTINATION]));
    is_written = true
  }
  reservation_count--
}

inline run_move() {
  atomic { phase = COMMITTED; has_lease[DESTINATION] = has_lease[SOURCE]; is_arriving = true }
  if
  :: atomic { discard_lease(DESTINATION); phase = ENDED }  /* Abort */
  :: skip
  fi;
  atomic {
    has_entry[DESTINATION] = has_lease[DESTINATION] && MUTATION != NO_DESTINATION_ENTRY;
    is_contended = (reservation_count > 0 && MUTATION != CONTENTION_IGNORED) ||
                   MUTATION == ALWAYS_CONTENDED;
    phase = ADOPTED
  }
  atomic {
    if
    :: is_contended -> break_lease(SOURCE)
    :: else
    fi
  }
  atomic { final_state = has_lease[SOURCE]; discard_lease(SOURCE); phase = EXPORTED }
  atomic {
    if
    :: MUTATION != FINAL_STATE_OMITTED -> has_lease[DESTINATION] = final_state
    :: else
    fi;
    has_connection[DESTINATION] = true;
    is_arriving = false;
    assert(!has_connection[SOURCE]);
    assert(has_lease[DESTINATION] == client_caches);
    assert(client_caches || has_writer_started);
    phase = ENDED
  }
}

proctype Move() {
  { run_move() } unless { phase == ENDED }
}

proctype Fail() {
  atomic {
    select (dead_node : 0 .. 1);
    discard_lease(dead_node);
    if
    :: phase == ENDED
    :: phase != ENDED && dead_node == SOURCE ->
      if
      :: MUTATION == STARTED_WITHOUT_FINAL_STATE && phase == ADOPTED ->
        is_reconnectable = true;
        is_arriving = false
      :: else -> discard_lease(DESTINATION)
      fi
    :: phase != ENDED && dead_node == DESTINATION ->
      if
      :: phase == EXPORTED && MUTATION == SOURCE_RESUMES_AFTER_EXPORT ->
        has_connection[SOURCE] = true
      :: phase == ADOPTED -> discard_lease(SOURCE)  /* It has yielded. */
      :: else
      fi
    fi;
    phase = ENDED;
    assert(!is_reconnectable || !has_lease[DESTINATION] || !is_written)
  }
}

init {
  atomic {
    has_connection[SOURCE] = true;
    has_lease[SOURCE] = true;
    has_entry[SOURCE] = true;
    run Move();
    run Write();
    run Write();
    run Fail()
  }
}
