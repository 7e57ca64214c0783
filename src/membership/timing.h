#pragma once

#include <cstddef>

#include "base/time.h"

// The intervals that depend on each other. They are not configurable, because safety needs the
// same values on every node.
namespace godwit::membership {

inline constexpr Duration kTickInterval = 50ms;

inline constexpr Duration kProbeInterval = 75ms;

inline constexpr Duration kRenewalInterval = 250ms;  // And of log reads and retries.
inline constexpr Duration kLeaseDuration = 3s;
inline constexpr Duration kKillDelay = 250ms;      // From the lease's end to the kill timer.
inline constexpr Duration kFencingMargin = 500ms;  // From the lease's end until peers rely on it.
static_assert(kKillDelay < kFencingMargin);

// After the first timeout a peer does not count toward a side of a partition, and after the second
// it is evictable.
inline constexpr Duration kSilenceTimeout = 1500ms;
inline constexpr Duration kEvictionTimeout = 3s;

// A heartbeat is late if it follows the previous one by this much more than the interval, which is
// less than TCP's minimum retransmission timeout. Its link then counts as lossy for the hold time.
inline constexpr Duration kHeartbeatTolerance = 150ms;
inline constexpr Duration kLatenessHoldTime = 15s;

// Of the files of nodes that may have failed.
inline constexpr Duration kIncarnationPollInterval = 100ms;
// A storage call that takes this long may be waiting for a silent host.
inline constexpr Duration kBlockedCallThreshold = 500ms;

inline constexpr Duration kRecordLoopTimeout = 2s;
inline constexpr Duration kStarvationTimeout = 20s;
// A node is overloaded from when a probe of its record loop exceeds the threshold, until none has
// for the hold time.
inline constexpr Duration kOverloadThreshold = 500ms;
inline constexpr Duration kOverloadHoldTime = 5s;

// How long the other members leave a due eviction or declaration of death to the master, whose
// storage may be slow.
inline constexpr Duration kMasterTimeout = 2s;

// The storage can lose one call and answer all others. After this time, a read of the log is
// repeated, and a master that is still appending is replaced.
inline constexpr Duration kLogCallTimeout = 5s;

// How long a member's counter must not change before a non-member evicts it.
inline constexpr Duration kTakeoverTimeout = 4s;

// Heartbeats go from every member to every other, so a large cluster sends fewer. Each announces a
// renewal.
constexpr Duration GetHeartbeatInterval(std::size_t member_count) {
  return member_count <= 32 ? 250ms : 500ms;
}

}  // namespace godwit::membership
