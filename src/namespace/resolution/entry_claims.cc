#include "namespace/resolution/entry_claims.h"

#include "file_store/names.h"

namespace godwit::files {

names::DirectoryId GetRecordId(names::DirectoryId directory, std::string_view name) {
  if (name == kOwnEntryName) directory.key.name_hash = 1;
  return directory;
}

std::optional<EntryValue> EntryClaim::GetPreviousValue() const {
  const std::optional<names::Value>& value = claim_.GetPreviousValue();
  return value ? std::optional(decoder_->DecodeValue(*value)) : std::nullopt;
}

void EntryClaim::SetValue(const EntryValue& value) {
  if (IsCacheable(value.metadata)) claim_.SetValue(EncodeEntryValue(value));
}

Task<EntryClaim> EntryClaims::ClaimEntry(records::RecordKey directory, std::string stored_name,
                                         ClaimKind kind) {
  const names::DirectoryId record = GetRecordId({.key = directory}, stored_name);
  std::string key = FoldName(stored_name);
  EntryClaim claim;
  claim.claim_ = co_await names_.ClaimEntry(record, std::move(key), std::move(stored_name),
                                            kind == ClaimKind::kDirectory);
  claim.decoder_ = &decoder_;
  co_return claim;
}

}  // namespace godwit::files
