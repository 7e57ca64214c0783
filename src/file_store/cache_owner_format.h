#pragma once

// The extended attribute in which a file lists its *cache owners*: the leases of Linux clients that
// have, or have had, write caching of it. It outlives every node, and follows the file's renames.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/wire_structure.h"
#include "effects/file_system.h"
#include "records/leases/lease_types.h"

namespace godwit::files {

// A handle's client keeps one of these. Any other value names an entry of the attribute.
inline constexpr std::uint32_t kNoGrantId = 0;       // It was opened without write caching.
inline constexpr std::uint32_t kInvalidGrantId = 1;  // Its cached writes are never valid.
inline constexpr int kGrantIdBitCount = 24;

// An owner announces its changes for a period, which ends at a deadline on the storage's clock.
// The period has slack at both ends, for a slow call and for coarse timestamps.
inline constexpr Duration kChangePeriod = 1s;
inline constexpr Duration kChangePeriodSlack = 500ms;

struct CacheOwner {
  enum class State : std::uint8_t {
    kCaching,   // No other client has changed the file since the grant.
    kClosed,    // Likewise, and the lease's handles left the file with `size` and that time.
    kFlushed,   // Its client has given up write caching, and has no cached writes.
    kOutdated,  // The file has changed while its client may have had cached writes.
  };

  // In `grant`: another client may have locked the file since. Release 0.4.0 then finds no match.
  static constexpr std::uint32_t kOtherLockFlag = 1U << 31;

  std::uint32_t GetGrantId() const { return grant & ~kOtherLockFlag; }

  records::Guid lease_key{};
  Le32 grant = kNoGrantId;
  State state = State::kCaching;
  // With kCaching: the deadline of its latest change period as a FILETIME, or zero if it has none.
  Le64 size_or_deadline = 0;
  Le64 modification_time = 0;  // A FILETIME. With kCaching, only one that a client has set.
};

// The oldest first. An absent or outdated entry refuses cached writes, so entries can be dropped.
class CacheOwnerList {
 public:
  // Ignores an incomplete entry.
  explicit CacheOwnerList(std::string_view value);
  std::string Encode() const;

  const CacheOwner* FindOwner(const records::Guid& key) const;
  // Returns true if an owner has a state of the file, or a change period.
  bool CanDetectDirectChange() const;
  // Returns the state of what the client of a lost handle with `grant_id` may have cached.
  records::LostCache GetLostCache(const records::Guid& key, std::uint32_t grant_id) const;
  // Returns true if no other client has locked the file since that grant.
  bool HasOnlyOwnLocks(const records::Guid& key, std::uint32_t grant_id) const;

  // For an open whose client has no outdated pages. Returns the grant ID, which is derived from
  // `seed` unless the lease's earlier handles are still valid.
  std::uint32_t AddOwner(const records::Guid& key, bool is_caching, std::uint64_t seed);
  void MarkFlushed(const records::Guid& key);
  void MarkClosed(const records::Guid& key, const FileMetadata& file);
  // For a modification time that a client has set without changing the data.
  void RecordTime(const FileMetadata& file);
  void RemoveOwner(const records::Guid& key);
  // Precedes a change of the data under the lease `key`, or without one.
  void RecordChange(const std::optional<records::Guid>& key);
  // Follows that. `time` is on the storage's clock. With `keeps_time`, the changes restore the
  // modification time that a client has set.
  void StartChangePeriod(const records::Guid& key, WallTime time, bool keeps_time);
  // Precedes a lock under the lease `key`, or without one.
  void RecordLock(const std::optional<records::Guid>& key);
  // Outdates the owners of a file that was changed directly on the storage.
  void DetectDirectChange(const FileMetadata& file);

 private:
  std::vector<CacheOwner> owners_;
};

}  // namespace godwit::files
