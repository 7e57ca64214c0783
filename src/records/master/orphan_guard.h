#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "effects/environment.h"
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

  bool HasName(locking::NameHash hash) const;

  std::uint64_t id = 0;  // Of the handle. Not zero.
  locking::ShareMode mode;
  locking::Caching caching = locking::Caching::kNone;
  std::vector<locking::RangeLock> locks;
  // Until then, a request that conflicts with the orphan is refused or waits.
  Time enforcement_end;
  Time expiry_time;    // On Environment::serving_clock.
  std::string backup;  // Opaque. A guard without one is not replicated.
  std::optional<PendingValidation> validation;
  // A bucket's move can drop the answer to a step of the restoration. Only its requester can repeat
  // that step, with the same entry. Zero until that step has been executed.
  locking::EntryId caching_entry_id{};
  locking::EntryId restored_open_id{};
  // Those that its link may have. Only the names from renames after the death have a path.
  std::vector<locking::LinkName> names;
  // A restoration can tell its file from a later one with the same inode number.
  bool has_birth_time = false;
};

void Encode(const RecordKey& key, const OrphanGuard& guard, const Environment& environment,
            wire::OrphanGuard& message);
OrphanGuard Decode(const wire::OrphanGuard& message, const Environment& environment);

// What an orphan's handle, or its lease, excludes.
struct OrphanExclusion {
  static OrphanExclusion ForCaching(locking::Caching caching);

  bool HasConflict(Record& record) const;
  bool HasConflict(const locking::Scope& scope) const;

  locking::ShareMode mode;
  std::span<const locking::RangeLock> locks;
};

// The union of one file's guards, so that an operation which conflicts with none visits none. It
// stays an upper bound when a guard ends or loses something, but a guard that gains anything must
// be added again.
struct GuardSummary {
  void AddGuard(const OrphanGuard& guard, bool is_enforced);
  // Returns false if no guard's share mode or caching conflicts with `record`.
  bool MayConflict(Record& record) const;

  locking::Scope scope;           // Without the locks.
  locking::Scope enforced_scope;  // Of the enforced guards, also without read and handle caching.
  bool may_await_validation = false;
  std::vector<std::uint64_t> ids_with_locks;  // Sorted.
};

}  // namespace godwit::records
