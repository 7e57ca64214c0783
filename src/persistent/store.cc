#include "persistent/store.h"

#include <algorithm>
#include <array>

#include <xxhash.h>

namespace godwit::persistent {
namespace {

std::uint64_t HashIntegers(const std::array<std::uint64_t, 3>& values) {
  return XXH3_64bits(values.data(), sizeof(values));
}

std::uint64_t HashOutcome(TransactionId id, Status status) {
  return HashIntegers({id.first, id.second, static_cast<std::uint64_t>(status)});
}

}  // namespace

const std::string* Store::FindValue(const std::string& stored_key) const {
  const auto entry = entries_.find(stored_key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void Store::ScanEntries(std::string_view database, std::string_view prefix,
                        std::optional<std::string_view> start_after, Visitor visitor) const {
  const std::string stored_prefix = BuildStoredKey(database, prefix);
  auto entry = start_after && *start_after >= prefix
                   ? entries_.upper_bound(BuildStoredKey(database, *start_after))
                   : entries_.lower_bound(stored_prefix);
  for (; entry != entries_.end() && entry->first.starts_with(stored_prefix); ++entry) {
    if (!visitor(std::string_view(entry->first).substr(database.size() + 1), entry->second)) break;
  }
}

std::vector<std::string> Store::ListDatabases(std::string_view start_after,
                                              std::size_t max_count) const {
  std::vector<std::string> names;
  while (names.size() < max_count) {
    const auto entry = entries_.lower_bound(std::string(start_after) + '\x01');
    if (entry == entries_.end()) break;
    start_after = names.emplace_back(entry->first, 0, entry->first.find('\0'));
  }
  return names;
}

std::optional<Status> Store::FindOutcome(TransactionId id) const {
  const auto outcome = outcomes_.find(id);
  return outcome == outcomes_.end() ? std::nullopt : std::optional(outcome->second);
}

std::uint64_t Store::GetChecksum() const {
  return hash_sum_ + HashIntegers({position_.index(), position_.writer(), position_.log_size()});
}

void Store::ApplyBatch(const Batch& batch) {
  for (const Batch::Mutation& mutation : batch.mutations()) {
    if (mutation.has_value()) {
      PutEntry(mutation.key(), mutation.value());
    } else {
      EraseEntry(mutation.key());
    }
  }
  for (const Batch::Outcome& outcome : batch.outcomes()) {
    RecordOutcome(GetTransactionId(outcome), Status{outcome.status()});
  }
  while (outcome_order_.size() > GetRetainedOutcomeCount(batch)) ForgetOldestOutcome();
  position_ = batch.position();
}

Store Store::CopyBelow(const std::string& stored_key) const {
  Store copy;
  for (const auto& [key, value] : entries_) {
    if (key >= stored_key) break;
    copy.PutEntry(key, value);
  }
  for (const TransactionId& id : outcome_order_) copy.RecordOutcome(id, outcomes_.at(id));
  copy.position_ = position_;
  return copy;
}

Batch Store::ExportEntries() const {
  Batch batch;
  batch.set_format_version(kBatchFormatVersion);
  for (const auto& [key, value] : entries_) {
    Batch::Mutation& mutation = *batch.add_mutations();
    mutation.set_key(key);
    mutation.set_value(value);
  }
  return batch;
}

Batch Store::ExportSnapshot() const {
  Batch batch = ExportEntries();
  for (const TransactionId& id : outcome_order_) {
    *batch.add_outcomes() = BuildOutcome(id, outcomes_.at(id));
  }
  batch.set_retained_outcome_count(outcome_order_.size());
  *batch.mutable_position() = position_;
  return batch;
}

void Store::PutEntry(const std::string& stored_key, const std::string& value) {
  const auto [entry, is_new] = entries_.try_emplace(stored_key);
  if (!is_new) AccountForEntry(stored_key, entry->second, -1);
  // Assignment would keep the capacity of a larger previous value.
  std::string(value).swap(entry->second);
  AccountForEntry(stored_key, value, 1);
}

void Store::EraseEntry(const std::string& stored_key) {
  const auto entry = entries_.find(stored_key);
  if (entry == entries_.end()) return;
  AccountForEntry(stored_key, entry->second, -1);
  entries_.erase(entry);
}

void Store::AccountForEntry(std::string_view stored_key, std::string_view value, int sign) {
  const std::uint64_t key_hash = XXH3_64bits(stored_key.data(), stored_key.size());
  hash_sum_ += sign * XXH3_64bits_withSeed(value.data(), value.size(), key_hash);
  std::size_t& size = IsReservedKey(stored_key) ? reserved_size_ : ordinary_size_;
  size += sign * GetEntrySize(stored_key, value);
}

void Store::RecordOutcome(TransactionId id, Status status) {
  if (!outcomes_.emplace(id, status).second) return;
  outcome_order_.push_back(id);
  hash_sum_ += HashOutcome(id, status);
}

void Store::ForgetOldestOutcome() {
  const auto oldest = outcomes_.find(outcome_order_.front());
  hash_sum_ -= HashOutcome(oldest->first, oldest->second);
  outcomes_.erase(oldest);
  outcome_order_.pop_front();
}

}  // namespace godwit::persistent
