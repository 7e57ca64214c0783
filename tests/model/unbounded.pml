/*
 * A takeover without complete bounds (src/recovery/recovery.h).
 *
 * A master and its witness are cut off together, and only they know the locks of the master's own
 * clients. A survivor holds one lock there, and releases it through the new master. Another
 * requests a second lock, which the old master can give its own client for as long as its lease
 * lasts. The old master and its witness are evicted, lose their leases and die at any steps. A late
 * announcement can raise the old master's counter, which starts its absence again with the current
 * holders.
 *
 * Checked: the second lock has one holder; the old master refuses no request for a lock whose
 * release was acknowledged; and the release ends without a fence. takeover.pml has the suspicions.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */
#define SERVED_AT_EVICTION 1
#define MISSING_BOUND_IS_EMPTY 2
#define COMMIT_WITHOUT_BOUNDS 3
#define NOT_SERVED_BEFORE_FENCE 4
#ifndef MUTATION
#define MUTATION 0
#endif

#define MEMBER 0
#define EVICTED 1
#define LEASE_ENDED 2
#define DEAD 3

byte silent_state = MEMBER;
bool can_fence;
bool silent_holds_lock, survivor_holds_lock, is_release_acknowledged;

/* The new master. */
bool is_serving, is_unbounded;
bool witness_is_holder = true;  /* Its contribution never arrives. */
bool are_bounds_complete;

#define CAN_OMIT (silent_state >= (MUTATION == SERVED_AT_EVICTION -> EVICTED : \
                                   (MUTATION == NOT_SERVED_BEFORE_FENCE -> DEAD : LEASE_ENDED)))

active proctype SilentMaster() {
end:
  do
  :: atomic { silent_state < LEASE_ENDED -> silent_holds_lock = true }
  :: atomic { silent_state < LEASE_ENDED -> assert(!is_release_acknowledged) }  /* A refusal. */
  od
}

active proctype Survivors() {
  if
  :: can_fence = true
  :: skip
  fi;
  do
  :: atomic { silent_state < LEASE_ENDED -> silent_state++ }
  :: atomic { silent_state == LEASE_ENDED && can_fence ->
       silent_state = DEAD; silent_holds_lock = false }
  :: atomic { !is_serving && CAN_OMIT -> is_serving = true; is_unbounded = true }
  :: atomic { is_unbounded && (silent_state == DEAD || are_bounds_complete) ->
       is_unbounded = false }
  :: atomic { is_serving && !is_release_acknowledged -> is_release_acknowledged = true }
  :: atomic { is_serving && !survivor_holds_lock &&
              (!is_unbounded || MUTATION == MISSING_BOUND_IS_EMPTY) ->
       survivor_holds_lock = true; assert(!silent_holds_lock) }
  :: atomic { is_serving && witness_is_holder &&
              (!is_unbounded || MUTATION == COMMIT_WITHOUT_BOUNDS) -> witness_is_holder = false }
  :: atomic { !are_bounds_complete && !witness_is_holder -> are_bounds_complete = true }
  :: timeout -> break
  od;
  assert(is_release_acknowledged && survivor_holds_lock == can_fence)
}
