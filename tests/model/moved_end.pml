/*
 * A request that ends a session while that moves between two nodes (OwnerPoll).
 *
 * The session moves away and back, and each move can be aborted until its yield. The requester
 * polls both nodes in any order, and repeats that until no departure count has changed. A node
 * marks the copy that it has. A marked copy ends when it is not in a move.
 *
 * Checked: after the acknowledgement, the session serves no request. Not modelled: the deaths of
 * nodes, which repeat the poll too.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */
#define SINGLE_POLL 1
#define DEPARTURE_COUNTED_AT_DISCARD 2
#define SOURCE_ANSWERS_BEFORE_YIELD 3
#define ARRIVAL_IGNORES_MARK 4
#ifndef MUTATION
#define MUTATION 0
#endif

#define ABSENT 0
#define SERVING 1
#define FROZEN 2
#define YIELDED 3
#define ARRIVING 4

byte copy[2] = { SERVING, ABSENT };
bool is_marked[2], is_asked[2], is_acknowledged;
byte departure_count[2], reported_count[2], move_count;

active[2] proctype Node() {
  byte self = _pid, peer = 1 - _pid;
end:
  do
  :: d_step { copy[self] == SERVING && !is_marked[self] && copy[peer] == ABSENT && move_count < 3 ->
       copy[self] = FROZEN; move_count++ }
  :: d_step { copy[peer] == FROZEN && copy[self] == ABSENT -> copy[self] = ARRIVING }
  :: d_step { copy[self] == FROZEN -> copy[self] = SERVING; copy[peer] = ABSENT; is_marked[peer] = false }
  :: d_step { copy[self] == FROZEN && copy[peer] == ARRIVING ->
       copy[self] = YIELDED;
       departure_count[self] = departure_count[self] + (MUTATION != DEPARTURE_COUNTED_AT_DISCARD) }
  :: d_step { copy[self] == YIELDED ->
       copy[self] = ABSENT; is_marked[self] = false;
       departure_count[self] = departure_count[self] + (MUTATION == DEPARTURE_COUNTED_AT_DISCARD) }
  :: d_step { copy[self] == ARRIVING && copy[peer] == ABSENT ->
       copy[self] = SERVING; is_marked[self] = is_marked[self] && MUTATION != ARRIVAL_IGNORES_MARK }
  :: d_step { copy[self] == SERVING && is_marked[self] -> copy[self] = ABSENT }
  :: copy[self] == SERVING && !is_marked[self] && is_acknowledged -> assert(false)
  :: d_step { is_asked[self] && copy[self] != ABSENT && !is_marked[self] -> is_marked[self] = true }
  :: d_step { is_asked[self] && (copy[self] == ABSENT || is_marked[self]) &&
       (copy[self] != FROZEN || MUTATION == SOURCE_ANSWERS_BEFORE_YIELD) ->
       is_asked[self] = false; reported_count[self] = departure_count[self] }
  od
}

active proctype Requester() {
  byte earlier_count[2];
  do
  :: d_step { !is_acknowledged ->
       earlier_count[0] = reported_count[0]; earlier_count[1] = reported_count[1];
       is_asked[0] = true; is_asked[1] = true }
     !is_asked[0] && !is_asked[1];
     is_acknowledged = MUTATION == SINGLE_POLL ||
         (earlier_count[0] == reported_count[0] && earlier_count[1] == reported_count[1])
  :: is_acknowledged -> break
  od
}
