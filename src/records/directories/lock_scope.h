#pragma once

// An entry lock appears in bounds and registrations as a lock of one byte, under a key of its own.
// Two entries with equal keys only delay each other while a node is absent.

#include <cstdint>
#include <string_view>

#include <xxhash.h>

#include "locking/scope.h"
#include "records/record_key.h"

namespace godwit::names {

inline records::RecordKey MakeScopeKey(const records::RecordKey& directory, std::string_view key) {
  return records::MakeNameKey(directory.file_system_id, directory.inode,
                              locking::NameHash{XXH3_64bits(key.data(), key.size())});
}

constexpr locking::RangeLock MakeScopeRange(bool is_exclusive) {
  return {{0, 1}, is_exclusive ? locking::RangeMode::kExclusive : locking::RangeMode::kShared};
}

inline locking::Scope MakeScope(bool is_exclusive) {
  return {.ranges = {MakeScopeRange(is_exclusive)}};
}

enum class DirectoryUse : std::uint8_t { kClaim, kHold };

// A node's claims, or its holds, in one directory appear as one shared lock of a key that is no
// name.
inline records::RecordKey MakeUseKey(const records::RecordKey& directory, DirectoryUse use) {
  return MakeScopeKey(directory, use == DirectoryUse::kClaim ? "/claims" : "/holds");
}

inline locking::Scope MakeUseScope() { return MakeScope(/*is_exclusive=*/false); }

}  // namespace godwit::names
