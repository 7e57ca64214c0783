#include "persistent/batch_builder.h"

namespace godwit::persistent {

BatchBuilder::BatchBuilder(const Store& store, std::size_t max_data_size)
    : store_(store),
      max_data_size_(max_data_size),
      reserved_size_(store.GetDataSize(/*is_reserved=*/true)),
      ordinary_size_(store.GetDataSize(/*is_reserved=*/false)) {}

// Failures are recorded too: otherwise a delayed copy of a transaction could succeed after its
// client was told that it had failed.
Status BatchBuilder::AddTransaction(const Transaction& transaction, std::optional<Status> refusal) {
  const TransactionId id = GetTransactionId(transaction);
  if (const auto status = store_.FindOutcome(id)) return *status;
  const auto [outcome, is_new] = outcomes_.try_emplace(id);
  if (is_new) {
    outcome->second = refusal ? *refusal : EvaluateCommit(transaction.commit());
    *batch_.add_outcomes() = BuildOutcome(id, outcome->second);
  }
  return outcome->second;
}

Batch BatchBuilder::BuildBatch() && {
  batch_.set_format_version(kBatchFormatVersion);
  for (const auto& [key, value] : changes_) {
    Batch::Mutation& mutation = *batch_.add_mutations();
    mutation.set_key(key);
    if (value != nullptr) mutation.set_value(*value);
  }
  return std::move(batch_);
}

const std::string* BatchBuilder::FindValue(const std::string& stored_key) const {
  const auto change = changes_.find(stored_key);
  return change == changes_.end() ? store_.FindValue(stored_key) : change->second;
}

Status BatchBuilder::EvaluateCommit(const proto::DatabaseCommitRequest& commit) {
  const std::string& database = commit.database();
  for (const auto& comparison : commit.comparisons()) {
    const std::string* value = FindValue(BuildStoredKey(database, comparison.key()));
    const bool is_equal = comparison.has_value() ? value != nullptr && *value == comparison.value()
                                                 : value == nullptr;
    if (!is_equal) return Status::kCompareFailed;
  }

  Changes changes;
  for (const auto& put : commit.puts()) changes[BuildStoredKey(database, put.key())] = &put.value();
  for (const std::string& key : commit.deletes()) changes[BuildStoredKey(database, key)] = nullptr;

  std::size_t& size = database == kReservedDatabase ? reserved_size_ : ordinary_size_;
  std::size_t new_size = size;
  for (const auto& [key, value] : changes) {
    if (const std::string* previous = FindValue(key)) new_size -= GetEntrySize(key, *previous);
    if (value != nullptr) new_size += GetEntrySize(key, *value);
  }
  if (new_size > max_data_size_ && new_size > size) return Status::kInsufficientResources;

  size = new_size;
  for (const auto& [key, value] : changes) changes_[key] = value;
  return Status::kSuccess;
}

}  // namespace godwit::persistent
