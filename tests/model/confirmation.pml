/* Confirmations of the lease, for pauses that no clock of the node shows (NodeLease).
 *
 * Two nodes are on virtual machines, which can pause between any two steps, also together. The
 * model has no clock, so their leases never seem to expire. The rest of the cluster can declare
 * either dead at any time: after it has revoked that node's lease, or has fenced it. Each node has
 * two requests, which share confirmations.
 *
 * Checked: a node answers only with a decision that it made before it was declared dead. An answer
 * can still leave afterwards, as one that the network delays would arrive afterwards.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_CONFIRMATION 1
#define CONFIRMED_BY_PEER 2
#define EARLIER_CONFIRMATION_COUNTS 3
#define CONFIRMED_BEFORE_DECISION 4
#define ERROR_CONFIRMS 5
#define DEATH_WITHOUT_REVOCATION 6
#ifndef MUTATION
#define MUTATION 0
#endif

#define NODE_COUNT 2

bool is_revoked[NODE_COUNT];
bool is_fenced[NODE_COUNT];
bool is_declared_dead[NODE_COUNT];
bool knows_of_death[NODE_COUNT]; /* Of its peer's. */
byte started_count[NODE_COUNT];
byte completed_count[NODE_COUNT];

inline AwaitConfirmation() {
  required_count = started_count[node] + 1;
  if
  :: MUTATION == EARLIER_CONFIRMATION_COUNTS -> required_count = completed_count[node] + 1
  :: MUTATION == NO_CONFIRMATION -> required_count = 0
  :: else
  fi;
end_wait:
  do
  :: d_step { started_count[node] == completed_count[node] && started_count[node] < required_count ->
       started_count[node]++ }
  :: completed_count[node] >= required_count -> break
  od
}

proctype ServeRequest(byte node) {
  byte required_count;
  bool is_decision_valid;
#if MUTATION == CONFIRMED_BEFORE_DECISION
  AwaitConfirmation();
  is_decision_valid = !is_declared_dead[node];
#else
  is_decision_valid = !is_declared_dead[node];
  AwaitConfirmation();
#endif
  assert(is_decision_valid)
}

/* A fenced client's read fails. A peer answers from its own view, under a lease that seems valid. */
proctype Confirm(byte node) {
end:
  do
  :: started_count[node] > completed_count[node] ->
end_read:
    if
    :: MUTATION != CONFIRMED_BY_PEER && !is_fenced[node] && !is_revoked[node]
    :: MUTATION == ERROR_CONFIRMS && is_fenced[node]
    :: MUTATION == CONFIRMED_BY_PEER && !(is_declared_dead[node] && knows_of_death[1 - node])
    fi;
    completed_count[node]++
  od
}

/* Every node that is not declared dead has read that view before any lock is released. */
proctype DeclareDead(byte node) {
  if
  :: is_revoked[node] = true
  :: is_fenced[node] = true /* The storage blocks the lease file until then. */
  :: MUTATION == DEATH_WITHOUT_REVOCATION
  fi;
  d_step { is_declared_dead[node] = true; knows_of_death[1 - node] = !is_declared_dead[1 - node] }
}

init {
  byte node;
  atomic {
    for (node : 0 .. NODE_COUNT - 1) {
      run ServeRequest(node);
      run ServeRequest(node);
      run Confirm(node);
      run DeclareDead(node)
    }
  }
}
