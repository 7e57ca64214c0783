/* The lock of one directory entry, with the intent log, takeovers and deaths
 * (journal/entry-locks.md).
 *
 * Each of three nodes can open the entry under a shared lock, or change it under an exclusive one,
 * in one storage call or in two with an intent. The entry's value is a version number. The cluster
 * goes through a sequence of epochs: a node becomes absent, an absent one is fenced and declared
 * dead, or the bucket moves. Each node learns of an epoch at its own time. An absent node may have
 * crashed, or continue until its fence. Messages between two nodes are in order.
 *
 * A dead node's locks end at its death. Every node then reads its log, and marks the entry of an
 * unfinished intent as in doubt. A holder uses no grant before that, nor while it has the mark.
 *
 * Checked:
 * - No two holders conflict, and no request uses an entry between the two calls of a change.
 * - The value in a grant, and at the newest master, is the storage's.
 * - No change starts while an intent is unfinished.
 * - No replay follows a later change of the entry, or overlaps another replay.
 * - Every request completes once all absent nodes are dead, and beside one that was idle.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define CALL_BEFORE_INTENT 1
#define RELEASE_BEFORE_INTENT_END 2
#define LOCK_ENDS_AT_ABSENCE 3
#define GRANT_USED_BEFORE_LOG_READ 4
#define LOG_READ_BEFORE_FENCE 5
#define REPLAY_UNDER_SHARED_LOCK 6
#define REPLAY_WITHOUT_SECOND_READ 7
#define REPLAY_LEAVES_INTENT 8
#define GRANT_HANDLED_IN_OLD_EPOCH 9
#define DOUBT_ENDS_AT_RELEASE 10
#define VALUE_KEPT_UNDER_EXCLUSIVE_LOCK 11
#define VALUE_SURVIVES_MOVE 12
#define CLAIM_NOT_REPORTED 13
#define OUTDATED_GRANT_ACCEPTED 14
#define OUTDATED_RELEASE_ACCEPTED 15
#define NO_REGISTRATION 16
#define LOCKS_NOT_RETAINED 17
#define INCOMPLETE_BOUNDS_USED 18
#define NO_BOUNDS 19
#define REGISTRATION_KEPT_WHILE_IDLE 20
#ifndef MUTATION
#define MUTATION 0
#endif
#ifndef REQUEST_COUNT
#define REQUEST_COUNT 2
#endif
#ifndef FAILURE_COUNT
#define FAILURE_COUNT 1 /* At most 2. */
#endif
#ifndef MOVE_COUNT
#define MOVE_COUNT 0
#endif
#ifndef STARTS_IN_DOUBT
#define STARTS_IN_DOUBT 0 /* If set, node 2 has died between its two calls. That is one failure. */
#endif

#define NODE_COUNT 3
#define EPOCH_COUNT (1 + 2 * FAILURE_COUNT + MOVE_COUNT)
#define BIT(node) (1 << (node))
#define ALL_NODES (BIT(NODE_COUNT) - 1)
#define PAIR(first, second) ((first) * NODE_COUNT + (second))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define NEXT(node, distance) (((node) + (distance)) % NODE_COUNT)
#define SEND(recipient, kind, argument) links[PAIR(self, recipient)]!kind, epoch[self], argument

#define SHARED 1
#define EXCLUSIVE 2
#define CONFLICT(left, right) ((left) != 0 && (right) != 0 && (left) + (right) > 2 * SHARED)
#define UNKNOWN 0

mtype = { IDLE, REGISTERING, WAITING, GRANTED, REPLAYING, ENDING_REPLAY, LOGGED, PARTIAL, APPLIED,
          RELEASED };
mtype = { REGISTER, REGISTERED, UNREGISTER, LOCK, GRANT, RELEASE, MARKER };

chan links[NODE_COUNT * NODE_COUNT] = [6] of { mtype, byte, byte };

/* The storage. Sets of nodes are bit masks. */
byte stored = 1, open_intents, last_writer;
bool is_partial;

/* The epochs. `takeover_epoch` is the latest one that has moved the bucket. */
byte absent_nodes[EPOCH_COUNT], dead_nodes[EPOCH_COUNT], master[EPOCH_COUNT];
byte takeover_epoch[EPOCH_COUNT];
byte latest_epoch, crashed_nodes;
byte requests_left = REQUEST_COUNT, failures_left = FAILURE_COUNT, moves_left = MOVE_COUNT;
bool is_fence_failing, may_block;

/* Each node as an origin. `claim` is the mode that it holds. */
mtype state[NODE_COUNT] = IDLE;
byte epoch[NODE_COUNT], requested_mode[NODE_COUNT], claim[NODE_COUNT], known_value[NODE_COUNT];
byte read_logs[NODE_COUNT];
bool is_in_doubt[NODE_COUNT], needs_repair[NODE_COUNT];

/* Each node as a master. `locks` and `waiters` have a mode for each origin. */
byte locks[NODE_COUNT * NODE_COUNT], waiters[NODE_COUNT * NODE_COUNT];
byte value[NODE_COUNT], reported_nodes[NODE_COUNT];

/* What each node knows of another's lock: as a former master, as its witness, and as stated when
 * that one became absent. */
byte retained[NODE_COUNT * NODE_COUNT], registered[NODE_COUNT * NODE_COUNT];
byte contribution[NODE_COUNT * NODE_COUNT];

#define MASTER master[epoch[self]]
#define IS_ABSENT(observer, node) ((absent_nodes[epoch[observer]] & BIT(node)) != 0)
#define IS_DEAD(node) ((dead_nodes[epoch[self]] & BIT(node)) != 0)
#define IS_RUNNING(node) (((crashed_nodes | dead_nodes[latest_epoch]) & BIT(node)) == 0)
#define WITNESS (IS_ABSENT(self, NEXT(self, 1)) -> NEXT(self, 2) : NEXT(self, 1))
#define NEEDS_REGISTRATION \
  (MASTER == self && !IS_ABSENT(self, WITNESS) && MUTATION != NO_REGISTRATION)
#define ACCOUNTED_NODES (reported_nodes[self] | dead_nodes[epoch[self]])
#define HAS_READ_LOGS \
  ((dead_nodes[epoch[self]] & ~read_logs[self]) == 0 || MUTATION == GRANT_USED_BEFORE_LOG_READ)

inline request_lock() {
  if
  :: NEEDS_REGISTRATION -> state[self] = REGISTERING; SEND(WITNESS, REGISTER, requested_mode[self])
  :: else -> state[self] = WAITING; SEND(MASTER, LOCK, requested_mode[self])
  fi
}

inline release_lock(new_value) {
  SEND(MASTER, RELEASE, new_value);
  if
  :: NEEDS_REGISTRATION && MUTATION != REGISTRATION_KEPT_WHILE_IDLE -> SEND(WITNESS, UNREGISTER, 0)
  :: else
  fi;
  claim[self] = 0; known_value[self] = UNKNOWN
}

inline complete_request(new_value) {
  release_lock(new_value); requested_mode[self] = 0; state[self] = IDLE
}

inline apply_epoch() {
  epoch[self]++;
  for (peer : 0 .. NODE_COUNT - 1) {
    if
    :: IS_ABSENT(self, peer) && !(absent_nodes[epoch[self] - 1] & BIT(peer)) ->
      contribution[PAIR(self, peer)] =
        MAX(locks[PAIR(self, peer)], MAX(retained[PAIR(self, peer)], registered[PAIR(self, peer)]));
      waiters[PAIR(self, peer)] = 0
    :: else
    fi;
    if
    :: IS_DEAD(peer) || IS_ABSENT(self, peer) && MUTATION == LOCK_ENDS_AT_ABSENCE ->
      locks[PAIR(self, peer)] = 0
    :: else
    fi
  }
  if
  :: takeover_epoch[epoch[self]] == epoch[self] ->
    for (peer : 0 .. NODE_COUNT - 1) {
      retained[PAIR(self, peer)] = (MUTATION == LOCKS_NOT_RETAINED -> 0 :
        MAX(retained[PAIR(self, peer)], locks[PAIR(self, peer)]));
      locks[PAIR(self, peer)] = 0; waiters[PAIR(self, peer)] = 0
    }
    reported_nodes[self] = 0;
    value[self] = (MUTATION == VALUE_SURVIVES_MOVE -> value[self] : UNKNOWN);
    SEND(MASTER, MARKER, (MUTATION == CLAIM_NOT_REPORTED -> 0 : claim[self]));
    if
    :: (state[self] == REGISTERING || state[self] == WAITING) && !IS_ABSENT(self, self) ->
      request_lock()
    :: else
    fi
  :: else ->
    if
    :: state[self] == REGISTERING -> request_lock() /* Its witness can have changed. */
    :: else
    fi
  fi
}

#define IS_CURRENT (takeover_epoch[sender_epoch] == takeover_epoch[epoch[self]])

inline handle_message() {
  do
  :: epoch[self] < sender_epoch && !(kind == GRANT && MUTATION == GRANT_HANDLED_IN_OLD_EPOCH) ->
    apply_epoch()
  :: else -> break
  od;
  if
  :: kind == GRANT && state[self] == WAITING && (IS_CURRENT || MUTATION == OUTDATED_GRANT_ACCEPTED) ->
    state[self] = GRANTED; claim[self] = requested_mode[self]; known_value[self] = argument
  :: kind == REGISTERED && state[self] == REGISTERING && argument == epoch[self] ->
    state[self] = WAITING; SEND(MASTER, LOCK, requested_mode[self])
  :: else ->
    if
    :: IS_ABSENT(self, sender)
    :: else ->
      if
      :: kind == REGISTER && IS_CURRENT ->
        registered[PAIR(self, sender)] = argument; SEND(sender, REGISTERED, sender_epoch)
      :: kind == UNREGISTER -> registered[PAIR(self, sender)] = 0
      :: kind == MARKER && IS_CURRENT ->
        locks[PAIR(self, sender)] = argument;
        reported_nodes[self] = reported_nodes[self] | BIT(sender)
      :: kind == LOCK && IS_CURRENT -> waiters[PAIR(self, sender)] = argument
      :: kind == RELEASE && (IS_CURRENT || MUTATION == OUTDATED_RELEASE_ACCEPTED) ->
        locks[PAIR(self, sender)] = 0; value[self] = argument
      :: else
      fi
    fi
  fi
}

#define CAN_GRANT(node) (waiters[PAIR(self, node)] != 0 && ACCOUNTED_NODES == ALL_NODES && \
  !CONFLICT(waiters[PAIR(self, node)], locks[PAIR(self, NEXT(node, 1))]) && \
  !CONFLICT(waiters[PAIR(self, node)], locks[PAIR(self, NEXT(node, 2))]))

inline grant_lock(node) {
  SEND(node, GRANT, value[self]);
  locks[PAIR(self, node)] = waiters[PAIR(self, node)]; waiters[PAIR(self, node)] = 0;
  if
  :: locks[PAIR(self, node)] == EXCLUSIVE ->
    value[self] = (MUTATION == VALUE_KEPT_UNDER_EXCLUSIVE_LOCK -> value[self] : UNKNOWN)
  :: else
  fi
}

/* Contributions never change, so their delivery needs no message here. */
#define CAN_BOUND(node) (MASTER == self && node != self && IS_ABSENT(self, node) && \
  !(ACCOUNTED_NODES & BIT(node)) && MUTATION != NO_BOUNDS && \
  (IS_ABSENT(NEXT(node, 1), node) && IS_ABSENT(NEXT(node, 2), node) || \
   MUTATION == INCOMPLETE_BOUNDS_USED))

inline apply_bound(node) {
  locks[PAIR(self, node)] =
    MAX(contribution[PAIR(NEXT(node, 1), node)], contribution[PAIR(NEXT(node, 2), node)]);
  reported_nodes[self] = reported_nodes[self] | BIT(node)
}

#define CAN_READ_LOG(node) (node != self && !(read_logs[self] & BIT(node)) && \
  (IS_DEAD(node) || MUTATION == LOG_READ_BEFORE_FENCE && IS_ABSENT(self, node)))

inline read_log(node) {
  read_logs[self] = read_logs[self] | BIT(node);
  is_in_doubt[self] = is_in_doubt[self] || (open_intents & BIT(node)) != 0
}

#define DEAD_INTENTS (open_intents & dead_nodes[latest_epoch])
#define CONFLICTS_WITH(node) (IS_RUNNING(node) && CONFLICT(claim[self], claim[node]))
#define RESET kind = 0; sender_epoch = 0; argument = 0; sender = 0; peer = 0
#define STEP(condition) atomic { IS_RUNNING(self) && (condition) ->
#define RECEIVE(from) STEP(len(links[PAIR(from, self)]) > 0) \
  links[PAIR(from, self)]?kind, sender_epoch, argument; sender = from; handle_message(); RESET }
#define STEPS_FOR(node) \
  :: RECEIVE(node) \
  :: STEP(CAN_GRANT(node)) grant_lock(node) } \
  :: STEP(CAN_BOUND(node)) apply_bound(node) } \
  :: STEP(CAN_READ_LOG(node)) read_log(node) }

proctype run_node(byte self) {
  byte sender_epoch, argument, sender, peer;
  mtype kind;
end:
  do
  STEPS_FOR(0)
  STEPS_FOR(1)
  STEPS_FOR(2)
  :: STEP(epoch[self] < latest_epoch) apply_epoch(); RESET }

  :: STEP(state[self] == IDLE && requests_left > 0 && !IS_ABSENT(self, self))
      requests_left--;
      if
      :: requested_mode[self] = SHARED
      :: requested_mode[self] = EXCLUSIVE
      fi;
      request_lock() }

  /* A holder with the mark reads the intent again, because another node can have replayed it. */
  :: STEP(state[self] == GRANTED && HAS_READ_LOGS && is_in_doubt[self])
      if
      :: claim[self] == SHARED && MUTATION != REPLAY_UNDER_SHARED_LOCK ->
        is_in_doubt[self] = MUTATION != DOUBT_ENDS_AT_RELEASE;
        release_lock(UNKNOWN); requested_mode[self] = EXCLUSIVE; request_lock()
      :: else ->
        known_value[self] = UNKNOWN; is_in_doubt[self] = false;
        if
        :: DEAD_INTENTS || MUTATION == REPLAY_WITHOUT_SECOND_READ ->
          needs_repair[self] = is_partial; state[self] = REPLAYING
        :: else
        fi
      fi }
  :: STEP(state[self] == REPLAYING)
      assert(IS_DEAD(last_writer) && (DEAD_INTENTS & ~BIT(last_writer)) == 0);
      assert(needs_repair[self] == is_partial); /* One replay completes, and another could undo. */
      stored = stored + is_partial; is_partial = false;
      needs_repair[self] = false; state[self] = ENDING_REPLAY }
  :: STEP(state[self] == ENDING_REPLAY)
      open_intents = (MUTATION == REPLAY_LEAVES_INTENT -> open_intents : open_intents & ~DEAD_INTENTS);
      state[self] = GRANTED }

  :: STEP(state[self] == GRANTED && HAS_READ_LOGS && !is_in_doubt[self])
      assert(!CONFLICTS_WITH(NEXT(self, 1)) && !CONFLICTS_WITH(NEXT(self, 2)));
      assert(!is_partial && (claim[self] == SHARED || open_intents == 0));
      assert(known_value[self] == UNKNOWN || known_value[self] == stored);
      if
      :: claim[self] == SHARED -> complete_request(stored)
      :: claim[self] == EXCLUSIVE -> stored++; last_writer = self; complete_request(stored)
      :: claim[self] == EXCLUSIVE ->
        open_intents = open_intents | (MUTATION == CALL_BEFORE_INTENT -> 0 : BIT(self));
        last_writer = self; known_value[self] = UNKNOWN; state[self] = LOGGED
      fi }
  :: STEP(state[self] == LOGGED)
      assert(last_writer == self); stored++; is_partial = true; state[self] = PARTIAL }
  :: STEP(state[self] == PARTIAL)
      assert(last_writer == self); stored++; is_partial = false; state[self] = APPLIED }
  :: STEP(state[self] == APPLIED)
      if
      :: MUTATION == RELEASE_BEFORE_INTENT_END -> release_lock(stored); state[self] = RELEASED
      :: else -> open_intents = open_intents & ~BIT(self); complete_request(stored)
      fi }
  :: STEP(state[self] == RELEASED)
      open_intents = open_intents & ~BIT(self); requested_mode[self] = 0; state[self] = IDLE }
  od
}

inline append_epoch(new_absent_nodes, new_dead_nodes, first_candidate) {
  absent_nodes[latest_epoch + 1] = absent_nodes[latest_epoch] | new_absent_nodes;
  dead_nodes[latest_epoch + 1] = dead_nodes[latest_epoch] | new_dead_nodes;
  master[latest_epoch + 1] = first_candidate;
  latest_epoch++;
  do
  :: absent_nodes[latest_epoch] & BIT(master[latest_epoch]) ->
    master[latest_epoch] = NEXT(master[latest_epoch], 1)
  :: else -> break
  od;
  takeover_epoch[latest_epoch] =
    (master[latest_epoch] == master[latest_epoch - 1] -> takeover_epoch[latest_epoch - 1] : latest_epoch)
}

#define NEWEST_MASTER master[latest_epoch]
#define IS_QUIET(node) (state[node] == IDLE && len(links[PAIR(node, 0)]) == 0 && \
  len(links[PAIR(node, 1)]) == 0 && len(links[PAIR(node, 2)]) == 0)
#define IS_FINISHED(node) (state[node] == IDLE || (absent_nodes[latest_epoch] & BIT(node)))
#define FAULTS_FOR(node) \
  :: atomic { failures_left > 0 && !(absent_nodes[latest_epoch] & BIT(node)) -> \
      failures_left--; \
      may_block = is_fence_failing && (latest_epoch > 0 || !IS_QUIET(node)); \
      if \
      :: is_fence_failing -> crashed_nodes = crashed_nodes | BIT(node) \
      :: else \
      fi; \
      append_epoch(BIT(node), 0, master[latest_epoch]) } \
  :: atomic { !is_fence_failing && \
              (absent_nodes[latest_epoch] & ~dead_nodes[latest_epoch] & BIT(node)) -> \
      append_epoch(0, BIT(node), master[latest_epoch]) }

init {
  atomic {
    if
    :: is_fence_failing = true
    :: skip
    fi;
    reported_nodes[0] = ALL_NODES; value[0] = stored;
    if
    :: STARTS_IN_DOUBT ->
      locks[PAIR(0, 2)] = EXCLUSIVE; value[0] = UNKNOWN;
      open_intents = BIT(2); last_writer = 2; is_partial = true;
      failures_left--; append_epoch(BIT(2), BIT(2), 0)
    :: else
    fi;
    run run_node(0); run run_node(1); run run_node(2)
  }
  do
  FAULTS_FOR(0)
  FAULTS_FOR(1)
  FAULTS_FOR(2)
  :: atomic { moves_left > 0 ->
      moves_left--;
      if
      :: append_epoch(0, 0, NEXT(master[latest_epoch], 1))
      :: append_epoch(0, 0, NEXT(master[latest_epoch], 2))
      fi }
  :: atomic { epoch[NEWEST_MASTER] >= takeover_epoch[latest_epoch] &&
              value[NEWEST_MASTER] != UNKNOWN && value[NEWEST_MASTER] != stored -> assert(false) }
  :: timeout -> break
  od;
  assert(may_block || IS_FINISHED(0) && IS_FINISHED(1) && IS_FINISHED(2))
}
