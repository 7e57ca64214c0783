/* A Linux client that loses its handles (src/frontend/smb/linux_client/linux_opens.h,
 * src/files/io/cache_owners.h).
 *
 * The client has one inode with one page, and opens its path through up to three handles. A loss
 * ends its connection and erases all memory of the nodes, so only the file's attribute remains, if
 * that was synced. Other clients change the file, or give its path another file. The client's steps
 * are those of the kernel: it reconnects each handle at any time, opens the path again after "not
 * found", and sends a dirty page through any valid handle. One atomic step is one request.
 *
 * Checked: a handle reaches no other file, no page is written that predates another client's
 * change, and a handle is refused only if the file was replaced, was changed while the client may
 * have had cached writes, or has lost its attribute.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define RECONNECTION_IGNORES_IDENTITY 1
#define REPLACEMENT_IGNORES_IDENTITY 2
#define CHANGE_KEEPS_OWNER 3
#define REPLACEMENT_IGNORES_OWNER 4
#define CHANGE_KEEPS_LOST_CACHE 5
#define OPEN_WITHOUT_BREAK 6
#define OUTDATED_OWNER_REMOVED 7
#define FLUSH_NOT_RECORDED 8
#define GRANT_NOT_RECORDED 9
#define MISSING_OWNER_ACCEPTED 10
#define GRANT_NOT_SYNCED 11
#ifndef MUTATION
#define MUTATION 0
#endif

#define LOSS_COUNT 3
#define HANDLE_COUNT 3
#define NO_GRANT 0
#define INVALID_GRANT 1

mtype = { ABSENT, VALID, INVALID, REPLACING, PLAIN, CACHING, FLUSHED, OUTDATED, LOST_VALID };

/* The storage. A replacement gives the path file 1. */
bit path_file;
mtype owner[2] = ABSENT;
byte owner_grant[2];
bool is_owner_synced;

/* The nodes' memory. */
mtype lease = ABSENT;
bit lease_file;
bool is_reconnected;

/* The client. */
mtype handle[HANDLE_COUNT] = ABSENT;
bit handle_file[HANDLE_COUNT];
byte handle_grant[HANDLE_COUNT];
bool is_caching, has_page, is_dirty, is_break_pending;
bit page_file;

/* For the checks. */
bool is_page_old;
bool is_refusal_justified;
bool may_cache;

byte last_grant = INVALID_GRANT;
byte loss_count, change_count;
mtype lost;

#define HAS_HANDLE(state) (handle[0] == state || handle[1] == state || handle[2] == state)
#define IS_GRANT_MISSING(h) (handle_grant[h] != NO_GRANT && \
  (owner[path_file] == ABSENT -> MUTATION != MISSING_OWNER_ACCEPTED : \
                                 owner_grant[path_file] != handle_grant[h]))

/* CacheOwnerList::GetLostCache. */
inline get_lost_cache(h) {
  if
  :: IS_GRANT_MISSING(h) || owner[path_file] == OUTDATED -> lost = OUTDATED
  :: else -> lost = (owner[path_file] == CACHING -> LOST_VALID : PLAIN)
  fi
}

inline open_handle(h) {
  handle[h] = VALID;
  handle_file[h] = path_file;
  if
  :: lease == ABSENT ->
     lease_file = path_file;
     if
     :: lease = CACHING
     :: lease = PLAIN  /* Another client has the file open. */
     fi
  :: else
  fi;
  handle_grant[h] = NO_GRANT;
  if
  :: lease == OUTDATED -> handle_grant[h] = INVALID_GRANT
  :: lease == CACHING || lease == LOST_VALID ->
     if
     :: owner[path_file] == ABSENT || owner[path_file] == OUTDATED ->
        last_grant++; owner_grant[path_file] = last_grant; is_owner_synced = false
     :: else
     fi;
     owner[path_file] = (MUTATION == GRANT_NOT_RECORDED -> ABSENT : CACHING);
     is_owner_synced = is_owner_synced || (is_reconnected && MUTATION != GRANT_NOT_SYNCED);
     handle_grant[h] = owner_grant[path_file]
  :: else ->
     owner[path_file] =
         (owner[path_file] == ABSENT || owner[path_file] == OUTDATED -> ABSENT : FLUSHED)
  fi;
  is_caching = lease == CACHING;
  may_cache = is_caching || lease == LOST_VALID
}

inline reconnect_handle(h) {
  get_lost_cache(h);
  if
  :: (handle_file[h] == path_file || MUTATION == RECONNECTION_IGNORES_IDENTITY) &&
     lost != OUTDATED ->
     assert(handle_file[h] == path_file);
     handle[h] = REPLACING
  :: else -> assert(is_refusal_justified); is_break_pending = is_break_pending || lease == ABSENT
  fi;
  lost = ABSENT
}

inline lose_connection() {
  handle[0] = (handle[0] == ABSENT -> ABSENT : INVALID);
  handle[1] = (handle[1] == ABSENT -> ABSENT : INVALID);
  handle[2] = (handle[2] == ABSENT -> ABSENT : INVALID);
  lease = ABSENT;
  is_break_pending = false;
  is_reconnected = true
}

inline replace_handle(h) {
  if
  :: handle_file[h] != path_file && MUTATION != REPLACEMENT_IGNORES_IDENTITY -> lose_connection()
  :: else ->
     assert(handle_file[h] == path_file);
     get_lost_cache(h);
     lost = (MUTATION == REPLACEMENT_IGNORES_OWNER && lost == OUTDATED -> LOST_VALID : lost);
     if
     :: lease == ABSENT -> lease = lost
     :: lease == ABSENT && lost == LOST_VALID -> lease = CACHING
     :: else -> lease = (lost == OUTDATED -> OUTDATED : lease)
     fi;
     lease_file = path_file;
     handle[h] = VALID;
     handle_grant[h] = (lease == PLAIN -> NO_GRANT :
                        (lost == LOST_VALID -> owner_grant[path_file] : INVALID_GRANT));
     is_caching = lease == CACHING;
     is_break_pending = is_break_pending || !is_caching;
     lost = ABSENT
  fi
}

inline write_page() {
  if
  :: lease == OUTDATED -> assert(is_refusal_justified)
  :: else -> assert(!is_page_old && page_file == lease_file)
  fi;
  is_dirty = false
}

inline discard_page() { is_dirty = false; has_page = false; is_page_old = false }

/* The client's handler of a break. It drops a page that no handle can carry. */
#define CAN_END_BREAK (!is_dirty || (!HAS_HANDLE(VALID) && !HAS_HANDLE(REPLACING)))
inline end_break() {
  discard_page();
  is_caching = false;
  is_break_pending = false;
  if
  :: lease == CACHING || lease == LOST_VALID ->
     lease = PLAIN;
     may_cache = false;
     owner[lease_file] = (MUTATION == FLUSH_NOT_RECORDED -> owner[lease_file] : FLUSHED)
  :: else
  fi
}

active [HANDLE_COUNT] proctype descriptor() {
  byte h = _pid;
end:
  do
  :: atomic {
       handle[h] == ABSENT && (h == 0 || handle[h - 1] != ABSENT) &&
       (lease != ABSENT -> lease_file == path_file :
                           (!is_reconnected || MUTATION == OPEN_WITHOUT_BREAK)) -> open_handle(h) }
  :: atomic {
       handle[h] == ABSENT && (h == 0 || handle[h - 1] != ABSENT) && lease == ABSENT &&
       is_reconnected && CAN_END_BREAK -> end_break(); open_handle(h) }
  :: atomic { handle[h] == INVALID -> reconnect_handle(h) }
  :: atomic { handle[h] == REPLACING -> replace_handle(h) }
  od
}

active proctype page_cache() {
end:
  do
  :: atomic { is_caching && !has_page && HAS_HANDLE(VALID) ->
       has_page = true; page_file = lease_file }
  :: atomic { is_caching && has_page && !is_break_pending -> is_dirty = true }
  :: atomic { is_dirty && HAS_HANDLE(VALID) -> write_page() }
  :: atomic { is_break_pending && CAN_END_BREAK -> end_break() }
  od
}

active proctype environment() {
end:
  do
  :: atomic { loss_count < LOSS_COUNT ->
       loss_count++;
       lose_connection();
       if
       :: !is_owner_synced -> owner[path_file] = ABSENT; is_refusal_justified = true
       :: true
       fi }
  /* Another client's open. */
  :: atomic { lease == CACHING -> is_break_pending = true }
  :: atomic { lease != CACHING && change_count < 2 ->
       change_count++;
       is_page_old = has_page;
       is_refusal_justified = is_refusal_justified || may_cache;
       if
       :: owner[path_file] == CACHING && MUTATION != CHANGE_KEEPS_OWNER ->
          owner[path_file] = (MUTATION == OUTDATED_OWNER_REMOVED -> ABSENT : OUTDATED);
          is_owner_synced = true
       :: else
       fi;
       lease = (lease == LOST_VALID && MUTATION != CHANGE_KEEPS_LOST_CACHE -> OUTDATED : lease) }
  :: atomic { lease != CACHING && path_file == 0 -> path_file = 1; is_refusal_justified = true }
  od
}
