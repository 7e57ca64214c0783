#pragma once

// Linux follows a failed reconnection with a new open, and sends its cached pages through that.
// They would replace another client's save, and no node may have survived that knows of them. So
// the client keeps the evidence: a *cache tag* in each FileId, which its reconnection presents.

#include <cstdint>
#include <initializer_list>

#include "file_store/types.h"
#include "records/leases/lease_table.h"

namespace godwit::sessions {

// Any other value is the tag of a file's state in which the handle's cached writes were valid.
inline constexpr std::uint32_t kNoWriteCachingTag = 0;
inline constexpr std::uint32_t kUnknownStateTag = 1;
// A change within one tick of the storage's clock can leave the change time as it is.
inline constexpr Duration kMaxClockTick = 20ms;

inline constexpr int kCacheTagBitCount = 24;

// Clients keep tags across upgrades, so the hash is fixed.
inline std::uint32_t HashIntegers(std::initializer_list<std::uint64_t> values) {
  constexpr std::uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  std::uint64_t hash = 0;
  for (const std::uint64_t value : values) {
    hash = (hash ^ value) * kMultiplier;
    hash ^= hash >> 32;
  }
  return static_cast<std::uint32_t>(hash * kMultiplier >> 32);
}

// Returns the tag of the file's state.
inline std::uint32_t HashFileState(const files::FileInfo& file) {
  const std::uint32_t hash = HashIntegers(
      {file.inode, file.size, static_cast<std::uint64_t>(file.change_time.GetTotalNanoseconds())});
  return std::max(hash >> (32 - kCacheTagBitCount), kUnknownStateTag + 1);
}

inline bool MayHaveCachedWrites(const records::HandleClaim& handle) {
  return handle.lease != nullptr && handle.lease->lease.MayHaveCachedWrites();
}

// For a handle that was just opened or reconnected, with the result `file`.
inline std::uint32_t MakeCacheTag(const records::HandleClaim& handle, const files::FileInfo& file,
                                  WallTime now) {
  if (!HasAny(handle.open.mode.access, locking::Access::kWrite) || !MayHaveCachedWrites(handle))
    return kNoWriteCachingTag;
  const bool is_ambiguous = file.size > 0 && file.change_time > FileTime(now - kMaxClockTick) &&
                            file.change_time < FileTime(now + kMaxClockTick);
  return is_ambiguous || handle.lease->lease.HasOutdatedWrites() ? kUnknownStateTag
                                                                 : HashFileState(file);
}

}  // namespace godwit::sessions
