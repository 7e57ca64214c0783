#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "files/file_service.h"
#include "sessions/handle_extension.h"
#include "sessions/ids.h"
#include "sessions/requests/node_budget.h"

namespace godwit::sessions {

struct DurableHandle;

// The open handles of one session. It charges them and their locks to the user.
class HandleTable {
 public:
  // The audit log gets each kind once per handle, and none after a later one.
  enum class Change : std::uint8_t { kNone, kAttributes, kData };

  struct Entry {
    files::Handle* handle = nullptr;
    TreeId tree_id{};
    Change audited_change = Change::kNone;  // In this node's log.
    std::uint32_t lock_count = 0;           // Held and requested.
    std::uint32_t byte_count = 0;           // Charged for the handle itself.
    // Its requests that are connecting its tree again. Later ones must not overtake them.
    std::uint32_t tree_lookup_count = 0;
    std::unique_ptr<HandleExtension> extension;
    std::shared_ptr<DurableHandle> durable;
  };
  using Entries = boost::unordered_flat_map<HandleId, Entry>;

  // The IDs that it allocates follow `last_id`.
  HandleTable(const files::FileService& files, ResourceCharge& charge, std::uint64_t last_id)
      : files_(files), charge_(charge), last_id_(last_id) {}

  // Also for a handle that the front end keeps itself.
  HandleId AllocateId() { return HandleId{++last_id_}; }
  std::uint64_t GetLastId() const { return last_id_; }
  void SetLastId(std::uint64_t last_id) { last_id_ = last_id; }

  void Add(HandleId handle_id, files::Handle& handle, TreeId tree_id, std::size_t path_size);
  files::Handle& Remove(HandleId handle_id);
  // Does nothing if the handle is closed: its removal has subtracted all of its locks.
  void AdjustLockCount(HandleId handle_id, std::ptrdiff_t difference);

  bool Contains(HandleId handle_id) const { return handles_.contains(handle_id); }
  bool HasTreeLookup(HandleId handle_id) const {
    const auto entry = handles_.find(handle_id);
    return entry != handles_.end() && entry->second.tree_lookup_count > 0;
  }
  std::size_t GetCount() const { return handles_.size(); }
  std::size_t CountInTree(TreeId tree_id) const;
  std::size_t GetLockCount() const { return charge_.GetAmount(Resource::kLocks); }
  const Entries& GetEntries() const { return handles_; }
  std::vector<HandleId> ListIds() const;  // In any order.
  // For a disconnect. The handles stay open, but no longer count as those of `tree_id`.
  std::vector<HandleId> TakeIdsInTree(TreeId tree_id);

  // Requires: the handle is open. Add and Remove invalidate the reference.
  Entry& GetEntry(HandleId handle_id) { return handles_.at(handle_id); }
  // These return null if the handle is not open.
  Entry* FindEntry(HandleId handle_id);
  const files::Handle* Find(HandleId handle_id) const;
  std::shared_ptr<DurableHandle> FindDurable(HandleId handle_id) const;
  std::optional<TreeId> FindTreeId(HandleId handle_id) const;
  // Creates the extension at its first use.
  template <typename Extension>
  Extension* FindExtension(HandleId handle_id) {
    Entry* const entry = FindEntry(handle_id);
    if (entry == nullptr) return nullptr;
    if (!entry->extension) entry->extension = std::make_unique<Extension>();
    return static_cast<Extension*>(entry->extension.get());
  }
  Result<files::HandleInfo> GetInfo(HandleId handle_id) const;

 private:
  void ChargeLocks(std::ptrdiff_t difference);

  const files::FileService& files_;
  ResourceCharge& charge_;
  std::uint64_t last_id_;
  Entries handles_;
  // Indexes `handles_`, so that a disconnect costs no more than its own handles.
  boost::unordered_flat_map<TreeId, boost::unordered_flat_set<HandleId>> handle_ids_by_tree_;
};

}  // namespace godwit::sessions
