#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace godwit::recovery {

// Which member selects a key's data master. journal/recovery-selection.md compares them.
enum class SelectionMode : std::uint8_t {
  // The recovery master, as in CTDB. Off because one node then handles every key, for no gain; turn
  // it on, on all nodes, only to compare.
  kCentralized,
  // The key's location master.
  kDistributed,
};

struct Options {
  SelectionMode selection_mode = SelectionMode::kDistributed;
  // Keys per message. The event loop runs other work between messages.
  std::size_t chunk_size = 4096;
  // The recovery master evicts the members that it waits for after this long without any message.
  // It exceeds the time in which membership evicts a silent node.
  Duration progress_timeout = 6s;
};

}  // namespace godwit::recovery
