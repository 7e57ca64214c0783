#pragma once

#include <span>

#include <boost/container/small_vector.hpp>

#include "locking/range_set.h"

namespace godwit::locking {

// Asks for several locks atomically, or for one reservation.
struct RangeRequest {
  EntryId id{};  // That of the first range; the others follow consecutively.
  EntryId owner{};
  boost::container::small_vector<RangeLock, 1> locks;  // Exactly one if it is blocking.
  bool is_blocking = false;
  SessionId session{};  // See RangeEntry.
  Version version;      // The record's, when the request entered its queue.

  bool IsReservation() const { return locking::IsReservation(locks.front().mode); }
  RangeEntry GetEntry(std::size_t index, Version grant_version = {}) const {
    return {EntryId{ToInteger(id) + index}, owner, locks[index], session, grant_version};
  }

  friend bool operator==(const RangeRequest&, const RangeRequest&) = default;
};

struct LockQuery {
  RangeQuery query;
  RangeMode mode = RangeMode::kShared;
};
using LockQueries = boost::container::small_vector<LockQuery, 1>;

// Returns queries that together select the entries that overlap any of `locks`. No entry is
// selected twice for one mode, so a request with r ranges visits n entries, and not r * n.
LockQueries MakeLockQueries(std::span<const RangeLock> locks);

}  // namespace godwit::locking
