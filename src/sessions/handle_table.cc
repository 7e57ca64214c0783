#include "sessions/handle_table.h"

#include <utility>

namespace godwit::sessions {
namespace {

// Estimates of memory, including the claim and the entry in the file's record.
constexpr std::size_t kHandleBytes = 768;
constexpr std::size_t kPathCopyCount = 2;
constexpr std::ptrdiff_t kLockBytes = 256;

}  // namespace

void HandleTable::Add(HandleId handle_id, files::Handle& handle, TreeId tree_id,
                      std::size_t path_size) {
  const auto byte_count = static_cast<std::uint32_t>(kHandleBytes + kPathCopyCount * path_size);
  handles_.emplace(handle_id,
                   Entry{.handle = &handle, .tree_id = tree_id, .byte_count = byte_count});
  charge_.Adjust(Resource::kHandles, 1);
  charge_.Adjust(Resource::kMemoryBytes, byte_count);
  handle_ids_by_tree_[tree_id].insert(handle_id);
}

files::Handle& HandleTable::Remove(HandleId handle_id) {
  const auto position = handles_.find(handle_id);
  const Entry entry = std::move(position->second);
  handles_.erase(position);
  if (const auto ids = handle_ids_by_tree_.find(entry.tree_id); ids != handle_ids_by_tree_.end()) {
    ids->second.erase(handle_id);
  }
  charge_.Adjust(Resource::kHandles, -1);
  charge_.Adjust(Resource::kMemoryBytes, -std::ptrdiff_t{entry.byte_count});
  ChargeLocks(-std::ptrdiff_t{entry.lock_count});
  return *entry.handle;
}

void HandleTable::AdjustLockCount(HandleId handle_id, std::ptrdiff_t difference) {
  if (const auto entry = handles_.find(handle_id); entry != handles_.end()) {
    entry->second.lock_count += static_cast<std::uint32_t>(difference);
    ChargeLocks(difference);
  }
}

void HandleTable::ChargeLocks(std::ptrdiff_t difference) {
  charge_.Adjust(Resource::kLocks, difference);
  charge_.Adjust(Resource::kMemoryBytes, difference * kLockBytes);
}

Result<files::HandleInfo> HandleTable::GetInfo(HandleId handle_id) const {
  const auto entry = handles_.find(handle_id);
  if (entry == handles_.end()) return Fail(Status::kFileClosed);
  return files_.GetHandleInfo(*entry->second.handle);
}

std::vector<HandleId> HandleTable::ListIds() const {
  std::vector<HandleId> handle_ids;
  handle_ids.reserve(handles_.size());
  for (const auto& [handle_id, entry] : handles_) handle_ids.push_back(handle_id);
  return handle_ids;
}

const files::Handle* HandleTable::Find(HandleId handle_id) const {
  const auto entry = handles_.find(handle_id);
  return entry == handles_.end() ? nullptr : entry->second.handle;
}

std::optional<TreeId> HandleTable::FindTreeId(HandleId handle_id) const {
  const auto entry = handles_.find(handle_id);
  return entry == handles_.end() ? std::nullopt : std::optional(entry->second.tree_id);
}

HandleTable::Entry* HandleTable::FindEntry(HandleId handle_id) {
  const auto entry = handles_.find(handle_id);
  return entry == handles_.end() ? nullptr : &entry->second;
}

std::shared_ptr<DurableHandle> HandleTable::FindDurable(HandleId handle_id) const {
  const auto entry = handles_.find(handle_id);
  return entry == handles_.end() ? nullptr : entry->second.durable;
}

std::size_t HandleTable::CountInTree(TreeId tree_id) const {
  const auto ids = handle_ids_by_tree_.find(tree_id);
  return ids == handle_ids_by_tree_.end() ? 0 : ids->second.size();
}

std::vector<HandleId> HandleTable::TakeIdsInTree(TreeId tree_id) {
  const auto& ids = handle_ids_by_tree_[tree_id];
  std::vector<HandleId> handle_ids(ids.begin(), ids.end());
  handle_ids_by_tree_.erase(tree_id);
  return handle_ids;
}

}  // namespace godwit::sessions
