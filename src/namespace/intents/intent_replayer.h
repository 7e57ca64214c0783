#pragma once

#include "effects/environment.h"
#include "effects/storage.h"
#include "namespace/intents/intents.h"
#include "records/lock_service.h"

namespace godwit::files {

class ChangeReporter;
class EntryLocks;
class LinkRemover;
struct NamingJob;

// Describes `job` for IntentReplayer::RecoverRename.
proto::Intent MakeRenameIntent(const NamingJob& job);

// Makes one attempt to complete an unfinished intent. It takes the locks of the change, confirms
// that the intent has not ended, completes the change, and ends the intent.
class IntentReplayer {
 public:
  struct Services {
    Environment environment;
    Storage& storage;
    records::LockService& locks;
    EntryLocks& entry_locks;
    intent_log::IntentLog& intent_log;
    ChangeReporter& reporter;
    LinkRemover& remover;
  };

  explicit IntentReplayer(Services services) : services_(services) {}

  // Completes or undoes a rename that has stopped between two storage calls. With `can_undo`, the
  // old name or letter case stays if the storage fails to change it.
  Task<Status> RecoverRename(const UnfinishedIntent& unfinished, bool can_undo);

  // Makes the intent's link delete-pending unless it is, and removes it unless it has a handle.
  Task<Status> RestoreDeletion(const UnfinishedIntent& intent);
  // Returns kRetry while that is still needed.
  Task<Status> CheckDeletionIsRestored(const UnfinishedIntent& intent);

 private:
  Task<Status> EndCancelledDeletion(const UnfinishedIntent& intent);

  Services services_;
};

}  // namespace godwit::files
