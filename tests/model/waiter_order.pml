/* The order of one record's waiters through recoveries (src/recovery, src/records/range_requests.cc).
 *
 * Each of three nodes gets one blocking request, at any moment. Node 0 is the data master, and the
 * lock is never released. A new view can start a recovery at any moment, and the nodes freeze, seal
 * their waiters and thaw independently. One atomic step is one callback.
 *
 * Checked: a request is queued behind each earlier one that had its interim answer, or that neither
 * a message in flight nor an unseen view was delaying, unless a freeze discards that one's ticket on
 * its way; and, as a valid end state, that every request is queued exactly once.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define LATE_WAITER_HELD_UNTIL_THAW 1
#define UNCONFIRMED_TICKET 2
#define LOCAL_THAWED_GENERATION 3
#define NO_THAW_ON_REJECTION 4
#define NO_THAW_ON_HELD_MESSAGE 5
#ifndef MUTATION
#define MUTATION 0
#endif

#define NODE_COUNT 3
#define RECOVERY_COUNT 2
#define DATA_MASTER 0

/* Arrival tickets follow the sequence numbers of their generation. Zero is no ticket. */
#define QUEUE_TICKET(sequence_number) (generation[self] * 8 + (sequence_number))
#define ARRIVAL_TICKET (thawed_generation[self] * 8 + NODE_COUNT + arrival_time[self])

mtype = { SERVING, FROZEN, SEALED };
mtype = { ACQUIRE, TICKET, OFFERED, ACCEPTED, REJECTED };

/* kind, generation, ticket */
chan requests[NODE_COUNT] = [3] of { mtype, byte, byte };
chan replies[NODE_COUNT] = [3] of { mtype, byte, byte };
chan held_requests = [NODE_COUNT] of { byte };

byte latest_generation;
byte decided_generation; /* The recovery master has sent its thaw. */
byte reported_thawed_generation[RECOVERY_COUNT + 1];
byte current_time;

/* Origins. */
mtype phase[NODE_COUNT] = SERVING;
byte generation[NODE_COUNT];
byte thawed_generation[NODE_COUNT];
byte arrival_time[NODE_COUNT];
byte ticket[NODE_COUNT];
bool is_unsent[NODE_COUNT];
bool is_answered[NODE_COUNT];
byte predecessors[NODE_COUNT]; /* A bit set. */

/* The data master. */
byte queued_nodes; /* A bit set. */
byte queue_length;
byte merged_ticket[NODE_COUNT];

/* Temporaries, which are zero between steps. */
mtype kind;
byte message_generation, number, index, position;

inline ClearTemporaries() {
  kind = 0; message_generation = 0; number = 0; index = 0; position = 0
}

inline AppendToQueue(node) {
  assert((queued_nodes & 1 << node) == 0);
  assert((predecessors[node] & ~queued_nodes) == 0);
  queued_nodes = queued_nodes | 1 << node;
  queue_length++
}

inline Acquire(node) {
  AppendToQueue(node);
  replies[node] ! TICKET, generation[self], QUEUE_TICKET(queue_length)
}

inline RestoreWaiters() {
  for (position : 1 .. 8 * RECOVERY_COUNT) {
    for (index : 0 .. NODE_COUNT - 1) {
      if
      :: merged_ticket[index] == position -> AppendToQueue(index); merged_ticket[index] = 0
      :: else
      fi
    }
  }
  do
  :: len(held_requests) > 0 -> held_requests ? index; Acquire(index)
  :: else -> break
  od;
  skip
}

inline Thaw() {
  phase[self] = SERVING;
  thawed_generation[self] = generation[self];
  is_answered[self] = ticket[self] != 0;
  if
  :: self == DATA_MASTER -> RestoreWaiters()
  :: else
  fi;
  if
  :: is_unsent[self] -> is_unsent[self] = false; requests[self] ! ACQUIRE, generation[self], 0
  :: else
  fi
}

inline Freeze() {
  if
  :: held_requests ?? [eval(self)] || len(replies[self]) > 0 ->
    for (index : 0 .. NODE_COUNT - 1) { predecessors[index] = predecessors[index] & ~(1 << self) }
  :: else
  fi;
  generation[self]++;
  phase[self] = FROZEN;
  is_unsent[self] = false;
  if
  :: reported_thawed_generation[generation[self]] < thawed_generation[self] ->
    reported_thawed_generation[generation[self]] = thawed_generation[self]
  :: else
  fi;
  if
  :: self == DATA_MASTER ->
    queued_nodes = 0; queue_length = 0;
    for (index : 0 .. NODE_COUNT - 1) { merged_ticket[index] = 0 }
    do
    :: len(held_requests) > 0 -> held_requests ? _
    :: else -> break
    od
  :: else
  fi;
  ClearTemporaries()
}

inline Seal() {
  phase[self] = SEALED;
#if MUTATION != LOCAL_THAWED_GENERATION
  thawed_generation[self] = reported_thawed_generation[generation[self]];
#endif
  ticket[self] = (arrival_time[self] != 0 && ticket[self] == 0 -> ARRIVAL_TICKET : ticket[self]);
  if
  :: generation[DATA_MASTER] == generation[self] -> merged_ticket[self] = ticket[self]
  :: else
  fi
}

inline StartRequest() {
  for (index : 0 .. NODE_COUNT - 1) {
    if
    :: is_answered[index] || arrival_time[index] != 0 && generation[index] <= generation[self] &&
       len(requests[index]) + len(replies[index]) == 0 ->
      predecessors[self] = predecessors[self] | 1 << index
    :: else
    fi
  }
  current_time++;
  arrival_time[self] = current_time;
  if
  :: phase[self] == SERVING -> requests[self] ! ACQUIRE, generation[self], 0
  :: phase[self] == FROZEN
  :: phase[self] == SEALED && MUTATION == LATE_WAITER_HELD_UNTIL_THAW -> is_unsent[self] = true
  :: else ->
    requests[self] ! OFFERED, generation[self], ARRIVAL_TICKET;
    ticket[self] = (MUTATION == UNCONFIRMED_TICKET -> ARRIVAL_TICKET : 0)
  fi;
  ClearTemporaries()
}

inline ReceiveRequest(sender) {
  requests[sender] ? kind, message_generation, number;
  if
  :: message_generation != generation[self]
  :: message_generation == generation[self] && kind == ACQUIRE ->
    if
    :: phase[self] == SERVING -> Acquire(sender)
    :: else -> held_requests ! sender
    fi
  :: else ->
    if
    :: len(held_requests) > 0 && MUTATION != NO_THAW_ON_HELD_MESSAGE -> Thaw()
    :: else
    fi;
    if
    :: phase[self] == SERVING -> replies[sender] ! REJECTED, generation[self], 0
    :: else -> merged_ticket[sender] = number; replies[sender] ! ACCEPTED, generation[self], number
    fi
  fi;
  ClearTemporaries()
}

inline ReceiveReply() {
  replies[self] ? kind, message_generation, number;
  if
  :: message_generation != generation[self]
  :: message_generation == generation[self] && kind == REJECTED ->
    is_unsent[self] = true;
    if
    :: phase[self] == SERVING || MUTATION != NO_THAW_ON_REJECTION -> Thaw()
    :: else
    fi
  :: else -> ticket[self] = number; is_answered[self] = phase[self] == SERVING
  fi;
  ClearTemporaries()
}

#define HAS_FROZEN(node) (generation[node] >= generation[self])
#define HAS_SEALED(node) (generation[node] == generation[self] && phase[node] == SEALED)
#define CAN_RECEIVE(sender) (self == DATA_MASTER && len(requests[sender]) > 0)

active [NODE_COUNT] proctype Node() {
  byte self = _pid;
end:
  do
  :: d_step { arrival_time[self] == 0 -> StartRequest() }
  :: d_step { len(replies[self]) > 0 -> ReceiveReply() }
  :: d_step { CAN_RECEIVE(0) -> ReceiveRequest(0) }
  :: d_step { CAN_RECEIVE(1) -> ReceiveRequest(1) }
  :: d_step { CAN_RECEIVE(2) -> ReceiveRequest(2) }

  /* Recovery. */
  :: d_step { generation[self] < RECOVERY_COUNT && generation[self] == latest_generation ->
       latest_generation++; Freeze() }
  :: d_step { generation[self] < latest_generation -> Freeze() }
  :: d_step { phase[self] == FROZEN && HAS_FROZEN(0) && HAS_FROZEN(1) && HAS_FROZEN(2) -> Seal() }
  :: d_step { decided_generation < generation[self] &&
       HAS_SEALED(0) && HAS_SEALED(1) && HAS_SEALED(2) -> decided_generation = generation[self] }
  :: d_step { phase[self] == SEALED && generation[self] == decided_generation ->
       Thaw(); ClearTemporaries() }
  od
}

/* Runs when nothing else can. */
active proctype CheckEndState() {
  timeout;
  assert(queue_length == NODE_COUNT && is_answered[0] && is_answered[1] && is_answered[2])
}
