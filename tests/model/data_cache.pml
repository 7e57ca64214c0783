/* The validity of a node's cached file data (src/files/io/data_cache.h).
 *
 * One node caches one block of a file. Its two handles, which deny writing, open and close freely,
 * and it gains and loses read caching. A writer on another node or on this one claims the file's
 * entry, reserves the range, changes the block and releases both. The file's attributes never change,
 * as on storage with coarse times. The directory's master can lose its record. A stamp is reduced to
 * one bit: whether the master would still confirm it. One atomic step is one callback.
 *
 * Checked: a read from the cache returns what the storage has at that moment.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define NO_VERIFICATION 1
#define VERIFICATION_OUTLASTS_PERIOD 2
#define LOAD_OUTLASTS_PERIOD 3
#define STAMP_REPLACED_UNDER_DATA 4
#define STAMP_CONFIRMED_DURING_CLAIM 5
#define STAMP_SURVIVES_RECORD 6
#define PERIOD_SURVIVES_CLOSE 7
#define PERIOD_SURVIVES_BREAK 8
#define PERIOD_SURVIVES_LOCAL_WRITE 9
#define PERIOD_DURING_LOCAL_WRITE 10
#ifndef MUTATION
#define MUTATION 0
#endif

#define WRITE_COUNT 2
#define NO_DATA 255
#define IS_GUARDED (is_open[0] || is_open[1] || has_read_caching)

byte stored_value;
bool is_claimed;
bool is_writing_locally, is_writing_remotely;

/* The node. An ID of a period is reduced to one bit: whether that is the current period. */
bool is_open[2];
bool has_read_caching;
byte cached_value = NO_DATA;
bool is_data_in_period, is_step_in_period;
bool is_data_stamp_valid, is_latest_stamp_valid;

inline EndPeriod() { is_data_in_period = false; is_step_in_period = false }
inline InvalidateStamps() { is_data_stamp_valid = false; is_latest_stamp_valid = false }

active proctype Writer() {
  do
  :: atomic { stored_value < WRITE_COUNT -> is_claimed = true; InvalidateStamps() }
     if
     :: atomic { !IS_GUARDED -> is_writing_remotely = true }
     :: atomic {
          !is_open[0] && !is_open[1] -> is_writing_locally = true;
          if :: MUTATION != PERIOD_SURVIVES_LOCAL_WRITE -> EndPeriod() :: else fi
        }
     fi;
     stored_value++;
     atomic { is_writing_locally = false; is_writing_remotely = false }
     is_claimed = false
  :: break
  od
}

inline ChangeHandle(index) {
  if
  :: !is_open[index] && !is_writing_locally && !is_writing_remotely -> is_open[index] = true
  :: is_open[index] -> is_open[index] = false;
     if :: !IS_GUARDED && MUTATION != PERIOD_SURVIVES_CLOSE -> EndPeriod() :: else fi
  fi
}

active proctype Records() {
end:
  do
  :: atomic { ChangeHandle(0) }
  :: atomic { ChangeHandle(1) }
  :: atomic { !has_read_caching && !is_writing_remotely -> has_read_caching = true }
  :: atomic {
       has_read_caching -> has_read_caching = false;
       if :: !IS_GUARDED && MUTATION != PERIOD_SURVIVES_BREAK -> EndPeriod() :: else fi
     }
  :: atomic { /* The lookup of an open. */
       is_latest_stamp_valid = !is_claimed || MUTATION == STAMP_CONFIRMED_DURING_CLAIM;
       if
       :: MUTATION == STAMP_REPLACED_UNDER_DATA -> is_data_stamp_valid = is_latest_stamp_valid
       :: else
       fi
     }
  :: atomic { /* A new record knows no earlier claim. */
       if
       :: MUTATION == STAMP_SURVIVES_RECORD && !is_claimed -> is_data_stamp_valid = true
       :: else -> InvalidateStamps()
       fi
     }
  od
}

active proctype Reader() {
  bool is_confirmed;
  byte loaded_value;
end:
  do
  :: atomic {
       IS_GUARDED && (!is_writing_locally || MUTATION == PERIOD_DURING_LOCAL_WRITE) ->
       is_step_in_period = true;
       if
       :: cached_value == NO_DATA -> is_data_stamp_valid = is_latest_stamp_valid; goto load
       :: cached_value != NO_DATA && (is_data_in_period || MUTATION == NO_VERIFICATION) ->
          assert(cached_value == stored_value)
       :: else -> goto verify
       fi
     }
  od;
load:
  loaded_value = stored_value;
  atomic {
    if
    :: is_step_in_period || MUTATION == LOAD_OUTLASTS_PERIOD ->
       cached_value = loaded_value; is_data_in_period = true
    :: else
    fi;
    goto end
  }
verify:
  is_confirmed = is_data_stamp_valid;
  atomic {
    if
    :: !is_confirmed -> cached_value = NO_DATA
    :: else -> is_data_in_period = is_step_in_period || MUTATION == VERIFICATION_OUTLASTS_PERIOD
    fi;
    goto end
  }
}
