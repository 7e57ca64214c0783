#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include <absl/container/btree_map.h>

#include "persistent/store.h"

namespace godwit::persistent {

// Decides a sequence of transactions, each against `store` as the earlier ones change it.
// `store` must not change, and the transactions must exist, during the builder's lifetime.
class BatchBuilder {
 public:
  BatchBuilder(const Store& store, std::size_t max_data_size);

  // Returns kSuccess, kCompareFailed, or kInsufficientResources if the data would grow past
  // `max_data_size`. An ID that was decided before gets that outcome again, and has no effect.
  // A restore only gets its outcome here. A new ID gets `refusal`, if there is one.
  Status AddTransaction(const Transaction& transaction, std::optional<Status> refusal);

  // The batch has no outcome if every transaction was a repetition.
  Batch BuildBatch() &&;

 private:
  using Changes = absl::btree_map<std::string, const std::string*>;  // nullptr deletes the key.

  const std::string* FindValue(const std::string& stored_key) const;
  Status EvaluateCommit(const proto::DatabaseCommitRequest& commit);

  const Store& store_;
  const std::size_t max_data_size_;
  std::size_t reserved_size_;
  std::size_t ordinary_size_;
  Changes changes_;
  absl::btree_map<TransactionId, Status> outcomes_;
  Batch batch_;
};

}  // namespace godwit::persistent
