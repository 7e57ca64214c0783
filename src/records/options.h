#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace godwit::records {

struct Options {
  // Batches that a node can have in flight for one record.
  std::size_t pipeline_depth = 4;
  // A record that is recalled sooner than this after its migration counts as shared.
  Duration min_migration_time = 100ms;
  // A shared record migrates again after this many batches in a row from its only user.
  std::uint32_t min_consecutive_batch_count = 8;
  // A larger record does not migrate, and returns from its user at four times this size.
  std::size_t max_migration_size = 1024;
  // While a data master's records have this many locks, only files with few locks get further ones,
  // and at twice as many none does. Each node limits only its own clients, to half as many.
  std::size_t master_lock_limit = std::size_t{1} << 23;
  // Whether a shared record lets other nodes grant opens and ranges. See DelegationPolicy.
  bool has_delegations = true;
  std::int32_t delegation_threshold = 8;
  std::int32_t recall_penalty = 64;
  // A lock is delegated to a node that has released it this many times in a row.
  std::uint32_t min_consecutive_release_count = 3;
  std::size_t release_count_capacity = 8192;
  // A node returns a delegation that it has not used for one to two times this long.
  Duration delegation_idle_time = 5s;
  // A node gives up a registration or a migrated record whose scope exceeds its claims, once it has
  // not used that for one to two times this long. Its silence would otherwise block the file.
  Duration registration_idle_time = 5s;
  // A client that has not acknowledged a lease break by then loses the lease. That of Windows.
  Duration lease_break_timeout = 35s;
  // Recently used records that a data master keeps even if empty, so that a reopen is local.
  std::size_t recent_record_capacity = 8192;
};

}  // namespace godwit::records
