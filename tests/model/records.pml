/* Migration, forwarding, vacuum and recovery of one record (src/records, src/recovery).
 *
 * Three nodes take and release one exclusive lock, with a FIFO queue. A data master chooses freely
 * between executing a request and sending the record. Any node can crash, at any moment, and the
 * survivors freeze, contribute their claims and thaw independently. One atomic step is one callback.
 *
 * Checked: one holder; one record per generation; increasing grant versions; grants in ticket
 * order; and, as a valid end state, that every request of a survivor is answered.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_GENERATION_CHECK 1
#define DROPPED_CLAIM 2
#define UNORDERED_NOTICES 3
#define NO_HIGH_WATER_MARK 4
#define VACUUM_NONEMPTY 5
#define RETAINED_KEY_REASSIGNED 6
#ifndef MUTATION
#define MUTATION 0
#endif

#define NODE_COUNT 3
#define NO_NODE NODE_COUNT
#ifndef LOCK_COUNT
#define LOCK_COUNT 3
#endif
#ifndef RECOVERY_COUNT
#define RECOVERY_COUNT 1
#endif

#define LINK(sender, recipient) links[(sender) * NODE_COUNT + (recipient)]
#define VERSION(sequence_number) (generation[self] * 32 + (sequence_number))
#define LOCATION_MASTER location_master[generation[self]]

mtype = { IDLE, ACQUIRING, QUEUED, HOLDING, RELEASING };
mtype = { ACQUIRE, RELEASE, RECORD, TICKET, GRANT, RELEASED, RESOLUTION, MIGRATED, VACUUMED };

/* kind, generation, node, batch ID, sequence number or transfer batch ID, lock queue */
chan links[NODE_COUNT * NODE_COUNT] = [6] of { mtype, byte, byte, byte, byte, byte };

/* Membership. */
bool is_dead[NODE_COUNT];
byte latest_generation;
byte location_master[RECOVERY_COUNT + 1];

/* Claims. */
mtype claim[NODE_COUNT] = IDLE;
byte ticket[NODE_COUNT];
byte batch_id[NODE_COUNT]; /* Of the batch in flight, or zero. */
byte last_batch_id[NODE_COUNT];
byte started_lock_count;

/* Records. A lock queue is a number in base 4: its lowest digit is the holder's node + 1. */
byte generation[NODE_COUNT];
bool is_frozen[NODE_COUNT];
bool has_record[NODE_COUNT];
byte lock_queue[NODE_COUNT];
byte sequence_number[NODE_COUNT];
byte cached_location[NODE_COUNT] = NO_NODE;
chan early_requests[NODE_COUNT] = [2] of { mtype, byte, byte };

/* The directory entry of each generation. */
byte directory_node[RECOVERY_COUNT + 1] = NO_NODE;
byte directory_sequence_number[RECOVERY_COUNT + 1]; /* The high-water mark if there is no entry. */
byte directory_batch_id[RECOVERY_COUNT + 1];

/* The claims that the latest recovery has collected. */
mtype merged_claim[NODE_COUNT];
bool is_merged = true;

byte last_grant_version;

/* Temporaries, which are zero between steps. */
mtype kind;
byte message_generation, node, id, number, queue, index, digit;

inline Send(recipient, a, b, c, d, e) {
  if
  :: !is_dead[recipient] ->
    assert(nfull(LINK(self, recipient)));
    LINK(self, recipient) ! a, generation[self], b, c, d, e
  :: else
  fi
}

inline ClearTemporaries() {
  kind = 0; message_generation = 0; node = 0; id = 0; number = 0; queue = 0; index = 0; digit = 0
}

inline AppendToQueue(owner, requester) {
  digit = (lock_queue[owner] == 0 -> 1 : (lock_queue[owner] < 4 -> 4 : 16));
  lock_queue[owner] = lock_queue[owner] + digit * (requester + 1)
}

inline DiscardRecord() {
  has_record[self] = false; lock_queue[self] = 0; sequence_number[self] = 0
}

/* Results for the data master's own requests go through its link to itself. */
inline Execute(operation, requester) {
  if
  :: operation == ACQUIRE ->
    sequence_number[self]++;
    AppendToQueue(self, requester);
    Send(requester, (digit == 1 -> GRANT : TICKET), self, 0, sequence_number[self], 0)
  :: else ->
    if
    :: lock_queue[self] % 4 == requester + 1 ->
      lock_queue[self] = lock_queue[self] / 4;
      if
      :: lock_queue[self] != 0 ->
        sequence_number[self]++;
        digit = lock_queue[self] % 4 - 1;
        Send(digit, RESOLUTION, 0, 0, sequence_number[self], 0)
      :: else
      fi
    :: else
    fi;
    Send(requester, RELEASED, self, 0, 0, 0)
  fi
}

inline UpdateDirectory(data_master, transfer_batch_id, new_sequence_number) {
  if
  :: directory_node[generation[self]] != NO_NODE &&
     (directory_sequence_number[generation[self]] < new_sequence_number ||
      MUTATION == UNORDERED_NOTICES) ->
    directory_node[generation[self]] = data_master;
    directory_batch_id[generation[self]] = transfer_batch_id;
    directory_sequence_number[generation[self]] = new_sequence_number
  :: else
  fi
}

inline EraseDirectoryEntry(last_sequence_number) {
  directory_node[generation[self]] = NO_NODE;
  directory_batch_id[generation[self]] = 0;
#if MUTATION != NO_HIGH_WATER_MARK
  directory_sequence_number[generation[self]] = last_sequence_number
#endif
}

inline HandleRequest(should_migrate) {
  if
  :: has_record[self] && should_migrate ->
    sequence_number[self]++;
    Send(node, RECORD, 0, id, sequence_number[self], lock_queue[self]);
    if
    :: LOCATION_MASTER == self -> UpdateDirectory(node, id, sequence_number[self])
    :: LOCATION_MASTER == node /* The record's message carries the notice. */
    :: else -> Send(LOCATION_MASTER, MIGRATED, node, id, sequence_number[self], 0)
    fi;
    DiscardRecord()
  :: has_record[self] && !should_migrate -> Execute(kind, node)
  :: !has_record[self] && number != 0 && number == batch_id[self] ->
    early_requests[self] ! kind, node, id
  :: else ->
    index = generation[self];
    if
    :: LOCATION_MASTER != self -> Send(LOCATION_MASTER, kind, node, id, 0, 0)
    :: LOCATION_MASTER == self && directory_node[index] == NO_NODE ->
      directory_node[index] = node;
      directory_batch_id[index] = id;
      Send(node, RECORD, 0, id, directory_sequence_number[index], 0)
    :: else -> Send(directory_node[index], kind, node, id, directory_batch_id[index], 0)
    fi
  fi
}

inline StoreGrant() {
  for (index : 0 .. NODE_COUNT - 1) {
    assert(claim[index] != HOLDING);
    assert(claim[index] != QUEUED || index == self || ticket[index] > ticket[self])
  }
  assert(VERSION(number) > last_grant_version);
  last_grant_version = VERSION(number);
  claim[self] = HOLDING;
  ticket[self] = 0
}

inline CompleteBatch() {
  batch_id[self] = 0;
  cached_location[self] = (node == self -> NO_NODE : node)
}

inline HandleMessage(should_migrate) {
  if
  :: message_generation != generation[self] && MUTATION != NO_GENERATION_CHECK
  :: else ->
    if
    :: kind == ACQUIRE || kind == RELEASE -> HandleRequest(should_migrate)
    :: kind == RECORD ->
      for (index : 0 .. NODE_COUNT - 1) {
        assert(!has_record[index] || generation[index] != generation[self])
      }
      if
      :: LOCATION_MASTER == self -> UpdateDirectory(self, id, number)
      :: else
      fi;
      has_record[self] = true;
      sequence_number[self] = number;
      lock_queue[self] = queue;
      batch_id[self] = 255; /* Still unanswered, but no longer waiting for the record. */
      Execute((claim[self] == RELEASING -> RELEASE : ACQUIRE), self)
    :: kind == TICKET ->
      if
      :: claim[self] == ACQUIRING -> claim[self] = QUEUED; ticket[self] = VERSION(number)
      :: else /* The resolution overtook the ticket. */
      fi;
      CompleteBatch()
    :: kind == GRANT -> StoreGrant(); CompleteBatch()
    :: kind == RESOLUTION -> StoreGrant()
    :: kind == RELEASED -> claim[self] = IDLE; CompleteBatch()
    :: kind == MIGRATED -> UpdateDirectory(node, id, number)
    :: kind == VACUUMED -> EraseDirectoryEntry(number)
    fi
  fi;
  /* Otherwise a request could circulate between the location master and a former data master. */
  assert(LOCATION_MASTER != self || !has_record[self] || directory_node[generation[self]] == self);
  ClearTemporaries()
}

inline Receive(sender, should_migrate) {
  LINK(sender, self) ? kind, message_generation, node, id, number, queue;
  HandleMessage(should_migrate)
}

inline ReceiveEarlyRequest(should_migrate) {
  early_requests[self] ? kind, node, id;
  message_generation = generation[self];
  HandleMessage(should_migrate)
}

inline Submit() {
  kind = (claim[self] == ACQUIRING -> ACQUIRE : RELEASE);
  if
  :: has_record[self] -> batch_id[self] = 255; Execute(kind, self)
  :: else ->
    last_batch_id[self]++;
    batch_id[self] = last_batch_id[self];
    node = (cached_location[self] == NO_NODE -> LOCATION_MASTER : cached_location[self]);
    Send(node, kind, self, batch_id[self], 0, 0)
  fi;
  ClearTemporaries()
}

inline DiscardVolatileState() {
  DiscardRecord();
  batch_id[self] = 0;
  last_batch_id[self] = 0;
  cached_location[self] = NO_NODE;
  do
  :: len(early_requests[self]) > 0 -> early_requests[self] ? _, _, _
  :: else -> break
  od;
  skip
}

/* The node that runs this becomes the data master. */
inline MergeClaims() {
  for (index : 0 .. NODE_COUNT - 1) { assert(index == self || !has_record[index]) }
  has_record[self] = true;
  directory_node[latest_generation] = self;
#if MUTATION != DROPPED_CLAIM
  for (index : 0 .. NODE_COUNT - 1) {
    if
    :: merged_claim[index] == HOLDING -> assert(lock_queue[self] == 0); AppendToQueue(self, index)
    :: else
    fi
  }
#endif
  for (number : 1 .. 32 * RECOVERY_COUNT) {
    for (index : 0 .. NODE_COUNT - 1) {
      if
      :: merged_claim[index] == QUEUED && ticket[index] == number ->
        AppendToQueue(self, index);
        if
        :: digit == 1 -> sequence_number[self] = 1; Send(index, RESOLUTION, 0, 0, 1, 0)
        :: else
        fi
      :: else
      fi
    }
  }
  is_merged = true;
  ClearTemporaries()
}

#define IS_READY(node) (is_dead[node] || generation[node] == latest_generation)
#define IS_RETAINED (has_record[0] || has_record[1] || has_record[2])
#define IS_SERVING (!is_dead[self] && !is_frozen[self])
#define CAN_RECEIVE(sender) (IS_SERVING && len(LINK(sender, self)) > 0)
#define CAN_MIGRATE(sender) (CAN_RECEIVE(sender) && has_record[self] && \
  (LINK(sender, self) ? [ACQUIRE] || LINK(sender, self) ? [RELEASE]))
#define HAS_EARLY_REQUEST (IS_SERVING && len(early_requests[self]) > 0 && \
  (batch_id[self] == 255 || batch_id[self] == 0))

active [NODE_COUNT] proctype Node() {
  byte self = _pid;
end:
  do
  /* The client. */
  :: d_step { !is_dead[self] && claim[self] == IDLE && started_lock_count < LOCK_COUNT ->
       claim[self] = ACQUIRING; started_lock_count++ }
  :: d_step { claim[self] == HOLDING -> claim[self] = RELEASING }
  :: d_step { IS_SERVING && batch_id[self] == 0 && len(early_requests[self]) == 0 &&
       (claim[self] == ACQUIRING || claim[self] == RELEASING) -> Submit() }

  /* Messages. A frozen node holds them. */
  :: d_step { CAN_RECEIVE(0) -> Receive(0, false) }
  :: d_step { CAN_RECEIVE(1) -> Receive(1, false) }
  :: d_step { CAN_RECEIVE(2) -> Receive(2, false) }
  :: d_step { CAN_MIGRATE(0) -> Receive(0, true) }
  :: d_step { CAN_MIGRATE(1) -> Receive(1, true) }
  :: d_step { CAN_MIGRATE(2) -> Receive(2, true) }
  :: d_step { HAS_EARLY_REQUEST -> ReceiveEarlyRequest(false) }
  :: d_step { HAS_EARLY_REQUEST && has_record[self] -> ReceiveEarlyRequest(true) }

  /* Vacuum. */
  :: d_step { IS_SERVING && has_record[self] &&
       (lock_queue[self] == 0 || MUTATION == VACUUM_NONEMPTY) ->
       if
       :: LOCATION_MASTER == self -> EraseDirectoryEntry(sequence_number[self])
       :: else -> Send(LOCATION_MASTER, VACUUMED, 0, 0, sequence_number[self], 0)
       fi;
       DiscardRecord() }

  /* Crash, and the view that declares this node dead. */
  :: d_step { !is_dead[self] && latest_generation < RECOVERY_COUNT ->
       is_dead[self] = true; claim[self] = IDLE; ticket[self] = 0;
       DiscardVolatileState();
       for (index : 0 .. NODE_COUNT - 1) {
         merged_claim[index] = 0;
         do
         :: len(LINK(index, self)) > 0 -> LINK(index, self) ? _, _, _, _, _, _
         :: else -> break
         od
       }
       latest_generation++;
       location_master[latest_generation] = (!is_dead[0] -> 0 : (!is_dead[1] -> 1 : 2));
       is_merged = false;
       ClearTemporaries() }

  /* Recovery. */
  :: d_step { !IS_READY(self) ->
       if
       :: claim[self] == ACQUIRING -> claim[self] = QUEUED; ticket[self] = VERSION(29 + self)
       :: else
       fi;
       generation[self] = latest_generation;
       is_frozen[self] = true;
       merged_claim[self] = claim[self];
       digit = has_record[self] && claim[self] != IDLE; /* The data master retains the key. */
       DiscardVolatileState();
       has_record[self] = digit;
       ClearTemporaries() }
  :: d_step { !is_dead[self] && !is_merged && IS_READY(0) && IS_READY(1) && IS_READY(2) &&
       (has_record[self] || !IS_RETAINED || MUTATION == RETAINED_KEY_REASSIGNED) -> MergeClaims() }
  :: d_step { !is_dead[self] && is_frozen[self] && is_merged -> is_frozen[self] = false }
  od
}

/* Runs when nothing else can. */
active proctype CheckEndState() {
  timeout;
  d_step {
    for (index : 0 .. NODE_COUNT - 1) {
      assert(claim[index] == IDLE);
      assert(has_record[index] == (directory_node[latest_generation] == index))
    }
    skip
  }
}
