#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace godwit::records {

// What a data master does with another node's operations; see journal/migration-policy.md.
enum class MigrationMode : std::uint8_t {
  // Sends the record, as CTDB does, so the requester's next operation is local. Off because a file
  // that many nodes use at once then migrates for each request; turn it on only to compare.
  kAlways,
  // The same, but a node keeps a contended record for `pindown_time`, like CTDB's sticky records.
  // Off because it gains little over kAlways; turn it on only to compare.
  kSticky,
  // Executes them itself while several nodes have the file open.
  kAdaptive,
};

struct Options {
  MigrationMode migration_mode = MigrationMode::kAdaptive;
  Duration pindown_time = 1ms;
  // Batches that a node can have in flight to the data master of one pinned record.
  std::size_t pipeline_depth = 4;
  // A shared record migrates once one node leads the others by this many operations.
  std::uint32_t dominance_threshold = 32;
  // A node sheds pinned records while its load exceeds a requester's by more than this.
  std::uint32_t load_imbalance_threshold = 200;
  // Whether a pinned record lets other nodes grant opens and ranges. See DelegationPolicy.
  bool has_delegations = true;
  std::int32_t delegation_threshold = 8;
  std::int32_t recall_penalty = 64;
  // A lock is delegated to a node that has released it this many times in a row.
  std::uint32_t min_consecutive_release_count = 3;
  std::size_t release_count_capacity = 8192;
  // A node returns a delegation that it has not used for one to two times this long.
  Duration delegation_idle_time = 5s;
  // Recently used records that a data master keeps even if empty, so that a reopen is local.
  std::size_t recent_record_capacity = 8192;
  std::size_t location_cache_capacity = 4096;
};

}  // namespace godwit::records
