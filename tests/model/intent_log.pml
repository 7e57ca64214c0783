/*
 * A deletion in the intent logs (src/intent_log, DeletionLogger and RestoreDeletion).
 *
 * Nodes 0 and 1 have a link open, and node 0 deletes it. Any node with a handle can cancel that or
 * close, and the last close removes the name. Up to FAILURE_COUNT nodes die, at any step, also of a
 * replay. With POWER_LOSS all can die at once, which discards unsynced writes; nodes 3 and 4 then
 * start. With JOIN, node 2 joins only after a death.
 * Meanwhile the nodes discard tombstones, and the recovery master deletes dead logs.
 *
 * Checked: once a client can have used the name, no replay deletes it; no client uses a name whose
 * deletion was acknowledged and not cancelled; at the end no dead log and no tombstone remains.
 * Not modelled: the file format, storage errors, and the delay of a view.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */
#define ONLY_DELETER_LOGS 1
#define END_WITHOUT_TOMBSTONE 2
#define END_NOT_REPEATED 3
#define REPLAY_WITHOUT_EXCHANGE 4
#define RESTORATION_AFTER_CANCELLATION 5
#define TOMBSTONE_IGNORES_DEAD_LOG 6
#define CLOSE_KEEPS_INTENT 7
#define TOMBSTONE_NOT_INHERITED 8
#define NO_SECOND_LISTING 9
#define DEATH_IN_EXCHANGE_IGNORED 10
#define READER_DOES_NOT_SYNC 11
#define LOG_DELETED_WITH_ORPHAN 12
#ifndef MUTATION
#define MUTATION 0
#endif
#ifndef FAILURE_COUNT
#define FAILURE_COUNT 2
#endif
#ifndef JOIN
#define JOIN 0
#endif
#ifndef POWER_LOSS
#define POWER_LOSS 0
#endif

#define NODE_COUNT 5
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) & BIT(node)) != 0)
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* The logs. An intent or a tombstone is a deletion's version, or zero. */
byte intent[NODE_COUNT], tombstone[NODE_COUNT], unsynced_tombstone[NODE_COUNT];
byte members = 7 - 4 * JOIN, dead_logs, failure_count;
bool has_joined;

/* What each node knows of the dead logs: those that it has read, and their unended intents. */
byte known_logs[NODE_COUNT], orphans[NODE_COUNT], outdated_nodes, replaying_nodes;

/* The link's state in its record. It ends with the last handle. */
byte handles = 3, closing_nodes, deletion_version, last_version;
bool is_pending;

bool is_requested, is_acknowledged, is_cancellation_begun, is_removed, is_name_used;

mtype = { IDLE, SYNC_END, UPDATE, CLOSE, CONFIRM, RESTORE };
mtype step[NODE_COUNT] = IDLE;
byte logged_state[NODE_COUNT];

/* One exchange per node, for a confirmation or for the collection of garbage. */
byte unasked_nodes[NODE_COUNT], sent_tombstone[NODE_COUNT], received_tombstone[NODE_COUNT];
byte spread_tombstone[NODE_COUNT];  /* It is not sent again. */
byte obsolete_logs[NODE_COUNT], exchanging_nodes, confirming_nodes, interrupted_nodes;

hidden byte other, version;

inline EndOrphans(node, end_version) {
  for (other : 0 .. NODE_COUNT - 1) {
    orphans[node] = (intent[other] <= end_version -> orphans[node] & ~BIT(other) : orphans[node])
  }
  other = 0
}

inline SyncLog(node) {
  intent[node] = (intent[node] <= unsynced_tombstone[node] -> 0 : intent[node]);
  if
  :: MUTATION != END_WITHOUT_TOMBSTONE ->
     tombstone[node] = MAX(tombstone[node], unsynced_tombstone[node])
  :: else
  fi;
  unsynced_tombstone[node] = 0
}

inline ReadDeadLogs(node) {
  version = 0;
  orphans[node] = orphans[node] & dead_logs;
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: HAS(dead_logs & ~known_logs[node], other) ->
       if :: MUTATION != READER_DOES_NOT_SYNC -> SyncLog(other) :: else fi;
       orphans[node] = orphans[node] | (intent[other] != 0 -> BIT(other) : 0)
    :: else
    fi;
    if
    :: HAS(dead_logs, other) ->
       version = MAX(version, MAX(tombstone[other], unsynced_tombstone[other]))
    :: else
    fi
  }
  known_logs[node] = dead_logs;
  outdated_nodes = outdated_nodes & ~BIT(node);
  EndOrphans(node, version)
}

/* The tombstone counts as new, also for an exchange in progress. */
inline RepeatEnd(node) {
  unsynced_tombstone[node] = deletion_version; SyncLog(node);
  sent_tombstone[node] = 0; spread_tombstone[node] = 0
}

inline CloseHandle(node) {
  handles = handles & ~BIT(node); closing_nodes = closing_nodes & handles;
  logged_state[node] = 0; step[node] = IDLE;
  if :: handles == 0 -> is_pending = false; deletion_version = 0 :: else fi
}

inline KillNode(node) {
  members = members & ~BIT(node); dead_logs = dead_logs | BIT(node);
  CloseHandle(node);
  known_logs[node] = 0; orphans[node] = 0; obsolete_logs[node] = 0; spread_tombstone[node] = 0;
  unasked_nodes[node] = 0; sent_tombstone[node] = 0; received_tombstone[node] = 0;
  exchanging_nodes = exchanging_nodes & members; confirming_nodes = confirming_nodes & members;
  interrupted_nodes = exchanging_nodes; outdated_nodes = members; replaying_nodes = members
}

inline StartExchange(node) {
  if :: HAS(outdated_nodes, node) -> ReadDeadLogs(node) :: else fi;
  exchanging_nodes = exchanging_nodes | BIT(node);
  interrupted_nodes = interrupted_nodes & ~BIT(node);
  unasked_nodes[node] = members; sent_tombstone[node] = tombstone[node]
}

inline AskMember(node, member) {
  unasked_nodes[node] = unasked_nodes[node] & ~BIT(member);
  if
  :: sent_tombstone[node] > spread_tombstone[node] ->
     intent[member] = (intent[member] <= sent_tombstone[node] -> 0 : intent[member]);
     EndOrphans(member, sent_tombstone[node])
  :: else
  fi;
  if :: tombstone[member] != 0 || unsynced_tombstone[member] != 0 -> SyncLog(member) :: else fi;
  received_tombstone[node] = MAX(received_tombstone[node], tombstone[member])
}

inline CompleteExchange(node) {
  if :: MUTATION != NO_SECOND_LISTING && known_logs[node] != 0 -> ReadDeadLogs(node) :: else fi;
  EndOrphans(node, received_tombstone[node]);
  version = 0;  /* Becomes nonzero if a dead log still needs the tombstone. */
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: HAS(known_logs[node], other) ->
       received_tombstone[node] = MAX(received_tombstone[node], tombstone[other]);
       version = version | (intent[other] != 0 && intent[other] <= sent_tombstone[node])
    :: else
    fi
  }
  if
  :: (!version || MUTATION == TOMBSTONE_IGNORES_DEAD_LOG) &&
     tombstone[node] == sent_tombstone[node] -> tombstone[node] = 0; spread_tombstone[node] = 0
  :: else -> spread_tombstone[node] = sent_tombstone[node]
  fi;
  if
  :: HAS(confirming_nodes, node) ->
     step[node] = (orphans[node] != 0 -> RESTORE : IDLE);
     confirming_nodes = confirming_nodes & ~BIT(node)
  :: else
  fi;
  exchanging_nodes = exchanging_nodes & ~BIT(node);
  unasked_nodes[node] = 0; sent_tombstone[node] = 0; received_tombstone[node] = 0
}

#define LINK_STATE (2 * deletion_version + !is_pending)
#define MUST_LOG(node) (deletion_version != 0 && logged_state[node] != LINK_STATE && \
    (MUTATION != ONLY_DELETER_LOGS || node != 1) && (MUTATION != END_NOT_REPEATED || is_pending))
#define HAS_LOGGED(node) (!HAS(handles, node) || !MUST_LOG(node))
#define IS_UNLINKING(node) (is_removed && (step[node] == SYNC_END || step[node] == UPDATE))
/* An open then waits instead of failing. */
#define IS_CLOSED (is_pending && (handles == closing_nodes || IS_UNLINKING(0) || IS_UNLINKING(1) || \
    IS_UNLINKING(2) || IS_UNLINKING(3) || IS_UNLINKING(4)))
#define CAN_ACT(node) (HAS(handles, node) && step[node] == IDLE && !MUST_LOG(node) && is_requested)
#define IS_MASTER(node) ((members & (BIT(node) - 1)) == 0)
#define IS_FREE(node) (!HAS(exchanging_nodes, node) && obsolete_logs[node] == 0)
#define IS_ANSWERED(node) (HAS(exchanging_nodes, node) && (unasked_nodes[node] & members) == 0)
#define CAN_ASK(node, member) HAS(unasked_nodes[node] & members, member)

#define IS_MEMBER HAS(members, node)
#define HAS_GARBAGE(node) (HAS(members, node) && (tombstone[node] != 0 || intent[node] != 0))

active [NODE_COUNT] proctype Node() {
  byte node = _pid;
end:
  do
  :: d_step { IS_MEMBER && node == 0 && !is_requested ->
       is_requested = true; is_pending = true; last_version++; deletion_version = last_version }
  :: d_step { IS_MEMBER && HAS(handles, node) && MUST_LOG(node) ->
       logged_state[node] = LINK_STATE;
       if
       :: is_pending ->
          intent[node] = (tombstone[node] < deletion_version -> deletion_version : intent[node])
       :: else -> RepeatEnd(node)
       fi }
  :: d_step { IS_MEMBER && node == 0 && HAS(handles, 0) && is_pending && !is_acknowledged && HAS_LOGGED(0) &&
       HAS_LOGGED(1) -> is_acknowledged = true }

  :: d_step { IS_MEMBER && node == 1 && CAN_ACT(node) && is_pending && !is_cancellation_begun &&
       (is_acknowledged || !HAS(members, 0)) ->
       is_cancellation_begun = true; unsynced_tombstone[node] = deletion_version;
       step[node] = SYNC_END }
  :: d_step { IS_MEMBER && step[node] == SYNC_END -> SyncLog(node); step[node] = UPDATE }
  :: d_step { IS_MEMBER && step[node] == UPDATE -> is_pending = false; step[node] = IDLE }

  :: d_step { IS_MEMBER && CAN_ACT(node) && (node != 0 || is_acknowledged) ->
       if
       :: is_pending && (handles & ~closing_nodes) == BIT(node) ->
          is_removed = true; unsynced_tombstone[node] = deletion_version; step[node] = SYNC_END
       :: else -> closing_nodes = closing_nodes | BIT(node); step[node] = CLOSE
       fi }
  :: d_step { IS_MEMBER && step[node] == CLOSE ->
       if :: MUTATION != CLOSE_KEEPS_INTENT -> intent[node] = 0 :: else fi;
       CloseHandle(node) }

  /* A client opens or creates the name, which this node's replay delays. */
  :: d_step { IS_MEMBER && is_requested && !is_pending && !is_name_used && !HAS(replaying_nodes, node) &&
       step[node] != CONFIRM && step[node] != RESTORE ->
       assert(is_removed || !is_acknowledged || is_cancellation_begun);
       if :: deletion_version != 0 && MUTATION != END_NOT_REPEATED -> RepeatEnd(node) :: else fi;
       is_name_used = true }

  :: d_step { IS_MEMBER && HAS(outdated_nodes, node) -> ReadDeadLogs(node) }
  :: d_step { IS_MEMBER && HAS(replaying_nodes & ~outdated_nodes, node) && step[node] == IDLE && !IS_CLOSED ->
       replaying_nodes = replaying_nodes & ~BIT(node);
       if
       :: !is_pending && orphans[node] != 0 ->
          handles = handles | BIT(node);
          step[node] = (MUTATION == REPLAY_WITHOUT_EXCHANGE -> RESTORE : CONFIRM)
       :: else
       fi }
  :: d_step { IS_MEMBER && step[node] == CONFIRM && IS_FREE(node) ->
       confirming_nodes = confirming_nodes | BIT(node); StartExchange(node) }
  :: d_step { IS_MEMBER && step[node] == RESTORE ->
       step[node] = IDLE;
       if
       :: deletion_version == 0 || (MUTATION == RESTORATION_AFTER_CANCELLATION && !is_pending) ->
          assert(!is_name_used);
          is_pending = true; last_version++; deletion_version = last_version
       :: else
       fi }

  :: d_step { IS_MEMBER && IS_FREE(node) && step[node] != CONFIRM &&
       (tombstone[node] != 0 || (IS_MASTER(node) && known_logs[node] != 0)) ->
       for (other : 0 .. NODE_COUNT - 1) {
         if
         :: IS_MASTER(node) && HAS(known_logs[node], other) &&
            (!HAS(orphans[node], other) || MUTATION == LOG_DELETED_WITH_ORPHAN) ->
            obsolete_logs[node] = obsolete_logs[node] | BIT(other);
            if
            :: MUTATION != TOMBSTONE_NOT_INHERITED ->
               tombstone[node] = MAX(tombstone[node], tombstone[other]);
               intent[node] = (intent[node] <= tombstone[node] -> 0 : intent[node])
            :: else
            fi
         :: else
         fi
       }
       StartExchange(node) }
  :: d_step { IS_MEMBER && CAN_ASK(node, 0) -> AskMember(node, 0) }
  :: d_step { IS_MEMBER && CAN_ASK(node, 1) -> AskMember(node, 1) }
  :: d_step { IS_MEMBER && CAN_ASK(node, 2) -> AskMember(node, 2) }
  :: d_step { IS_MEMBER && CAN_ASK(node, 3) -> AskMember(node, 3) }
  :: d_step { IS_MEMBER && CAN_ASK(node, 4) -> AskMember(node, 4) }
  :: d_step { IS_MEMBER && IS_ANSWERED(node) ->
       if
       :: HAS(interrupted_nodes, node) && MUTATION != DEATH_IN_EXCHANGE_IGNORED -> StartExchange(node)
       :: else -> CompleteExchange(node)
       fi }
  :: d_step { IS_MEMBER && !HAS(exchanging_nodes, node) && obsolete_logs[node] != 0 ->
       version = obsolete_logs[node] & (obsolete_logs[node] - 1);  /* One file at a time. */
       dead_logs = dead_logs & ~(obsolete_logs[node] & ~version);
       obsolete_logs[node] = version;
       if :: version == 0 -> ReadDeadLogs(node) :: else fi }

  :: d_step { IS_MEMBER && is_requested && failure_count < FAILURE_COUNT && members != BIT(node) ->
       failure_count++; KillNode(node) }
  od
}

active proctype Environment() {
  do
  :: d_step { POWER_LOSS && is_requested && members < BIT(3) ->
       dead_logs = dead_logs | members;
       for (version : 0 .. 2) {
         unsynced_tombstone[version] = 0;
         if :: HAS(members, version) -> KillNode(version) :: else fi
       }
       members = BIT(3) | BIT(4); outdated_nodes = members; replaying_nodes = members }
  :: d_step { JOIN && dead_logs != 0 && !has_joined ->
       has_joined = true; members = members | BIT(2);
       outdated_nodes = outdated_nodes | BIT(2); replaying_nodes = replaying_nodes | BIT(2) }
  :: timeout -> break
  od;
  assert(dead_logs == 0 && !HAS_GARBAGE(0) && !HAS_GARBAGE(1) && !HAS_GARBAGE(2) &&
         !HAS_GARBAGE(3) && !HAS_GARBAGE(4))
}
