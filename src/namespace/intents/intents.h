#pragma once

// The intents of deletions, and of renames that take several storage calls. They let any node
// complete such a change after any number of failures; see NameRecovery.

#include <optional>
#include <vector>

#include "godwit/proto/files.pb.h"
#include "intent_log/intent_log.h"
#include "records/deletion_store.h"

namespace godwit::files {

// An intent whose change may be incomplete.
struct UnfinishedIntent {
  intent_log::IntentId id;
  proto::Intent content;
  std::optional<NodeId> writer;  // Absent for an orphan.
};

records::RecordKey GetFileKey(const proto::Intent& intent);

// Fails with kUnexpectedIoError, or with kObjectNameNotFound if the intent has ended.
Task<Status> ConfirmIntent(intent_log::IntentLog& log, const UnfinishedIntent& intent);

class DeletionIntents : public records::DeletionStore {
 public:
  DeletionIntents(spdlog::logger& logger, intent_log::IntentLog& log)
      : logger_(logger), log_(log) {}

  Task<Status> StoreDeletion(records::RecordKey key, const locking::LinkState& link) override;
  Task<Status> EndDeletion(records::RecordKey key, std::vector<locking::NameHash> names,
                           Version deletion_version) override;
  Task<Status> ForgetDeletion(records::RecordKey key, std::vector<locking::NameHash> names,
                              Version deletion_version) override;

 private:
  spdlog::logger& logger_;
  intent_log::IntentLog& log_;
};

}  // namespace godwit::files
