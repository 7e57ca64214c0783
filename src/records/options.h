#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace godwit::records {

// What a data master does with another node's operations. journal/migration-policy.md compares
// them.
enum class MigrationMode : std::uint8_t {
  kAlways,    // Sends the record, as CTDB does.
  kSticky,    // The same, but a node keeps a contended record for `pindown_time`.
  kAdaptive,  // Executes them itself while several nodes use the record.
};

struct Options {
  MigrationMode migration_mode = MigrationMode::kAlways;
  Duration pindown_time = 1ms;
  // A shared record migrates once one node leads the others by this many operations.
  std::uint32_t dominance_threshold = 32;
  // A node sheds pinned records while its load exceeds a requester's by more than this.
  std::uint32_t load_imbalance_threshold = 200;
  // Empty records that a data master keeps, so that a reopen takes no message.
  std::size_t empty_record_capacity = 8192;
  std::size_t location_cache_capacity = 65536;
};

}  // namespace godwit::records
