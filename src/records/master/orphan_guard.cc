#include "records/master/orphan_guard.h"

#include <algorithm>
#include <array>

namespace godwit::records {

bool OrphanGuard::HasName(locking::NameHash hash) const {
  return std::ranges::count(names, hash, &locking::LinkName::hash) != 0;
}

void Encode(const RecordKey& key, const OrphanGuard& guard, const Environment& environment,
            wire::OrphanGuard& message) {
  const Time now = environment.scheduler.GetTime();
  Encode(key, *message.mutable_key());
  message.set_id(guard.id);
  EncodeShareMode(guard.mode, message);
  message.set_caching(ToInteger(guard.caching));
  for (const locking::RangeLock lock : guard.locks) Encode({.lock = lock}, *message.add_locks());
  message.set_remaining_enforcement((std::max(guard.enforcement_end, now) - now).count());
  message.set_remaining_lifetime((guard.expiry_time - environment.serving_clock.GetTime()).count());
  message.set_backup(guard.backup);
  message.set_caching_entry_id(ToInteger(guard.caching_entry_id));
  message.set_restored_open_id(ToInteger(guard.restored_open_id));
  EncodeAll(guard.names, *message.mutable_names());
  message.set_has_birth_time(guard.has_birth_time);
  if (!guard.validation) return;
  wire::OrphanGuard::Validation& validation = *message.mutable_validation();
  validation.set_node(ToInteger(guard.validation->validator.id));
  validation.set_incarnation(ToInteger(guard.validation->validator.incarnation));
  validation.set_death_generation(ToInteger(guard.validation->death_generation));
}

OrphanGuard Decode(const wire::OrphanGuard& message, const Environment& environment) {
  const Time now = environment.scheduler.GetTime();
  OrphanGuard guard{
      .id = message.id(),
      .mode = DecodeShareMode(message),
      .caching = static_cast<locking::Caching>(message.caching()),
      .enforcement_end = now + Duration(message.remaining_enforcement()),
      .expiry_time = environment.serving_clock.GetTime() + Duration(message.remaining_lifetime()),
      .backup = message.backup(),
      .caching_entry_id = locking::EntryId{message.caching_entry_id()},
      .restored_open_id = locking::EntryId{message.restored_open_id()}};
  for (const auto& lock : message.locks()) guard.locks.push_back(Decode(lock).lock);
  for (const wire::LinkName& name : message.names()) guard.names.push_back(Decode(name));
  guard.has_birth_time = message.has_birth_time();
  if (message.has_validation()) {
    const wire::OrphanGuard::Validation& validation = message.validation();
    guard.validation = {
        {static_cast<NodeId>(validation.node()), Incarnation{validation.incarnation()}},
        Generation{validation.death_generation()}};
  }
  return guard;
}

OrphanExclusion OrphanExclusion::ForCaching(locking::Caching caching) {
  using locking::Access;
  // It conflicts with every open that has any access.
  constexpr locking::ShareMode kExclusiveMode{Access::kRead, Access::kNone};
  // It conflicts only with a handle that can write without a reservation.
  constexpr locking::ShareMode kReaderMode{Access::kRead, Access::kAll};
  // Every change of the data or the size conflicts with one of these.
  static constexpr std::array kWholeFileLocks = {
      locking::RangeLock{locking::MakeUnboundedRange(0), locking::RangeMode::kShared},
      locking::RangeLock{locking::MakeUnboundedRange(0), locking::RangeMode::kLockedWrite}};

  if (HasAny(caching, locking::Caching::kWrite)) return {kExclusiveMode};
  if (caching == locking::Caching::kNone) return {};
  return {kReaderMode, kWholeFileLocks};
}

bool OrphanExclusion::HasConflict(Record& record) const {
  if (record.table.GetOpens().HasShareConflict(mode)) return true;
  if (record.delegations) {
    std::vector<locking::EntryId> ids;
    record.delegations->scopes.AppendConflicts(mode, ids);
    record.delegations->scopes.AppendConflicts(locks, ids);
    if (!ids.empty()) return true;
  }
  return std::ranges::any_of(locks, [&](locking::RangeLock lock) {
    return record.table.GetRanges().MayHaveGrantedConflict(lock);
  });
}

bool OrphanExclusion::HasConflict(const locking::Scope& scope) const {
  return HasModeConflict(scope.mode, mode) ||
         std::ranges::any_of(locks,
                             [&](locking::RangeLock lock) { return scope.HasRangeConflict(lock); });
}

void GuardSummary::AddGuard(const OrphanGuard& guard, bool is_enforced) {
  scope.AddOpen(guard.mode);
  scope.caching = scope.caching | guard.caching;
  if (is_enforced) {
    enforced_scope.AddOpen(guard.mode);
    enforced_scope.caching = enforced_scope.caching | (guard.caching & locking::Caching::kWrite);
  }
  may_await_validation |= guard.validation.has_value();
  if (guard.locks.empty()) return;
  const auto position = std::ranges::lower_bound(ids_with_locks, guard.id);
  if (position == ids_with_locks.end() || *position != guard.id)
    ids_with_locks.insert(position, guard.id);
}

bool GuardSummary::MayConflict(Record& record) const {
  return OrphanExclusion{scope.mode}.HasConflict(record) ||
         OrphanExclusion::ForCaching(scope.caching).HasConflict(record) ||
         OrphanExclusion::ForCaching(scope.caching - locking::Caching::kWrite).HasConflict(record);
}

}  // namespace godwit::records
