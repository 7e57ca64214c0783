/* Leases, the kill timer and the three fencing methods (src/membership).
 *
 * One node renews its lease, answers clients and writes, and can pause for any time between two
 * steps. The master can evict it at any moment, and decides when to declare it dead. Time is discrete.
 *
 * Checked: after the declaration, the node passes no lease check, and none of its writes lands.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_LEASE_WAIT 1
#define TIME_NOTED_AFTER_TAIL_READ 2
#define COUNTER_ADVANCED_AFTER_TAIL_READ 3
#define COUNTER_READ_BEFORE_EVICTION 4
#define NO_KILL_TIMER 5
#define POSTPONED_WITH_WRITE_IN_FLIGHT 6
#define NO_FENCING_METHOD 7
#define LOCK_PROOF_ACROSS_HOSTS 8
#ifndef MUTATION
#define MUTATION 0
#endif

#define LEASE_DURATION 2
#define KILL_DELAY 1
#define FENCING_MARGIN 2
#define KILL_POSTPONEMENT 2
#define END_TIME 8
#define MAX_COUNTER 2
#define NEVER 255

mtype = { PROCESS, COMMAND, STORAGE, NO_WRITE, CHECKED, IN_KERNEL };

mtype method;
byte time;

/* The shared storage. */
bool is_evicted;
bool is_declared_dead;
byte counter;
bool is_lock_revoked; /* The storage gave the live node's lock file to another host. */

/* The node. */
bool is_killed;
byte lease_end;
byte kill_deadline = NEVER;
mtype write = NO_WRITE;
bool is_access_revoked; /* By the fence agent, or by the file system. */

#define HAS_EXITED (is_killed && write != IN_KERNEL)

proctype RenewLease() {
  byte start_time;
  bool is_member;
end:
  do
  :: d_step { !is_killed && counter < MAX_COUNTER -> start_time = time };
#if MUTATION == COUNTER_ADVANCED_AFTER_TAIL_READ
    is_member = !is_evicted;
#else
    counter++;
    is_member = !is_evicted;
#endif
    d_step {
#if MUTATION == TIME_NOTED_AFTER_TAIL_READ
      start_time = time;
#endif
      if
      :: is_member && time < start_time + LEASE_DURATION ->
        lease_end = start_time + LEASE_DURATION;
        kill_deadline = (MUTATION == NO_KILL_TIMER -> NEVER : lease_end + KILL_DELAY)
      :: else
      fi;
      start_time = 0;
      is_member = false
    }
#if MUTATION == COUNTER_ADVANCED_AFTER_TAIL_READ
    counter++
#endif
  od
}

proctype ServeClients() {
end:
  do
  :: d_step { !is_killed && time < lease_end -> assert(!is_declared_dead) }
  :: d_step { !is_killed && time < lease_end && write == NO_WRITE -> write = CHECKED }
  :: d_step { !is_killed && write == CHECKED -> write = IN_KERNEL }
  :: d_step { write == IN_KERNEL -> assert(is_access_revoked || !is_declared_dead); write = NO_WRITE }
  /* A suspended node that hears a majority, perhaps through delayed heartbeats. */
  :: d_step { !is_killed && time >= lease_end && kill_deadline < time + KILL_POSTPONEMENT &&
       (method != STORAGE || write == NO_WRITE || MUTATION == POSTPONED_WITH_WRITE_IN_FLIGHT) ->
       kill_deadline = time + KILL_POSTPONEMENT }
  od
}

proctype RunKernelAndStorage() {
end:
  do
  :: d_step { time < END_TIME ->
       time++;
       if
       :: time >= kill_deadline ->
         is_killed = true;
         /* What `storage` assumes: the file system discards a lost client's queued writes. */
         is_access_revoked = is_access_revoked || method == STORAGE
       :: else
       fi }
  :: d_step { method != PROCESS && !is_lock_revoked -> is_lock_revoked = true }
  od
}

proctype FenceNode() {
  byte seen_counter = NEVER;
  byte first_read_time;
  byte observed_lease_end = NEVER;
  bool has_agent_succeeded;
end:
  do
  :: d_step { !is_evicted ->
       is_evicted = true;
       observed_lease_end = (MUTATION == COUNTER_READ_BEFORE_EVICTION && seen_counter != NEVER ->
         first_read_time : time) + LEASE_DURATION + FENCING_MARGIN }
  :: d_step { !is_declared_dead ->
       if
       :: seen_counter != counter -> seen_counter = counter; first_read_time = time
       :: else
       fi;
       if
       :: is_evicted && first_read_time + LEASE_DURATION + FENCING_MARGIN < observed_lease_end ->
         observed_lease_end = first_read_time + LEASE_DURATION + FENCING_MARGIN
       :: else
       fi }
  /* The agent cuts the host off from the storage; the process may still run. */
  :: d_step { is_evicted && method == COMMAND -> is_access_revoked = true; has_agent_succeeded = true }
  :: d_step { is_evicted && (HAS_EXITED || (MUTATION == LOCK_PROOF_ACROSS_HOSTS && is_lock_revoked)) ->
       is_declared_dead = true }
  :: d_step { is_evicted && (time >= observed_lease_end || MUTATION == NO_LEASE_WAIT) &&
       (method == STORAGE || has_agent_succeeded || MUTATION == NO_FENCING_METHOD) ->
       is_declared_dead = true }
  od
}

init {
  atomic {
    if
    :: method = PROCESS
    :: method = COMMAND
    :: method = STORAGE
    fi;
    run RenewLease();
    run ServeClients();
    run RunKernelAndStorage();
    run FenceNode()
  }
}
