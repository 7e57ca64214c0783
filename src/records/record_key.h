#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "locking/link.h"

namespace godwit::records {

// Identifies a file's record or a name lock on every node.
struct RecordKey {
  std::uint64_t inode = 0;
  std::uint32_t file_system_id = 0;  // Configured, because st_dev differs between hosts.
  std::uint32_t name_hash = 0;       // Zero for a file's record.

  friend auto operator<=>(const RecordKey&, const RecordKey&) = default;
};

constexpr RecordKey MakeFileKey(std::uint32_t file_system_id, std::uint64_t inode) {
  return {.inode = inode, .file_system_id = file_system_id};
}

// Different names in one directory can have equal keys. A caller that needs several name locks
// sorts the keys and removes duplicates.
constexpr RecordKey MakeNameKey(std::uint32_t file_system_id, std::uint64_t parent_inode,
                                locking::NameHash name) {
  return {.inode = parent_inode,
          .file_system_id = file_system_id,
          .name_hash = static_cast<std::uint32_t>(name) | 1U};
}

// Equal on every node and in every release, because it selects the location master.
std::size_t hash_value(const RecordKey& key);

// A bucket is the unit that moves between masters; see BucketMap.
inline constexpr std::size_t kBucketCount = 8192;
inline std::size_t GetBucketIndex(const RecordKey& key) { return hash_value(key) % kBucketCount; }

}  // namespace godwit::records
