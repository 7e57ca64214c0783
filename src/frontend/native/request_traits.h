#pragma once

#include <cstddef>

#include "godwit/proto/client.pb.h"
#include "sessions/requests/request_window.h"

namespace godwit::frontend::native {

inline constexpr std::size_t kMaxIoSize = std::size_t{1} << 20;

// Returns true if a repetition of `request` runs again, so that its response need not be retained.
bool IsIdempotent(const proto::Request& request);

// Returns true for a lock request that can wait for another client.
bool CanWaitForLock(const proto::Request& request);

// Returns true for a request that no limit refuses, because it releases something, keeps the
// connection alive, or lets an administrator find and close the sessions that fill the node.
bool IsAlwaysAdmitted(const proto::Request& request);

// Returns false for a request that only releases something or keeps the connection alive.
bool NeedsValidTicket(const proto::Request& request);

sessions::RequestLoad EstimateLoad(const proto::Request& request);

// `request_size` is the memory of `request` itself.
sessions::RequestCost EstimateCost(const proto::Request& request, std::size_t request_size);

}  // namespace godwit::frontend::native
