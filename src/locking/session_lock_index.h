#pragma once

#include <algorithm>
#include <array>

#include <absl/container/btree_map.h>

#include "locking/range_request.h"

namespace godwit::locking {

// One file's locks by session. Ignores the entries that have no session.
class SessionLockIndex {
 public:
  void Insert(const RangeEntry& entry);
  // Requires: `entry` was inserted.
  void Erase(const RangeEntry& entry);

  // Returns true if `session` holds a lock that blocks `waiter` and was granted before `version`.
  bool HasBlockingLock(SessionId session, const RangeRequest& waiter, Version version) const;

 private:
  struct IndexEntry {
    Version GetSummary() const { return grant_version; }
    static Version MergeSummaries(Version left, Version right) { return std::min(left, right); }

    ByteRange range;
    EntryId id{};
    EntryId owner{};
    Version grant_version;
  };

  // The indexes of the shared and of the exclusive locks.
  absl::btree_map<SessionId, std::array<RangeIndex<IndexEntry>, 2>> indexes_;
};

}  // namespace godwit::locking
