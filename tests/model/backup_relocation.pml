/* The backup of a handle whose record gets a new master (src/sessions/continuity/backup_sender.h).
 * guard_validation.pml has the rules by which that master accepts a reported guard.
 *
 * The substitute has the only backup. The new master joins or returns at any step, also between the
 * origin's failure and its death. The origin changes its handle twice. Until the death, the new
 * master can be suspected and return, and a view can change nothing about it. One atomic step is one
 * callback.
 *
 * Checked:
 * - No restoration lacks a change that was answered.
 * - The handle survives, unless its master is suspected after the substitute's backup has gone.
 *
 * Each value of MUTATION removes one rule, and must make the check fail.
 */

#define COPY_FOLLOWS_ANNOUNCEMENT 1
#define SUBSTITUTE_REMOVED_BEFORE_COMMIT 2
#define CHANGE_OMITS_SUBSTITUTE 3
#define CHANGE_REMOVES_SUBSTITUTE 4
#define MISSING_ANNOUNCEMENT_IGNORED 5
#define INACTIVE_MASTER_IGNORES_REPORTS 6
#define UNRELATED_VIEW_IS_ABSENCE 7
#ifndef MUTATION
#define MUTATION 0
#endif

/* Any other message is a version of the handle. A backup of version REMOVAL is none. */
#define REMOVAL 0
#define ANNOUNCEMENT 9
#define MAX_VERSION 3

chan to_master = [4] of { byte };
chan to_substitute = [4] of { byte };

/* The origin. */
byte version = 1, answered_version = 1;
bool knows_master, has_substitute = true, has_failed;

byte master_backup, substitute_backup = 1, message;
bool has_joined, has_announcement, is_active, is_committed, was_suspected, has_had_view;

inline remove_substitute() {
  has_substitute = false;
  to_substitute!REMOVAL
}

init {
end:
  do
  :: d_step { !has_joined -> has_joined = true }
  :: d_step {
      !has_failed && has_joined && !knows_master ->
      knows_master = true;
      if
      :: MUTATION == COPY_FOLLOWS_ANNOUNCEMENT -> to_master!ANNOUNCEMENT; to_master!version
      :: else -> to_master!version; to_master!ANNOUNCEMENT
      fi
    }
  :: d_step {
      !has_failed && knows_master && has_substitute &&
      (is_committed || MUTATION == SUBSTITUTE_REMOVED_BEFORE_COMMIT) -> remove_substitute()
    }
  :: d_step {
      !has_failed && version == answered_version && version < MAX_VERSION ->
      version++;
      if
      :: knows_master -> to_master!version
      :: else
      fi;
      if
      :: has_substitute && knows_master && MUTATION == CHANGE_REMOVES_SUBSTITUTE -> remove_substitute()
      :: has_substitute && (!knows_master || MUTATION != CHANGE_OMITS_SUBSTITUTE &&
                            MUTATION != CHANGE_REMOVES_SUBSTITUTE) -> to_substitute!version
      :: else
      fi
    }
  :: d_step {
      !has_failed && answered_version < version && len(to_master) == 0 && len(to_substitute) == 0 ->
      answered_version = version
    }
  :: d_step { !has_failed -> has_failed = true }

  /* A failed origin's messages can still arrive. */
  :: d_step {
      nempty(to_master) ->
      to_master?message;
      if
      :: message == ANNOUNCEMENT -> has_announcement = true
      :: else -> master_backup = message
      fi;
      message = 0
    }
  :: d_step { nempty(to_substitute) -> to_substitute?substitute_backup }
  /* A silent origin's complete bounds replace its announcement. */
  :: d_step { has_joined && !is_active && (has_announcement || has_failed) -> is_active = true }
  :: d_step { is_active && !is_committed -> is_committed = true }
  :: d_step { has_failed && is_active && !was_suspected -> was_suspected = true; is_active = false }
  :: d_step {
      !has_had_view ->
      has_had_view = true; is_active = is_active && MUTATION != UNRELATED_VIEW_IS_ABSENCE
    }

  /* The death. A master that may lack the backup rebuilds its buckets from the reports. */
  :: atomic {
      has_failed ->
      if
      :: has_joined && (has_announcement || MUTATION == MISSING_ANNOUNCEMENT_IGNORED) && is_active ->
        message = master_backup
      :: has_joined && !is_active && MUTATION == INACTIVE_MASTER_IGNORES_REPORTS -> message = REMOVAL
      :: else -> message = substitute_backup
      fi;
      assert(message >= answered_version ||
             (message == REMOVAL && was_suspected && substitute_backup == REMOVAL));
      break
    }
  od
}
