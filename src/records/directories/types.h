#pragma once

// The vocabulary of the directory records; see docs/names.md.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "base/ids.h"
#include "base/time.h"
#include "records/protocol/bucket_map.h"
#include "records/record_key.h"

namespace godwit::names {

struct DirectoryId {
  records::RecordKey key;
  // If known, it separates the records of two directories that have had one inode number.
  WallTime birth_time;
};

// The stored names that one folded name may have. Several exist at once only during a change of
// case, or after direct access to the storage.
using Spellings = absl::InlinedVector<std::string, 1>;

inline void AddSpelling(Spellings& spellings, std::string_view spelling) {
  if (std::ranges::count(spellings, spelling) == 0) spellings.emplace_back(spelling);
}

// What is cached of an existing entry. This module does not interpret the encodings.
struct Value {
  std::string info;
  std::string permissions;  // Empty if they were not read. Equal ones are stored once.
  Time read_time;           // By this node's clock.
};

struct Entry {
  Spellings spellings;
  std::optional<Value> value;  // Requires one spelling. Without it, the storage must be read.
  // In an answer without `value`. No claim has followed its read, but a direct change may have.
  std::optional<Value> expired_value;
};

// The moment of a master's reply. What the requester reads after that moment is cached only if no
// claim on the name has begun or ended since.
struct Stamp {
  records::Epoch epoch{};
  std::uint64_t time = 0;  // By the master's clock. Zero if no master was asked.
};

// Increases with each reported change of a directory that has leases, and at its first
// registration. Zero is none.
enum class LeaseVersion : std::uint64_t {};

// A master's reply.
struct Answer {
  Stamp stamp;
  Stamp first_stamp;
  std::vector<Entry> entries;  // A lookup has one, unless the name is absent.
  // The caller scans and calls StoreNames. A lookup or listing has no result, and is then repeated.
  bool needs_scan = false;
  bool is_refresher = false;  // The caller calls GetRefreshWork periodically.
  // A node's claims are unknown, so a change of case can hide a name from one scan.
  bool is_provisional = false;
  bool is_held = false;
  bool is_unchanged = false;
  bool may_be_empty = false;            // With an absent name: no entry has been seen.
  std::optional<std::string> next_key;  // Where a listing continues.
  // In a lock's grant: no spelling exists beside those of the entry.
  bool has_all_spellings = false;
  bool may_be_deleted = false;  // In the grant of a lock without an entry: the directory.
  bool is_refused = false;
  std::vector<NodeId> holders;  // See NameService::TryLock.
  bool has_leases = false;      // In a claim's grant.
  LeaseVersion lease_version{};
  Time scan_time;  // Of a listing's names, by this node's clock.
};

enum class LockMode : std::uint8_t { kShared, kExclusive };

// One result of a directory scan.
struct ScannedName {
  std::string key;  // The folded name.
  std::string spelling;

  friend auto operator<=>(const ScannedName&, const ScannedName&) = default;
};

// A value is cached this many times longer than a name, as long as scans confirm its name.
inline constexpr int kValueAgeFactor = 6;

// Returns true if a stored name matches a listing's pattern.
using PatternMatcher = bool (*)(std::string_view pattern, std::string_view spelling);

}  // namespace godwit::names
