/*
 * The withdrawal of a link update and a probe (src/records/origin/router.h), and the end of an
 * update that its master has executed (src/records/origin/link_propagator.h).
 *
 * An origin sends both operations in one batch; the update sets delete-pending. Its session can be
 * interrupted at any step. Another node has the file open, and becomes silent, is evicted and loses
 * its lease at any steps. It is never fenced. The bucket moves up to MOVE_COUNT times, and each new
 * master defers its work for any time. After an acknowledged deletion, the origin closes its
 * handle.
 *
 * Checked: a withdrawn operation has no effect; each operation gets one result, which is its own;
 * an interrupted request ends without a fence; no node with a lease lacks an acknowledged deletion;
 * and some claim that a takeover can use has it. Not modelled: other openers, backups, several
 * batches.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */
#define ORIGIN_DECIDES_WITHDRAWAL 1
#define EXECUTED_OPERATION_WITHDRAWN 2
#define WITHDRAWAL_NOT_REPEATED 3
#define DEFERRED_OPERATION_ERASED 4
#define WITHDRAWN_OPERATION_REPEATED 5
#define NOTICE_AWAITS_FENCE 6
#define NOTICE_OMITTED_AT_EVICTION 7
#define CLOSE_DISCARDS_DELETION 8
#ifndef MUTATION
#define MUTATION 0
#endif
#ifndef MOVE_COUNT
#define MOVE_COUNT 2
#endif

/* The operations, which are also their indexes in the batch. */
#define UPDATE 0
#define PROBE 1
#define OPERATION_COUNT 2

#define PRESENT 0
#define ABSENT 1
#define EVICTED 2
#define LEASE_ENDED 3

mtype = { UNSENT, SENT, DEFERRED, SUSPENDED, EXECUTED, WITHDRAWN,
          BATCH, WITHDRAWAL, RESULT, SUSPENDED_RESULT, COMPLETED_WITHDRAWAL };

/* The batch has a bit for each operation that is not withdrawn. A move discards the messages. */
chan requests = [4] of { mtype, byte };
chan replies = [6] of { mtype, byte, mtype, byte };  /* Index, outcome and operation. */

/* The origin. */
mtype origin_state[OPERATION_COUNT] = UNSENT;
bool is_interrupted, is_batch_due = true, is_acknowledged, is_closed;
bool has_sent_withdrawal[OPERATION_COUNT];

/* The current master. */
mtype master_state[OPERATION_COUNT];
bool is_serving = true, has_batch;
byte move_count;

/* The other opener. */
byte opener_state = PRESENT;
bool opener_knows_deletion;

hidden mtype kind, outcome;
hidden byte batch_index, operation, value;

#define IS_PENDING(each) (origin_state[each] == SENT || origin_state[each] == SUSPENDED)
#define MUST_WAIT (opener_state != PRESENT)
#define OMITS_NOTICE (MUTATION != NOTICE_AWAITS_FENCE && \
  opener_state >= (MUTATION == NOTICE_OMITTED_AT_EVICTION -> EVICTED : LEASE_ENDED))

inline SendBatch() {
  value = 0;
  for (batch_index : 0 .. OPERATION_COUNT - 1) {
    if
    :: origin_state[batch_index] == UNSENT || IS_PENDING(batch_index) ->
       origin_state[batch_index] = SENT; value = value | 1 << batch_index
    :: origin_state[batch_index] == WITHDRAWN && MUTATION == WITHDRAWN_OPERATION_REPEATED ->
       value = value | 1 << batch_index
    :: else
    fi
  }
  is_batch_due = false; requests ! BATCH, value
}

/* A timer repeats it. The model does so only where the previous one can have had no effect. */
inline Withdraw(each) {
  has_sent_withdrawal[each] = true;
  if
  :: origin_state[each] == UNSENT || is_batch_due || MUTATION == ORIGIN_DECIDES_WITHDRAWAL ->
     origin_state[each] = WITHDRAWN
  :: else -> requests ! WITHDRAWAL, each
  fi
}

inline HandleReply() {
  replies ? kind, batch_index, outcome, operation;
  assert(batch_index == operation);
  if
  :: kind == RESULT && origin_state[batch_index] == SENT -> origin_state[batch_index] = outcome
  :: kind == SUSPENDED_RESULT && MUTATION != ORIGIN_DECIDES_WITHDRAWAL ->
     assert(origin_state[batch_index] == SUSPENDED); origin_state[batch_index] = outcome
  :: kind == COMPLETED_WITHDRAWAL ->
     assert(origin_state[batch_index] == SENT); origin_state[batch_index] = WITHDRAWN
  :: else
  fi
}

inline HandleRequest() {
  requests ? kind, value;
  if
  :: kind == BATCH ->
     has_batch = true;
     for (batch_index : 0 .. OPERATION_COUNT - 1) {
       master_state[batch_index] = (value & 1 << batch_index -> DEFERRED : 0)
     }
  :: kind == WITHDRAWAL && master_state[value] == SUSPENDED ->
     master_state[value] = 0; replies ! SUSPENDED_RESULT, value, WITHDRAWN, value
  :: kind == WITHDRAWAL && master_state[value] == DEFERRED ->
     master_state[value] = WITHDRAWN; replies ! COMPLETED_WITHDRAWAL, value, WITHDRAWN, value
  :: kind == WITHDRAWAL && master_state[value] == EXECUTED &&
     MUTATION == EXECUTED_OPERATION_WITHDRAWN -> origin_state[value] = WITHDRAWN
  :: else
  fi
}

/* Results match the batch's operations by index, so a withdrawn one needs a result too. */
inline ExecuteBatch() {
  batch_index = 0;
  for (operation : 0 .. OPERATION_COUNT - 1) {
    if
    :: master_state[operation] == DEFERRED ->
       master_state[operation] = (MUST_WAIT -> SUSPENDED : EXECUTED)
    :: else
    fi;
    if
    :: master_state[operation] == WITHDRAWN && MUTATION == DEFERRED_OPERATION_ERASED
    :: else -> replies ! RESULT, batch_index, master_state[operation], operation; batch_index++
    fi
  }
  has_batch = false
}

inline MoveBucket() {
  move_count++; is_serving = false; has_batch = false; is_batch_due = true;
  for (batch_index : 0 .. OPERATION_COUNT - 1) {
    master_state[batch_index] = 0;
    has_sent_withdrawal[batch_index] =
        has_sent_withdrawal[batch_index] && MUTATION == WITHDRAWAL_NOT_REPEATED
  }
  do
  :: nempty(requests) -> requests ? _, _
  :: nempty(replies) -> replies ? _, _, _, _
  :: empty(requests) && empty(replies) -> break
  od;
  /* An evicted node does not report, but its backups do. */
  assert(!is_acknowledged || !is_closed || opener_knows_deletion)
}

#define CAN_WITHDRAW(each) (is_interrupted && !has_sent_withdrawal[each] && \
                            (origin_state[each] == UNSENT || IS_PENDING(each)))
#define HAS_WITHDRAWN_EFFECT(each) \
  (origin_state[each] == WITHDRAWN && master_state[each] == EXECUTED)

active proctype Cluster() {
  do
  :: d_step { is_batch_due -> SendBatch() }
  :: d_step { !is_interrupted -> is_interrupted = true }
  :: d_step { CAN_WITHDRAW(UPDATE) -> Withdraw(UPDATE) }
  :: d_step { CAN_WITHDRAW(PROBE) -> Withdraw(PROBE) }
  :: d_step { nempty(replies) -> HandleReply() }
  :: d_step { nempty(requests) && !(has_batch && is_serving) -> HandleRequest() }
  :: d_step { has_batch && is_serving -> ExecuteBatch() }
  :: d_step { !is_serving -> is_serving = true }
  :: d_step { move_count < MOVE_COUNT -> MoveBucket() }
  :: d_step { opener_state < LEASE_ENDED -> opener_state++ }
  :: d_step { origin_state[UPDATE] == EXECUTED && opener_state == PRESENT &&
              !opener_knows_deletion -> opener_knows_deletion = true }
  :: d_step { origin_state[UPDATE] == EXECUTED && !is_acknowledged &&
              (opener_knows_deletion || OMITS_NOTICE) ->
       is_acknowledged = true; assert(opener_knows_deletion || opener_state == LEASE_ENDED) }
  /* Beside an evicted opener, the closed handle's claim remains until that node's death. */
  :: d_step { is_acknowledged && !is_closed &&
              (opener_state < EVICTED || MUTATION == CLOSE_DISCARDS_DELETION) -> is_closed = true }
  :: HAS_WITHDRAWN_EFFECT(UPDATE) || HAS_WITHDRAWN_EFFECT(PROBE) -> assert(false)
  :: timeout -> break
  od;
  assert(origin_state[UPDATE] == WITHDRAWN || is_acknowledged);
  assert(origin_state[PROBE] == WITHDRAWN || origin_state[PROBE] == EXECUTED)
}
