#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "persistent/batch.h"

namespace godwit::persistent {

// What an entry counts toward Options::max_data_size: its bytes, and its overhead in memory.
inline std::size_t GetEntrySize(std::string_view stored_key, std::string_view value) {
  return stored_key.size() + value.size() + 64;
}

// The contents of all databases after one batch, in memory. Const methods are thread-safe. What
// they return is valid until the next change.
class Store {
 public:
  // Returns false to end the scan.
  using Visitor = absl::FunctionRef<bool(std::string_view key, const std::string& value)>;

  // Returns nullptr if the key is absent.
  const std::string* FindValue(const std::string& stored_key) const;
  // Visits, in order, the keys that begin with `prefix` and are greater than `start_after`.
  void ScanEntries(std::string_view database, std::string_view prefix,
                   std::optional<std::string_view> start_after, Visitor visitor) const;
  // Returns the ordinary databases that have a key and whose names follow `start_after`, in order.
  std::vector<std::string> ListDatabases(std::string_view start_after, std::size_t max_count) const;
  std::optional<Status> FindOutcome(TransactionId id) const;
  // Those whose outcomes are retained, oldest first.
  const std::deque<TransactionId>& GetTransactionIds() const { return outcome_order_; }

  const Batch::Position& GetPosition() const { return position_; }
  std::size_t GetDataSize(bool is_reserved) const {
    return is_reserved ? reserved_size_ : ordinary_size_;
  }
  std::size_t EstimateSnapshotSize() const {
    return reserved_size_ + ordinary_size_ + outcomes_.size() * 2 * kTransactionIdSize;
  }
  // Covers the entries, the outcomes and the position. O(1).
  std::uint64_t GetChecksum() const;

  // Ignores `erase_from`: the caller starts from CopyBelow, off the event loop.
  void ApplyBatch(const Batch& batch);

  // These take time proportional to the size of their result.
  Store CopyBelow(const std::string& stored_key) const;
  Batch ExportEntries() const;
  Batch ExportSnapshot() const;

 private:
  void PutEntry(const std::string& stored_key, const std::string& value);
  void EraseEntry(const std::string& stored_key);
  void AccountForEntry(std::string_view stored_key, std::string_view value, int sign);
  void RecordOutcome(TransactionId id, Status status);
  void ForgetOldestOutcome();

  absl::btree_map<std::string, std::string> entries_;
  // Not a hash table, whose growth would stall the event loop.
  absl::btree_map<TransactionId, Status> outcomes_;
  std::deque<TransactionId> outcome_order_;
  Batch::Position position_;
  std::size_t reserved_size_ = 0;
  std::size_t ordinary_size_ = 0;
  std::uint64_t hash_sum_ = 0;
};

}  // namespace godwit::persistent
