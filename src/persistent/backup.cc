#include "persistent/backup.h"

#include <algorithm>

#include "cluster_log/encoding.h"

namespace godwit::persistent {

std::string EncodeBackup(const Store& store) {
  return cluster_log::EncodeFile(store.ExportEntries().SerializeAsString());
}

// A snapshot file is accepted too, so only the mutations are used.
RequestResult<std::string> BuildReplacement(const std::string& backup, RestoreScope scope) {
  auto contents = cluster_log::DecodeFile(backup).and_then(DecodeBatch);
  if (!contents) {
    return FailRequest(Status::kInvalidParameter, "the backup file {}; nothing was restored",
                       contents.error());
  }
  Batch replacement;
  replacement.set_erase_from(
      std::string(scope == RestoreScope::kAllDatabases ? "" : kFirstOrdinaryKey));
  for (Batch::Mutation& mutation : *contents->mutable_mutations()) {
    if (mutation.key() >= replacement.erase_from()) {
      *replacement.add_mutations() = std::move(mutation);
    }
  }
  return replacement.SerializeAsString();
}

}  // namespace godwit::persistent
