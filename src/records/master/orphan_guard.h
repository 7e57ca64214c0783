#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "records/codec.h"
#include "records/master/record.h"

namespace godwit::records {

// Names the node that may have served a record without its guard; see GuardValidator.
struct PendingValidation {
  Member validator;
  Generation death_generation{};  // Of the view that has declared the orphan's node dead.
};

// What an *orphan*, a durable handle of a dead node, held in its file's record.
struct OrphanGuard {
  // Only a master that has seen every operation can vouch for read caching without write caching.
  void RemoveReadCaching() {
    if (!HasAny(caching, locking::Caching::kWrite)) caching = locking::Caching::kNone;
  }

  std::uint64_t id = 0;  // Of the handle. Not zero.
  locking::ShareMode mode;
  locking::Caching caching = locking::Caching::kNone;
  std::vector<locking::RangeLock> locks;
  // Until then, a request that conflicts with the orphan is refused or waits.
  Time enforcement_end;
  Time expiry_time;
  std::string backup;  // Opaque. A guard without one is not replicated.
  std::optional<PendingValidation> validation;
};

void Encode(const RecordKey& key, const OrphanGuard& guard, Time now, wire::OrphanGuard& message);
OrphanGuard Decode(const wire::OrphanGuard& message, Time now);

// What an orphan's handle, or its lease, excludes.
struct OrphanExclusion {
  static OrphanExclusion ForCaching(locking::Caching caching);

  bool HasConflict(Record& record) const;
  bool HasConflict(const locking::Scope& scope) const;

  locking::ShareMode mode;
  std::span<const locking::RangeLock> locks;
};

}  // namespace godwit::records
