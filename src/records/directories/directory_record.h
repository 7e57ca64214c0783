#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <absl/container/btree_set.h>

#include "base/segmented_lru.h"
#include "records/directories/entry_table.h"
#include "records/directories/refresh_state.h"

namespace godwit::names {

// A node may be changing an entry on the storage. Claims do not exclude each other.
struct ClaimState {
  NodeId origin{};
  std::uint64_t id = 0;
  Spellings spellings;
  bool recalls_holds = false;
  bool is_granted = false;
  // No other claim has overlapped it, so the outcome that its origin reports is still true.
  bool is_sole = false;
  bool knows_leases = false;   // Its grant has made its origin report the changes.
  wire::Entry previous_entry;  // For the grant.
};

// The nodes that change one name, and those that have it in their cached paths.
struct NameUsers {
  std::vector<ClaimState> claims;
  absl::btree_set<NodeId> holders;
};

struct DeferredRequest {
  NodeId sender{};
  wire::Request request;
};

// The scans that a master has asked for, and that have not ended.
struct ScanState {
  Time deadline = Time::min();  // Until then, no other node is asked.
  Duration timeout{};
  bool is_refresh = false;  // One began while the names were valid.
  std::vector<DeferredRequest> waiters;
};

// One directory at its master.
struct DirectoryRecord : SegmentedLruHook {
  DirectoryRecord(Storage& storage, Scheduler& scheduler, DirectoryId directory,
                  std::uint64_t stamp)
      : id(directory), entries(storage, stamp), scan_timer(scheduler) {}

  bool IsClaimed(std::string_view key) const {
    const auto entry = users.find(key);
    return entry != users.end() && !entry->second.claims.empty();
  }

  void InvalidateEntry(const std::string& key, const ClaimState& claim, std::uint64_t stamp) {
    for (const std::string& spelling : claim.spellings)
      entries.InvalidateEntry(key, spelling, stamp);
  }

  void AddClaim(const std::string& key, ClaimState claim, std::uint64_t stamp) {
    std::vector<ClaimState>& claims = users[key].claims;
    for (ClaimState& other : claims) other.is_sole = false;
    claim.is_sole = claims.empty() && !is_provisional;
    InvalidateEntry(key, claims.emplace_back(std::move(claim)), stamp);
  }

  // Discards what is cached. A claimed name keeps its spellings, which a scan can miss.
  void ClearEntries(std::uint64_t stamp) {
    entries.Clear(stamp);
    for (auto& [key, name] : users) {
      for (ClaimState& claim : name.claims) {
        InvalidateEntry(key, claim, stamp);
        claim.is_sole = false;
      }
    }
  }

  DirectoryId id;
  records::Epoch epoch{};  // In which it was created.
  bool is_provisional = false;
  EntryTable entries;
  std::map<std::string, NameUsers, std::less<>> users;
  absl::btree_set<NodeId> lease_nodes;  // Registered since the last change of presence.
  LeaseVersion lease_version{};
  ScanState scan;
  Timer scan_timer;
  RefreshState refresh;
  std::size_t counted_byte_count = 0;
};

}  // namespace godwit::names
