#pragma once

#include <utility>

#include "effects/storage.h"

namespace godwit::persistent {

// For a value that is too large to free on the event loop.
template <typename Value>
Task<> FreeInJob(Storage& storage, Value value) {
  co_await storage.Run([&](FileSystem& /*file_system*/) { const Value freed = std::move(value); });
}

}  // namespace godwit::persistent
