#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string_view>

#include "base/file_time.h"
#include "effects/scheduler.h"
#include "files/location.h"
#include "godwit/proto/handover.pb.h"

namespace godwit::files {

// Remembers the creation times of the files whose names this node has recently removed, so that a
// file that takes such a name gets that time too (MS-FSA 2.1.1.2). A document then keeps its
// creation time through a save by rename. So do its permissions, for the user who removed the name.
// The entries follow the clients in a planned move.
class TunnelCache {
 public:
  explicit TunnelCache(Scheduler& scheduler) : scheduler_(scheduler) {}

  // The file that had a name.
  struct Predecessor {
    FileTime creation_time;
    std::optional<FilePermissions> permissions;
    std::uint32_t uid = 0;    // Of the user who removed the name.
    bool has_backup = false;  // It was renamed to a backup's name in the same directory.
    bool has_inherited_permissions = false;  // AddName sets this.
  };

  static bool IsBackupName(std::string_view name);

  void AddName(const Directory& directory, std::string_view name, Predecessor predecessor);
  // Notes that a file has got the name by a rename that was no save. If the name is a temporary
  // one, that file counts as no document until its permissions change.
  void AddTransitName(const Directory& directory, std::string_view name,
                      std::optional<FilePermissions> permissions);
  std::optional<FileTime> FindCreationTime(const Directory& directory, std::string_view name);
  // Returns null unless the user has removed the name, and its file's permissions are known. The
  // result is valid until the next call.
  const Predecessor* FindDocument(const Directory& directory, std::string_view name,
                                  std::uint32_t uid);

  // Appends a bounded number of the names after the first `exported_count` that this cache has ever
  // had, and advances that count.
  void ExportNames(std::uint64_t& exported_count, proto::handover::RemovedNames& message);
  void ImportNames(const proto::handover::RemovedNames& message);

 private:
  using Key = std::pair<records::RecordKey, std::uint64_t>;  // See MakeKey.

  struct Entry : Predecessor {
    Time expiry_time;
    bool is_transit = false;
    std::string encoded_permissions;  // Since its first export.
    std::size_t addition_count = 0;   // Its elements in `expiries_`.
  };

  static Key MakeKey(const Directory& directory, std::string_view name);
  void AddEntry(const Key& key, Entry entry);
  const Entry* FindEntry(const Key& key);
  void RemoveExpiredNames();

  Scheduler& scheduler_;
  std::map<Key, Entry> entries_;
  std::deque<std::pair<Time, Key>> expiries_;
  std::uint64_t added_count_ = 0;  // Of the elements that `expiries_` has ever had.
};

}  // namespace godwit::files
