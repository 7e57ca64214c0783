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
  // Commits stop waiting for a replica whose write makes no progress for this long.
  Duration replica_stall_timeout = 2s;
  // Commits wait while this many transactions are younger than kOutcomeRetention.
  std::size_t max_recent_outcome_count = 3'000'000;
  // The master evicts a member that delays a commit for this long while the storage works. It
  // includes a joiner's time to catch up.
  Duration step_timeout = 30s;
};

}  // namespace godwit::persistent
