#include "persistent/backup.h"

#include <algorithm>

#include <fmt/format.h>
#include <xxhash.h>

#include "cluster_log/encoding.h"

namespace godwit::persistent {

std::string EncodeBackup(const Store& store) {
  return cluster_log::EncodeFile(store.ExportEntries().SerializeAsString());
}

// A snapshot file is accepted too, so only the mutations are used.
RequestResult<std::string> ExtractMutations(const std::string& backup, std::string_view first_key) {
  auto contents = cluster_log::DecodeFile(backup).and_then(DecodeBatch);
  // A log entry has the same envelope, and its fields can parse as those of a batch.
  if (contents && (contents->has_erase_from() ||
                   !Batch::GetReflection()->GetUnknownFields(*contents).empty())) {
    contents = Fail(std::string("is neither a backup nor a snapshot"));
  }
  if (!contents) {
    return FailRequest(Status::kInvalidParameter, "the backup file {}; nothing was restored",
                       contents.error());
  }
  Batch batch;
  for (Batch::Mutation& mutation : *contents->mutable_mutations()) {
    if (mutation.key() < first_key) continue;
    if (mutation.key() == BuildStoredKey(kReservedDatabase, kRetainedKey)) {
      const std::string& value = mutation.value();
      Batch::Mutation& copy = *batch.add_mutations();
      copy.set_key(BuildStoredKey(
          kReservedDatabase,
          fmt::format("{}{:x}", kRestoredPrefix, XXH3_64bits(value.data(), value.size()))));
      copy.set_value(value);
    }
    *batch.add_mutations() = std::move(mutation);
  }
  return batch.SerializeAsString();
}

}  // namespace godwit::persistent
