#pragma once

#include <cstddef>

#include "base/time.h"

namespace godwit::recovery {

struct Options {
  // Keys per message. The event loop runs other work between messages.
  std::size_t chunk_size = 4096;
  // The recovery master evicts the members that it waits for after this long without any message.
  // It exceeds the time in which membership evicts a silent node.
  Duration progress_timeout = 6s;
};

}  // namespace godwit::recovery
