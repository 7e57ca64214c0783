#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string_view>

#include "base/file_time.h"
#include "effects/scheduler.h"
#include "file_store/location.h"
#include "godwit/proto/handover.pb.h"

namespace godwit::files {

// Remembers the creation times of the files whose names this node has recently removed, so that a
// file that takes such a name gets that time too (MS-FSA 2.1.1.2). A document then keeps its
// creation time through a save by rename. The entries follow the clients in a planned move.
class TunnelCache {
 public:
  explicit TunnelCache(Scheduler& scheduler) : scheduler_(scheduler) {}

  void AddName(const Directory& directory, std::string_view name, FileTime creation_time);
  std::optional<FileTime> FindCreationTime(const Directory& directory, std::string_view name);
  // Also true for a temporary name, which passes on no creation time.
  bool HasName(const Directory& directory, std::string_view name) {
    return FindEntry(directory, name) != nullptr;
  }

  // Appends a bounded number of the names after the first `exported_count` that this cache has ever
  // had, and advances that count.
  void ExportNames(std::uint64_t& exported_count, proto::handover::RemovedNames& message);
  void ImportNames(const proto::handover::RemovedNames& message);

 private:
  using Key = std::pair<records::RecordKey, std::uint64_t>;  // A directory, and a name's hash.

  struct Entry {
    FileTime creation_time;
    Time expiry_time;
    std::size_t addition_count = 0;  // Its elements in `expiries_`.
  };

  const Entry* FindEntry(const Directory& directory, std::string_view name);
  void AddEntry(const Key& key, FileTime creation_time, Time expiry_time);
  void RemoveOldNames();

  Scheduler& scheduler_;
  std::map<Key, Entry> entries_;
  std::deque<std::pair<Time, Key>> expiries_;
  std::uint64_t added_count_ = 0;  // Of the elements that `expiries_` has ever had.
};

}  // namespace godwit::files
