/* Leases, their revocation, proof of death and the fence (src/membership).
 *
 * One incarnation renews its lease, answers clients and writes, and can pause for any time between
 * two steps. It can be killed, and a write in its kernel then still lands. Its peers can evict it
 * or fence it at any moment. It never reads the log. Time is discrete.
 *
 * Checked: once the peers consider its lease ended, it passes no lease check; and once it is
 * declared dead, none of its writes lands.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_LEASE_WAIT 1
#define NO_FENCE 2
#define NO_REVOCATION 3
#define CACHED_REVOCATION 4
#define CACHED_COUNTER 5
#define TIME_NOTED_AFTER_WRITE 6
#define REVOCATION_READ_BEFORE_WRITE 7
#define COUNTER_READ_BEFORE_REVOCATION 8
#define LOWER_ANNOUNCEMENT_USED 9
#define FENCE_ENDS_LEASE_AT_ONCE 10
#define FENCE_EXPIRES 11
#define FREE_LOCK_ON_NETWORK_STORAGE 12
#define EXIT_WITHOUT_SYNC 13
#define CLONE_IGNORES_LOCK 14
#define REBOOT_WITHOUT_LEASE_END 15
#define REBOOT_REPLACES_AGENT 16
#ifndef MUTATION
#define MUTATION 0
#endif

#define LEASE_DURATION 2
#define END_TIME 3
#define MAX_COUNTER 2
#define NEVER 255

mtype = { NO_WRITE, CHECKED, QUEUED };

byte time;

/* The shared storage. */
bool is_local; /* A process exits only after its writes. */
byte stored_counter;
bool is_revoked;
bool is_fenced;
bool is_lock_lost; /* Network storage has dropped the locks of a client that it did not hear. */
bool has_death_file;

/* The node. */
bool is_running = true;
byte announced_counter;
byte lease_expiry;
mtype write = NO_WRITE;

/* The peers. */
bool is_evicted;
bool is_declared_dead;
byte last_renewal_time = NEVER;

#define HAS_LEASE (is_running && time < lease_expiry)
#define HAS_LEASE_ENDED (is_evicted && last_renewal_time != NEVER && \
  time >= last_renewal_time + LEASE_DURATION)
#define HAS_EXITED (!is_running && !(is_local && write == QUEUED))
#define IS_LOCK_FREE (HAS_EXITED || is_lock_lost)

/* A fenced client's direct calls fail. A cache answers from what it had. */
inline WriteCounter() {
  d_step {
    if
    :: MUTATION == CACHED_COUNTER
    :: MUTATION != CACHED_COUNTER && is_fenced -> has_failed = true
    :: else -> stored_counter = announced_counter
    fi
  }
}

inline ReadRevocation() {
  has_failed = has_failed || (MUTATION != CACHED_REVOCATION && (is_fenced || is_revoked))
}

proctype RenewLease() {
  byte start_time;
  bool has_failed;
end:
  do
  :: d_step { is_running && announced_counter < MAX_COUNTER ->
       start_time = time; announced_counter++ }
#if MUTATION == REVOCATION_READ_BEFORE_WRITE
    ReadRevocation();
    WriteCounter();
#else
    WriteCounter();
#if MUTATION == TIME_NOTED_AFTER_WRITE
    start_time = time;
#endif
    ReadRevocation();
#endif
    d_step {
      lease_expiry = (has_failed -> lease_expiry : start_time + LEASE_DURATION);
      start_time = 0;
      has_failed = false
    }
  od
}

proctype ServeClients() {
end:
  do
  :: d_step { HAS_LEASE -> assert(!HAS_LEASE_ENDED && !is_declared_dead) }
  :: d_step { HAS_LEASE && write == NO_WRITE -> write = CHECKED }
  :: d_step { is_running && write == CHECKED -> write = QUEUED }
  /* A clean exit. */
  :: d_step { is_running && (write == NO_WRITE || MUTATION == EXIT_WITHOUT_SYNC) ->
       is_running = false; has_death_file = true }
  od
}

proctype RunHostAndStorage() {
end:
  do
  :: d_step { time < END_TIME -> time++ }
  :: d_step { write == QUEUED -> assert(is_fenced || !is_declared_dead); write = NO_WRITE }
  :: d_step { is_running -> is_running = false } /* A crash, or the kill timer. */
  :: d_step { is_running && !is_local -> is_lock_lost = true }
  :: d_step { MUTATION == FENCE_EXPIRES && is_fenced -> is_fenced = false }
  od
}

/* A host with the node's identity and a new boot ID. After a real reboot no write is queued.
 * Assumed only under `process` fencing, which has one host and no agent: a node that has a clone,
 * and whose lock the storage has dropped, has no write in flight. The same physical machine is the
 * case of a real reboot without `has_agent`. */
proctype StartSuccessor() {
  bool has_agent;
  if
  :: has_agent = true
  :: skip
  fi;
  if
  :: d_step { is_running = false; write = NO_WRITE }
  :: d_step { is_running && !is_local } /* A clone. */
  fi;
end:
  d_step {
    (!has_agent || MUTATION == REBOOT_REPLACES_AGENT) &&
    (MUTATION == CLONE_IGNORES_LOCK || (IS_LOCK_FREE && (has_agent || write == NO_WRITE))) &&
    (HAS_LEASE_ENDED || MUTATION == REBOOT_WITHOUT_LEASE_END) -> has_death_file = true
  }
}

proctype MonitorLease() {
  byte heard_counter, heard_time = NEVER;
  byte read_counter = NEVER, read_time;
  bool has_agent_succeeded;
end:
  do
  :: d_step { !is_evicted -> is_evicted = true }
  :: d_step { !is_evicted && announced_counter > heard_counter ->
       heard_counter = announced_counter; heard_time = time }
  :: d_step { is_evicted && !is_revoked && MUTATION != NO_REVOCATION -> is_revoked = true }
  :: d_step { last_renewal_time == NEVER ->
       if
       :: read_counter != stored_counter -> read_counter = stored_counter; read_time = time
       :: else
       fi;
       if
       :: is_evicted && (is_revoked || MUTATION == NO_REVOCATION) ->
         last_renewal_time = (heard_time < read_time &&
           (heard_counter >= read_counter || MUTATION == LOWER_ANNOUNCEMENT_USED) ->
           heard_time : read_time)
       :: else
       fi }
  :: d_step { MUTATION == COUNTER_READ_BEFORE_REVOCATION && is_revoked && read_counter != NEVER ->
       last_renewal_time = read_time }
  /* The agent, before or after the eviction. The process goes on running. */
  :: d_step { !has_agent_succeeded -> is_fenced = true; has_agent_succeeded = true }
  /* The agent's reboot ends the kernel before the host has access again. */
  :: d_step { is_fenced -> is_running = false; write = NO_WRITE; is_fenced = false }
  /* The storage blocks the lease file, so the lease's end counts from the fence. */
  :: d_step { has_agent_succeeded && last_renewal_time == NEVER ->
       last_renewal_time = (MUTATION == FENCE_ENDS_LEASE_AT_ONCE -> 0 : time) }
  :: d_step { is_evicted && !is_declared_dead && (has_death_file ||
       (HAS_EXITED && (is_local || MUTATION == FREE_LOCK_ON_NETWORK_STORAGE)) ||
       ((has_agent_succeeded || MUTATION == NO_FENCE) &&
        (HAS_LEASE_ENDED || MUTATION == NO_LEASE_WAIT))) -> is_declared_dead = true }
  od
}

init {
  atomic {
    if
    :: is_local = true
    :: skip
    fi;
    run RenewLease();
    run ServeClients();
    run RunHostAndStorage();
    run StartSuccessor();
    run MonitorLease()
  }
}
