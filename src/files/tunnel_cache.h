#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string_view>

#include "base/file_time.h"
#include "effects/scheduler.h"
#include "files/location.h"

namespace godwit::files {

// Remembers the creation times of the files whose names this node has recently removed, so that a
// file that takes such a name gets that time too (MS-FSA 2.1.1.2). A document then keeps its
// creation time through a save by rename, all of whose steps one node executes. So do its
// permissions, for the user who removed the name.
class TunnelCache {
 public:
  explicit TunnelCache(Scheduler& scheduler) : scheduler_(scheduler) {}

  void AddName(const Directory& directory, std::string_view name, FileTime creation_time,
               std::optional<FilePermissions> permissions, std::uint32_t uid);
  std::optional<FileTime> FindCreationTime(const Directory& directory, std::string_view name);
  std::optional<FilePermissions> FindPermissions(const Directory& directory, std::string_view name,
                                                 std::uint32_t uid);

 private:
  using Key = std::pair<records::RecordKey, std::uint64_t>;  // See MakeKey.

  struct Entry {
    FileTime creation_time;
    std::optional<FilePermissions> permissions;
    std::uint32_t uid = 0;
    std::size_t addition_count = 0;  // Its elements in `expiries_`.
  };

  static Key MakeKey(const Directory& directory, std::string_view name);
  void RemoveExpiredNames();

  Scheduler& scheduler_;
  std::map<Key, Entry> entries_;
  std::deque<std::pair<Time, Key>> expiries_;
};

}  // namespace godwit::files
