/*
 * A takeover without complete bounds (src/records/recovery/recovery.h).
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
 * With REPLACED=1, the model is instead of a master whose buckets have moved without its knowledge.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */
#define SERVED_AT_EVICTION 1
#define MISSING_BOUND_IS_EMPTY 2
#define COMMIT_WITHOUT_BOUNDS 3
#define NOT_SERVED_BEFORE_FENCE 4
#define SOLE_MEMBER_ACTIVATED 5
#define HALF_OF_MEMBERS_SUFFICE 6
#define OUTDATED_BOUNDS_USED 7
#define ADOPTION_BEFORE_LEASE_END 8
#ifndef MUTATION
#define MUTATION 0
#endif

#define MEMBER 0
#define EVICTED 1
#define LEASE_ENDED 2
#define DEAD 3

#ifndef REPLACED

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

#else

/*
 * Node 0 is the master of a record. The active nodes suspect one of them or activate an absent one,
 * each as one step, which takeover.pml refines. Only they learn of it. While node 0 is absent, one
 * of them gets a lock of that record. Then a view evicts any of the other nodes or declares them
 * dead, the leases end, and the remaining members merge their counters.
 *
 * Checked: node 0 grants that lock only if its holder is dead or has reported it.
 */
#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#define EVENT_COUNT 6
#define COUNTER(observer, node) counters[(observer) * NODE_COUNT + (node)]
#define IS_ACTIVE(node) (latest[node] % 2 == 1)

byte latest[NODE_COUNT] = 1;                   /* The counters of the active nodes. */
byte counters[NODE_COUNT * NODE_COUNT] = 1;
byte state[NODE_COUNT] = MEMBER;
byte active_count = NODE_COUNT;
byte holder;                                   /* Of the lock that node 0 does not know, or 0. */
bool can_be_suspected = true;                  /* As of the last recovery of node 0. */
hidden byte observer, node, merged_counter;

inline ChangePresence(target) {
  latest[target]++;
  active_count = (IS_ACTIVE(target) -> active_count + 1 : active_count - 1);
  for (observer : 0 .. NODE_COUNT - 1) {
    for (node : 0 .. NODE_COUNT - 1) {
      COUNTER(observer, node) = (IS_ACTIVE(observer) -> latest[node] : COUNTER(observer, node))
    }
  }
  can_be_suspected = (IS_ACTIVE(0) -> active_count > 2 : can_be_suspected);
  holder = (IS_ACTIVE(0) -> 0 : holder)  /* Its return rebuilds the record. */
}

/* Sets `merged_counter` to the highest counter of `target` that a member has. */
inline MergeCounters(target) {
  merged_counter = 0;
  for (observer : 0 .. NODE_COUNT - 1) {
    merged_counter = (state[observer] == MEMBER && COUNTER(observer, target) > merged_counter ->
                      COUNTER(observer, target) : merged_counter)
  }
}

active proctype ReplacedMaster() {
  byte event_count, target, removed_count, active_master_count;
  bool may_have_unknown_grants, is_bounded, is_rebuilt, can_grant = true;
  do
  :: atomic { event_count < EVENT_COUNT -> event_count++;
       select(target : 0 .. NODE_COUNT - 1);
       if
       :: !IS_ACTIVE(target) || active_count > 2 -> ChangePresence(target)
       :: IS_ACTIVE(target) && !IS_ACTIVE(0) && holder == 0 -> holder = target
       :: else
       fi;
       target = 0 }
  :: !IS_ACTIVE(0) && holder != 0 -> break
  :: event_count == EVENT_COUNT -> goto end
  od;
  atomic {
    for (target : 1 .. NODE_COUNT - 1) {
      if
      :: state[target] = MEMBER
      :: state[target] = LEASE_ENDED; removed_count++
      :: state[target] = DEAD; removed_count++
      fi
    }
    for (target : 0 .. NODE_COUNT - 1) {
      MergeCounters(target);
      is_rebuilt = is_rebuilt || target == 0 && merged_counter > COUNTER(0, 0);
      active_master_count = active_master_count +
          (state[target] == MEMBER && merged_counter == COUNTER(0, target) && merged_counter % 2)
    }
    may_have_unknown_grants = can_be_suspected && removed_count > 1 && active_master_count < 2;
    /* Node 0 then raises its own counter. */
    is_rebuilt = is_rebuilt || may_have_unknown_grants && MUTATION != SOLE_MEMBER_ACTIVATED &&
                 !(MUTATION == HALF_OF_MEMBERS_SUFFICE && 2 * removed_count <= NODE_COUNT);
    for (target : 1 .. NODE_COUNT - 1) {
      MergeCounters(target);
      is_bounded = merged_counter == COUNTER(0, target) && merged_counter % 2 == 0 &&
                   (!may_have_unknown_grants || MUTATION == OUTDATED_BOUNDS_USED);
      if
      :: state[target] != LEASE_ENDED || is_bounded
      :: else ->  /* A rebuilt record has an unlimited bound. Any other needs only the activation. */
         can_grant = can_grant && !is_rebuilt
      fi
    }
    assert(!can_grant || state[holder] == DEAD || state[holder] == MEMBER && is_rebuilt)
  }
end:
}

/*
 * The new master gives a handle of a stopping node to another. The replaced master's record keeps
 * it under that source, and has a waiter for its lock.
 */
active proctype Adoption() {
  bool has_lease_ended, is_source_dead, is_adopted, is_waiter_granted;
end:
  do
  :: atomic { !has_lease_ended -> has_lease_ended = true }
  :: atomic { !is_source_dead -> is_source_dead = true }
  :: atomic { !is_adopted && !is_source_dead &&
              (has_lease_ended || MUTATION == ADOPTION_BEFORE_LEASE_END) -> is_adopted = true }
  :: atomic { !is_waiter_granted && is_source_dead && !has_lease_ended ->
       is_waiter_granted = true; assert(!is_adopted) }
  od
}

#endif
