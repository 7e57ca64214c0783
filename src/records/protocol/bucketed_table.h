#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "records/record_key.h"

namespace godwit::records {

// A hash table of keys that, once it is large, has one partition per bucket. Its growth then never
// rehashes all entries at once, and a takeover reads only the buckets that move. An insertion
// invalidates the values' addresses. See journal/scale.md.
template <typename Value>
class BucketedTable {
 public:
  // Below it, the partitions' minimum sizes would take more memory than the entries.
  static constexpr std::size_t kSplitSize = 32'768;

  std::size_t GetSize() const { return size_; }
  bool Contains(const RecordKey& key) const { return Find(key) != nullptr; }

  const Value* Find(const RecordKey& key) const {
    if (size_ == 0) return nullptr;
    const Partition& partition = partitions_[GetIndex(key)];
    const auto entry = partition.find(key);
    return entry == partition.end() ? nullptr : &entry->second;
  }
  Value* Find(const RecordKey& key) { return const_cast<Value*>(std::as_const(*this).Find(key)); }

  Value& FindOrCreate(const RecordKey& key) {
    if (size_ == kSplitSize && !IsSplit()) Split();
    const auto [entry, is_new] = partitions_[GetIndex(key)].try_emplace(key);
    size_ += is_new ? 1 : 0;
    return entry->second;
  }

  // Returns false if `key` is absent.
  bool Erase(const RecordKey& key) {
    if (size_ == 0 || partitions_[GetIndex(key)].erase(key) == 0) return false;
    --size_;
    return true;
  }

  // In these two, `is_selected` takes a key and must depend only on its bucket. The other function
  // takes each selected key and its value, and must not change the table.
  void VisitEntries(const auto& is_selected, const auto& visitor) const {
    for (const Partition& partition : partitions_) {
      if (!MayHaveSelected(partition, is_selected)) continue;
      for (const auto& [key, value] : partition) {
        if (IsSplit() || is_selected(key)) visitor(key, value);
      }
    }
  }
  void EraseEntries(const auto& is_selected, const auto& should_erase) {
    for (Partition& partition : partitions_) {
      if (!MayHaveSelected(partition, is_selected)) continue;
      size_ -= boost::unordered::erase_if(partition, [&](const auto& entry) {
        return (IsSplit() || is_selected(entry.first)) && should_erase(entry.first, entry.second);
      });
    }
  }

 private:
  using Partition = boost::unordered_flat_map<RecordKey, Value>;

  bool IsSplit() const { return partitions_.size() > 1; }
  std::size_t GetIndex(const RecordKey& key) const { return IsSplit() ? GetBucketIndex(key) : 0; }

  bool MayHaveSelected(const Partition& partition, const auto& is_selected) const {
    return !partition.empty() && (!IsSplit() || is_selected(partition.begin()->first));
  }

  void Split() {
    std::vector<Partition> partitions(kBucketCount);
    for (auto& [key, value] : partitions_.front())
      partitions[GetBucketIndex(key)].emplace(key, std::move(value));
    partitions_ = std::move(partitions);
  }

  std::vector<Partition> partitions_ = std::vector<Partition>(1);
  std::size_t size_ = 0;
};

// For the `is_selected` of a BucketedTable.
inline constexpr auto kAllBuckets = [](const RecordKey& /*key*/) { return true; };

}  // namespace godwit::records
