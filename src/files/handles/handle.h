#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include <boost/intrusive/list.hpp>

#include "file_store/metadata.h"
#include "file_store/tree.h"
#include "file_store/types.h"
#include "files/descriptors/cached_descriptor.h"
#include "records/lock_service.h"

namespace godwit::files {

struct HandleGroup;

// What a handle of a named stream has in addition; see streams.h.
struct StreamState {
  records::HandleClaim* claim = nullptr;
  std::string name;                       // As stored.
  AccessMask access = AccessMask::kNone;  // The rights to the stream's data, and kDelete.
  locking::Access share = locking::Access::kAll;
  bool is_delete_on_close = false;
  std::uint64_t change_count = 0;
  std::uint64_t synced_change_count = 0;

  bool IsDirty() const { return synced_change_count < change_count; }
};

// A node can have millions, so size matters. Once a handle is flushed and idle, it depends on this
// node only through `tree` and `claim`. HandleTransfer copies the other fields.
struct Handle : boost::intrusive::list_base_hook<> {
  TreePointer tree;
  records::HandleClaim* claim = nullptr;
  FileIdentity identity;
  // Null-terminated and relative to the tree's root. The names in the link state supersede it.
  std::unique_ptr<char[]> opened_path;
  HandleGroup* group = nullptr;  // Of the directory of `opened_path`.
  std::unique_ptr<CachedDescriptor> cached_descriptor;
  // The modification time that its client has set, and that its writes must not change.
  std::unique_ptr<FileTime> fixed_modification_time;
  std::unique_ptr<StreamState> stream;
  // When its open began to compare the path on the storage, if `is_for_one_request`. A move
  // does not copy it, which only repeats that comparison.
  Time path_check_time = Time::min();
  records::LeaseTag parent_lease{};
  AccessMask access = AccessMask::kNone;
  Status sync_status = Status::kSuccess;  // The first failure; see LostWrites.
  std::uint32_t call_count = 0;           // Calls in progress, except pending locks.
  std::uint32_t io_count = 0;             // Those of them that read or write.
  locking::Access share = locking::Access::kAll;
  bool is_directory = false;
  bool is_delete_on_close = false;
  bool is_write_through = false;
  bool is_modified = false;  // It created or wrote the file.
  bool is_name_durable = false;
  bool is_special_file : 1 = false;  // Neither a regular file nor a directory; it has no data.
  bool has_set_delete_pending : 1 = false;
  bool is_publishing : 1 = false;
  bool is_opening : 1 = false;
  bool is_unlocking : 1 = false;
  bool is_abandoned : 1 = false;
  bool is_closing : 1 = false;
  // Its own close reports the outcome of its deletion, on which no other client relies.
  bool is_only_deleter : 1 = false;
  // Its latest rename has failed, but may have taken effect.
  bool has_unconfirmed_rename : 1 = false;
  // It serves one request by path, which must not follow another request's rename. That request
  // gets kFileClosed if its path may have another file, and must be opened again.
  bool is_bound_to_name : 1 = false;
  // Its client has changed data since its last flush or rename. The daemon may have synced that.
  bool has_unflushed_changes : 1 = false;
  // Its client has changed times or attributes since its last flush. A move syncs them first.
  bool has_unsynced_attributes : 1 = false;
  bool has_created_file : 1 = false;
  bool is_for_one_request : 1 = false;  // See OpenOptions. A move does not copy it either.
  // With both of these, its changes need no CacheOwners::PrepareChange.
  bool has_checked_cache_owners : 1 = false;
  bool has_prepared_attributes : 1 = false;  // See DependsOnModificationTime.
};

static_assert(sizeof(Handle) <= 128);

// For Handle::opened_path.
inline std::unique_ptr<char[]> CopyPath(std::string_view path) {
  auto copy = std::make_unique<char[]>(path.size() + 1);
  path.copy(copy.get(), path.size());
  return copy;
}

constexpr locking::Access GetAccessClasses(AccessMask mask) {
  using enum AccessMask;
  using locking::Access;
  return (HasAny(mask, kReadData | kExecute) ? Access::kRead : Access::kNone) |
         (HasAny(mask, kWriteData | kAppendData) ? Access::kWrite : Access::kNone) |
         (HasAny(mask, kDelete) ? Access::kDelete : Access::kNone) |
         (HasAny(mask, kStreamData) ? Access::kStream : Access::kNone);
}

constexpr OpenMode GetOpenMode(locking::Access access) {
  const bool can_read = HasAny(access, locking::Access::kRead);
  if (!HasAny(access, locking::Access::kWrite)) return can_read ? OpenMode::kRead : OpenMode::kPath;
  return can_read ? OpenMode::kReadWrite : OpenMode::kWrite;
}

inline records::RecordKey GetFileKey(const Handle& handle) {
  return records::MakeFileKey(handle.tree->options.file_system_id, handle.identity.inode);
}

inline JobKey GetJobKey(const Handle& handle) {
  return MakeFileJobKey(handle.tree->options.file_system_id, handle.identity.inode);
}

// These two concern the data that the handle's client reads and locks: the file's, or a stream's.
inline AccessMask GetDataAccess(const Handle& handle) {
  return handle.stream ? handle.stream->access : handle.access;
}
inline records::HandleClaim& GetDataClaim(const Handle& handle) {
  return *(handle.stream ? handle.stream->claim : handle.claim);
}

inline bool HasAccess(const Handle& handle, locking::Access classes) {
  return HasAny(GetAccessClasses(handle.access), classes);
}

// A share's root can be opened with delete access, but neither deleted nor renamed.
inline bool CanRemoveName(const Handle& handle) {
  return HasAccess(handle, locking::Access::kDelete) && handle.opened_path[0] != '\0';
}

}  // namespace godwit::files
