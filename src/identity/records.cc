#include "identity/records.h"

namespace godwit::identity {

proto::DatabaseCommitRequest Records::BuildCommit(const std::string& transaction_id) && {
  proto::DatabaseCommitRequest commit;
  commit.set_transaction_id(transaction_id);
  commit.set_database(std::string(persistent::kReservedDatabase));
  for (const Table<proto::IdentitySettings> table : {kSettings, kAdditions}) {
    proto::DatabaseCommitRequest::Comparison& comparison = *commit.add_comparisons();
    comparison.set_key(table.BuildKey(""));
    if (const std::string* value = FindStoredValue(comparison.key())) comparison.set_value(*value);
  }
  const auto table = is_additive_ && !invalidates_tokens_ ? kAdditions : kSettings;
  proto::IdentitySettings settings = FindRecord(table, "").value_or(proto::IdentitySettings());
  settings.set_revision(transaction_id);
  if (invalidates_tokens_) settings.set_token_revision(transaction_id);
  PutRecord(table, "", settings);
  for (auto& [key, value] : changes_) {
    if (value) {
      proto::DatabaseEntry& put = *commit.add_puts();
      put.set_key(key);
      put.set_value(std::move(*value));
    } else {
      commit.add_deletes(key);
    }
  }
  return commit;
}

const std::string* Records::FindStoredValue(const std::string& key) const {
  return store_.FindValue(persistent::BuildStoredKey(persistent::kReservedDatabase, key));
}

const std::string* Records::FindValue(const std::string& key) const {
  const auto change = changes_.find(key);
  if (change == changes_.end()) return FindStoredValue(key);
  return change->second ? &*change->second : nullptr;
}

}  // namespace godwit::identity
