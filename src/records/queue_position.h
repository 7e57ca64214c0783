#pragma once

#include <compare>

#include "base/ids.h"
#include "base/time.h"

namespace godwit::records {

// A waiter's position in its queue. Its origin keeps it, so the order survives any failure.
struct QueuePosition {
  // The record's version when the request was queued. A request that reached no data master
  // follows all those of the last generation in which a member thawed.
  Version version;
  Duration arrival_time{};  // Orders such requests, by the ClusterClock.

  friend auto operator<=>(const QueuePosition&, const QueuePosition&) = default;
};

}  // namespace godwit::records
