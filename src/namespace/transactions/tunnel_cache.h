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
// creation time through a save by rename. So do its permissions, for the user who removed the name.
// The entries follow the clients in a planned move, and removed_names.h replicates the private
// ones.
class TunnelCache {
 public:
  explicit TunnelCache(Scheduler& scheduler) : scheduler_(scheduler) {}

  // What the removal of a name implies for a file that the same user creates with it.
  enum class Removal : std::uint8_t {
    kFinal,   // That file is unrelated.
    kRename,  // It may be the next version.
    kBackup,  // It is the next version.
  };

  // The file that had a name.
  struct Predecessor {
    FileTime creation_time;
    std::optional<FilePermissions> permissions;
    std::uint32_t uid = 0;  // Of the user who removed the name.
    Removal removal = Removal::kFinal;
    bool is_private = false;                 // See IsPrivateFile.
    bool has_inherited_permissions = false;  // AddName sets this.
  };

  static constexpr Duration kLifetime = 15s;  // As on NTFS.

  // Returns true if the other nodes need the entry: it is private, or replaces a private one.
  bool AddName(const Directory& directory, std::string_view name, Predecessor predecessor);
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
  // Requires: AddName has just added the name.
  proto::handover::RemovedNames ExportName(const Directory& directory, std::string_view name);
  void ImportNames(const proto::handover::RemovedNames& message);

  // Keeps the private entries until the clients of a node that has just left can have reconnected.
  void ExtendPrivateNames();

 private:
  using Key = std::pair<records::RecordKey, std::uint64_t>;  // See MakeKey.

  struct Entry : Predecessor {
    Time removal_time;
    Time expiry_time;
    bool is_transit = false;
    // Until then, a deletion of the name keeps the effect of the rename that preceded it.
    Time retry_deadline = expiry_time;
    std::string encoded_permissions;  // Since its first export.
    std::size_t addition_count = 0;   // Its elements in `expiries_`.
  };

  static Key MakeKey(const Directory& directory, std::string_view name);
  static const std::string& GetEncodedPermissions(Entry& entry);
  void ExportEntry(const Key& key, const Entry& entry,
                   proto::handover::RemovedNames::Name& name) const;
  void AddEntry(const Key& key, Entry entry);
  void ScheduleExpiry(const Key& key, Entry& entry);
  const Entry* FindEntry(const Key& key);
  void RemoveExpiredNames();
  void EvictExcessNames();
  void RemoveFirstExpiry();
  void DecrementPrivateCount(const Entry& entry);

  Scheduler& scheduler_;
  std::map<Key, Entry> entries_;
  std::deque<std::pair<Time, Key>> expiries_;
  std::map<std::uint32_t, std::size_t> private_counts_;  // Of `entries_`, by UID.
  std::uint64_t added_count_ = 0;  // Of the elements that `expiries_` has ever had.
};

}  // namespace godwit::files
