#include "persistent/validation.h"

#include <algorithm>
#include <vector>

#include "persistent/batch.h"

namespace godwit::persistent {
namespace {

RequestResult<> CheckLimit(std::string_view parameter, std::size_t value, std::size_t limit) {
  if (value <= limit) return {};
  return FailRequest(Status::kInvalidParameter, "{0}={1} is invalid; expected {0} <= {2}",
                     parameter, value, limit);
}

RequestResult<> CheckSizes(const proto::DatabaseCommitRequest& commit) {
  std::size_t total_size = 0;
  std::size_t max_key_size = 0;
  const auto add_operation = [&](std::string_view key, std::string_view value) {
    total_size += key.size() + value.size();
    max_key_size = std::max(max_key_size, key.size());
  };
  for (const auto& comparison : commit.comparisons()) {
    add_operation(comparison.key(), comparison.value());
  }
  for (const auto& put : commit.puts()) add_operation(put.key(), put.value());
  for (const std::string& key : commit.deletes()) add_operation(key, "");
  return CheckLimit("key_size", max_key_size, kMaxKeySize).and_then([&]() -> RequestResult<> {
    // The removal or renaming of an account must change every share that lists it at once.
    if (commit.database() == kReservedDatabase) return {};
    return CheckLimit("transaction_size", total_size, kMaxTransactionSize);
  });
}

RequestResult<> CheckKeysAreDistinct(const proto::DatabaseCommitRequest& commit) {
  std::vector<std::string_view> keys(commit.deletes().begin(), commit.deletes().end());
  std::ranges::sort(keys);
  // A repeated delete is not ambiguous.
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  for (const auto& put : commit.puts()) keys.push_back(put.key());
  std::ranges::sort(keys);
  const auto duplicate = std::ranges::adjacent_find(keys);
  if (duplicate == keys.end()) return {};
  return FailRequest(Status::kInvalidParameter,
                     "the transaction changes key={:?} twice; expected one put or delete per key",
                     *duplicate);
}

}  // namespace

RequestResult<> ValidateDatabaseName(std::string_view name) {
  const bool has_control_character =
      std::ranges::any_of(name, [](unsigned char byte) { return byte < 0x20 || byte == 0x7F; });
  if (!name.empty() && name.size() <= kMaxDatabaseNameSize && !has_control_character) return {};
  return FailRequest(Status::kInvalidParameter,
                     "database={:?} is invalid; expected 1 to {} bytes and no control character",
                     name.substr(0, kMaxDatabaseNameSize), kMaxDatabaseNameSize);
}

RequestResult<> ValidateTransactionId(std::string_view id) {
  if (id.size() == kTransactionIdSize) return {};
  return FailRequest(Status::kInvalidParameter, "the ID has size={}; expected {} random bytes",
                     id.size(), kTransactionIdSize);
}

RequestResult<> ValidateCommit(const proto::DatabaseCommitRequest& commit) {
  const int count = commit.comparisons_size() + commit.puts_size() + commit.deletes_size();
  return ValidateTransactionId(commit.transaction_id())
      .and_then([&] { return CheckLimit("operation_count", count, kMaxOperationCount); })
      .and_then([&] { return CheckSizes(commit); })
      .and_then([&] { return CheckKeysAreDistinct(commit); });
}

}  // namespace godwit::persistent
