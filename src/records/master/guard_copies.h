#pragma once

#include <map>

#include <absl/functional/function_ref.h>

#include "records/master/orphan_guard.h"

namespace godwit::records {

// The copies that this node *holds* of other masters' guards. A copy is valid for as long as it
// exists: each master of its record knows this holder, and withdraws the copy before a conflict.
// The only exception is the node that its PendingValidation names.
class GuardCopies {
 public:
  using Visitor = absl::FunctionRef<void(const RecordKey&, OrphanGuard&)>;

  void Add(const RecordKey& key, OrphanGuard guard) { copies_[{key, guard.id}] = std::move(guard); }
  void Remove(const RecordKey& key, std::uint64_t id) { copies_.erase({key, id}); }
  void Clear() { copies_.clear(); }
  const OrphanGuard* Find(const RecordKey& key, std::uint64_t id) const {
    const auto entry = copies_.find({key, id});
    return entry == copies_.end() ? nullptr : &entry->second;
  }

  void Visit(Visitor visitor) {
    for (auto& [id, guard] : copies_) visitor(id.first, guard);
  }
  void RemoveIf(absl::FunctionRef<bool(const RecordKey&, const OrphanGuard&)> is_selected) {
    std::erase_if(copies_,
                  [&](const auto& entry) { return is_selected(entry.first.first, entry.second); });
  }

 private:
  std::map<std::pair<RecordKey, std::uint64_t>, OrphanGuard> copies_;
};

}  // namespace godwit::records
