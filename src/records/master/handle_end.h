#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "effects/environment.h"

namespace godwit::records {

// Why a durable or persistent handle has ended. docs/monitoring.md describes the counters.
enum class HandleEnd : std::uint8_t {
  kClosed,
  kAdministrator,
  kInstance,
  kTimeout,
  kBreak,
  kConflict,
  kDisconnection,
  kAccess,
  kStorage,
  kPath,
  kUnguarded,
};

inline void CountHandleEnd(Counters& counters, HandleEnd cause) {
  static constexpr auto kCounterNames = std::to_array<std::string_view>(
      {"durable.closed", "durable.lost.administrator", "durable.lost.instance",
       "durable.lost.timeout", "durable.lost.break", "durable.lost.conflict",
       "durable.lost.disconnection", "durable.lost.access", "durable.lost.storage",
       "durable.lost.path", "durable.lost.unguarded"});
  static_assert(kCounterNames.size() == static_cast<std::size_t>(HandleEnd::kUnguarded) + 1);
  counters.Increment(kCounterNames[static_cast<std::size_t>(cause)]);
}

}  // namespace godwit::records
