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

struct CacheOwner {
  enum class State : std::uint8_t {
    kCaching,   // No other client has changed the file since the grant.
    kClosed,    // Likewise, and the lease's handles left the file with `size` and that time.
    kFlushed,   // Its client has given up write caching, and has no cached writes.
    kOutdated,  // The file has changed while its client may have had cached writes.
  };

  records::Guid lease_key{};
  Le32 grant_id = kNoGrantId;
  State state = State::kCaching;
  Le64 size = 0;
  Le64 modification_time = 0;  // A FILETIME.
};

// The oldest first. An absent or outdated entry refuses cached writes, so entries can be dropped.
class CacheOwnerList {
 public:
  // Ignores an incomplete entry.
  explicit CacheOwnerList(std::string_view value);
  std::string Encode() const;

  const CacheOwner* FindOwner(const records::Guid& key) const;
  bool HasClosedOwner() const;
  // Returns the state of what the client of a lost handle with `grant_id` may have cached.
  records::LostCache GetLostCache(const records::Guid& key, std::uint32_t grant_id) const;

  // For an open whose client has no outdated pages. Returns the grant ID, which is derived from
  // `seed` unless the lease's earlier handles are still valid.
  std::uint32_t AddOwner(const records::Guid& key, bool is_caching, std::uint64_t seed);
  void MarkFlushed(const records::Guid& key);
  void MarkClosed(const records::Guid& key, const FileMetadata& file);
  // For a modification time that a client has set without changing the data.
  void UpdateClosedOwners(const FileMetadata& file);
  void RemoveOwner(const records::Guid& key);
  // Precedes a change of the data under the lease `key`, or without one.
  void RecordChange(const std::optional<records::Guid>& key);
  // Outdates the closed owners of a file that was changed directly on the storage.
  void DetectDirectChange(const FileMetadata& file);

 private:
  std::vector<CacheOwner> owners_;
};

}  // namespace godwit::files
