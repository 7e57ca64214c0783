#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace godwit::persistent {

struct Options {
  // Bounds the ordinary databases together, and the reserved database by itself; see GetEntrySize.
  std::size_t max_data_size = std::size_t{256} << 20;
  // The master writes a snapshot at the latest when the log has grown by this many bytes.
  std::uint64_t max_compaction_interval = std::uint64_t{32} << 20;
  // Batches are written to the replica together, this long after the first of them was applied.
  Duration replica_write_delay = 100ms;
  // A node whose replica has not loaded after this time starts from the log instead.
  Duration replica_load_timeout = 10s;
  // The master evicts a member that delays a commit for this long while the storage works. It
  // includes a joiner's time to catch up.
  Duration step_timeout = 30s;
};

}  // namespace godwit::persistent
