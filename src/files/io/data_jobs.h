#pragma once

#include <span>
#include <string_view>

#include "files/context.h"

// The storage jobs on a file's data. The caller has pinned `entry` and reserved the range.
namespace godwit::files {

inline constexpr std::uint64_t kMaxOffset = std::numeric_limits<std::int64_t>::max();

Task<Result<std::uint64_t>> ReadSize(Context& context, const CachedDescriptor& entry);
Task<Result<std::size_t>> ReadData(Context& context, CachedDescriptor& entry, std::uint64_t offset,
                                   std::span<char> buffer);

// These commit their request, or fail with kCancelled.
Task<Status> WriteData(Context& context, CachedDescriptor& entry, std::uint64_t offset,
                       std::string_view data);
// Fails with kNotSupported, and changes no data, if the storage has no holes.
Task<Status> PunchHole(Context& context, CachedDescriptor& entry, locking::ByteRange range);
Task<Status> TruncateData(Context& context, CachedDescriptor& entry, std::uint64_t size);

}  // namespace godwit::files
