#include "records/directories/entry_table.h"

#include <algorithm>

namespace godwit::names {
namespace {

// Beyond this, a directory's values are discarded and its names are kept.
constexpr std::size_t kMaxValueByteCount = std::size_t{48} << 20;
constexpr std::size_t kMaxInlineDestructionCount = 4096;

// Estimates, with the containers' overhead.
std::size_t GetNameSize(const std::string& key) { return 128 + 2 * key.size(); }
std::size_t GetValueSize(std::string_view info) { return 128 + info.size(); }

template <typename Container>
void DestroyContainer(Storage& storage, Container& container, std::size_t element_count) {
  auto destroy = [discarded = std::exchange(container, {})](FileSystem&) mutable {
    discarded = {};
  };
  if (element_count > kMaxInlineDestructionCount) storage.Submit(std::move(destroy), [] {});
}

}  // namespace

void EntryTable::Clear(std::uint64_t stamp) {
  DiscardValues();
  DestroyContainer(storage_, candidates_, candidates_.size());
  absence_suppliers_.clear();
  name_byte_count_ = 0;
  creation_stamp_ = stamp;
  scan_start_stamp_ = 0;
  scan_end_stamp_ = 0;
  has_seen_entry_ = false;
}

const EntryTable::Candidate* EntryTable::FindCandidate(const std::string& key) const {
  const auto entry = candidates_.find(key);
  return entry == candidates_.end() ? nullptr : &entry->second;
}

const EntryTable::CachedValue* EntryTable::FindValue(const Candidate* candidate) const {
  const bool has_value = candidate != nullptr && candidate->value_generation == value_generation_;
  return has_value ? &*candidate->value : nullptr;
}

bool EntryTable::IsUnchanged(const std::string& key, std::uint64_t stamp) const {
  const Candidate* candidate = FindCandidate(key);
  return candidate != nullptr && candidate->stamp <= stamp;
}

void EntryTable::InvalidateEntry(const std::string& key, std::string_view spelling,
                                 std::uint64_t stamp) {
  const auto [entry, is_new] = candidates_.try_emplace(key);
  if (is_new) name_byte_count_ += GetNameSize(key);
  Candidate& candidate = entry->second;
  AddSpelling(candidate.spellings, spelling);
  candidate.stamp = stamp;
  EraseValue(candidate);
}

void EntryTable::SetSpellings(const std::string& key, Spellings spellings, NodeId supplier) {
  const auto entry = candidates_.find(key);
  if (spellings == entry->second.spellings) return;
  absence_suppliers_.insert(supplier);
  if (spellings.empty()) {
    EraseEntry(entry);
  } else {
    entry->second.spellings = std::move(spellings);
  }
}

void EntryTable::SetValue(const std::string& key, const wire::Value& value,
                          std::uint64_t read_stamp, NodeId supplier) {
  const auto entry = candidates_.find(key);
  if (entry == candidates_.end()) return;
  Candidate& candidate = entry->second;
  if (values_.byte_count > kMaxValueByteCount) DiscardValues();
  EraseValue(candidate);
  const auto [permissions, is_new] = values_.permissions.insert(value.permissions());
  values_.byte_count += GetValueSize(value.info()) + (is_new ? permissions->size() : 0);
  candidate.value = values_.items.insert(values_.items.end(),
                                         {value.info(), &*permissions, read_stamp, supplier});
  candidate.value_generation = value_generation_;
  has_seen_entry_ = true;
}

// A scan returns every name that existed throughout it. Any other had a claim meanwhile, so its
// entry is claimed or has a later stamp than the scan, and loses no spelling here.
void EntryTable::MergeNames(const std::string& start_key, const wire::Request::StoreNames& names,
                            NodeId supplier, std::uint64_t stamp, ClaimPredicate is_claimed) {
  if (names.stamp() < creation_stamp_) return;
  const auto is_settled = [&](const Candidates::value_type& entry) {
    return entry.second.stamp <= names.stamp() && !is_claimed(entry.first);
  };
  auto entry = candidates_.lower_bound(start_key);
  const auto erase_entries_before = [&](const std::string* end_key) {
    while (entry != candidates_.end() && (end_key == nullptr || entry->first < *end_key)) {
      entry = is_settled(*entry) ? EraseEntry(entry) : std::next(entry);
    }
  };

  for (int index = 0; index < names.keys_size();) {
    const std::string& key = names.keys(index);
    // Nearly all names of a repeated scan are known.
    if (entry != candidates_.end() && entry->first == key && entry->second.spellings.size() == 1 &&
        entry->second.spellings.front() == names.spellings(index) &&
        (index + 1 == names.keys_size() || names.keys(index + 1) != key)) {
      ++index;
      ++entry;
      continue;
    }
    Spellings spellings;
    for (; index < names.keys_size() && names.keys(index) == key; ++index) {
      spellings.push_back(names.spellings(index));
    }
    erase_entries_before(&key);
    if (entry == candidates_.end() || entry->first != key) {
      entry = candidates_.emplace_hint(entry, key, Candidate{std::move(spellings), stamp});
      name_byte_count_ += GetNameSize(key);
    } else if (entry->second.spellings != spellings) {
      Spellings& known = entry->second.spellings;
      const bool is_replaced = is_settled(*entry);
      for (const std::string& spelling : spellings) {
        if (std::ranges::count(known, spelling) == 0) InvalidateEntry(key, spelling, stamp);
      }
      if (is_replaced) known = std::move(spellings);
    }
    ++entry;
  }

  has_seen_entry_ |= !names.keys().empty();
  absence_suppliers_.insert(supplier);
  if (!names.is_last()) return;
  erase_entries_before(nullptr);
  if (names.stamp() < scan_start_stamp_) return;
  scan_start_stamp_ = names.stamp();
  scan_end_stamp_ = stamp;
}

EntryTable::Candidates::iterator EntryTable::EraseEntry(Candidates::iterator entry) {
  EraseValue(entry->second);
  name_byte_count_ -= GetNameSize(entry->first);
  return candidates_.erase(entry);
}

void EntryTable::EraseValue(Candidate& candidate) {
  if (std::exchange(candidate.value_generation, 0) != value_generation_) return;
  values_.byte_count -= GetValueSize(candidate.value->info);
  values_.items.erase(candidate.value);
}

void EntryTable::DiscardValues() {
  ++value_generation_;
  DestroyContainer(storage_, values_, values_.items.size());
}

}  // namespace godwit::names
