#include "records/origin/delegate.h"

#include <algorithm>

#include "records/protocol/idle_timer.h"

namespace godwit::records {
namespace {

using locking::EntryId;

// Long enough to batch the returns of idle delegations, and short enough to keep a batch small.
constexpr Duration kMinIdleCheckInterval = 100ms;

// Bounds the time that a recall takes.
constexpr std::size_t kMaxGrantCount = 1024;

}  // namespace

Delegate::Delegate(Environment environment, const Options& options, const BucketMap& buckets,
                   Outbox& outbox)
    : environment_(environment),
      idle_time_(options.delegation_idle_time),
      buckets_(buckets),
      outbox_(outbox),
      idle_timer_(environment.scheduler) {}

void Delegate::HandleMove() {
  boost::unordered::erase_if(files_, [this](const auto& entry) {
    if (!buckets_.HasJustMoved(entry.first)) return false;
    for (const auto& [id, delegation] : entry.second->delegations) EndDelegation(delegation);
    return true;
  });
}

std::optional<Version> Delegate::TryOpen(const HandleClaim& handle, locking::NameHash name) {
  if (handle.needs_versions || handle.open.state != locking::OpenState::kOpen) return std::nullopt;
  Delegation* delegation =
      FindCovering(handle.file->key, locking::OpenScope{name, handle.open.mode});
  if (delegation == nullptr) return std::nullopt;
  delegation->opens.emplace(handle.open.id, &handle);
  AddGrant(*delegation, handle.open.id);
  return delegation->version;
}

bool Delegate::TryAcquire(const HandleClaim& handle, const locking::RangeEntry& entry) {
  if (handle.needs_versions && !IsReservation(entry.lock.mode)) return false;
  // The handle's earlier requests take effect first. None of them can affect its reads, or its
  // writes under a lock.
  if (handle.pending_request_count > 0 && entry.lock.mode != locking::RangeMode::kRead &&
      entry.lock.mode != locking::RangeMode::kLockedWrite) {
    return false;
  }
  Delegation* delegation = FindCovering(handle.file->key, entry.lock);
  if (delegation == nullptr || delegation->ranges.HasLockConflict(entry.owner, entry.lock) ||
      delegation->ranges.FindConflictingReservation(entry.owner, entry.lock)) {
    return false;
  }
  delegation->ranges.Insert(entry);
  AddGrant(*delegation, entry.id);
  return true;
}

bool Delegate::TryClose(EntryId id) {
  Delegation* delegation = RemoveGrant(id);
  return delegation != nullptr && delegation->opens.erase(id) > 0;
}

bool Delegate::TryRelease(const locking::RangeEntry& entry) {
  Delegation* delegation = RemoveGrant(entry.id);
  return delegation != nullptr && delegation->ranges.Erase(entry).has_value();
}

void Delegate::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  const Epoch epoch{message.epoch()};
  for (const wire::Delegation& delegation : message.delegations()) {
    if (!buckets_.IsCurrent(Decode(delegation.key()), sender, epoch)) continue;
    StoreDelegation(Generation{message.generation()}, delegation);
  }
  for (const wire::Recall& recall : message.recalls()) {
    const RecordKey key = Decode(recall.key());
    if (!buckets_.IsCurrent(key, sender, epoch)) continue;
    if (FindDelegation(key, EntryId{recall.id()}) != nullptr) {
      ReturnDelegation(key, EntryId{recall.id()});
    } else {
      environment_.counters.Increment("records.recall_crossed_return");
    }
  }
}

Delegate::File* Delegate::FindFile(const RecordKey& key) const {
  const auto entry = files_.find(key);
  return entry == files_.end() ? nullptr : entry->second.get();
}

Delegate::Delegation* Delegate::FindDelegation(const RecordKey& key, EntryId id) const {
  File* file = FindFile(key);
  if (file == nullptr) return nullptr;
  const auto entry = file->delegations.find(id);
  return entry == file->delegations.end() ? nullptr : &entry->second;
}

Delegate::Delegation* Delegate::FindCovering(const RecordKey& key,
                                             const locking::DelegationScope& requested) {
  File* file = FindFile(key);
  if (file == nullptr) return nullptr;
  const auto id = file->scopes.FindCovering(environment_.self.id, requested);
  if (!id) return nullptr;
  Delegation& delegation = file->delegations.at(*id);
  if (delegation.opens.size() + delegation.ranges.GetSize() < kMaxGrantCount) return &delegation;
  ReturnDelegation(key, *id);
  return nullptr;
}

void Delegate::AddGrant(Delegation& delegation, EntryId id) {
  delegations_by_grant_.emplace(id, &delegation);
  delegation.is_used = true;
  environment_.counters.Increment("records.delegated_grants");
}

Delegate::Delegation* Delegate::RemoveGrant(EntryId id) {
  const auto entry = delegations_by_grant_.find(id);
  if (entry == delegations_by_grant_.end()) return nullptr;
  Delegation* delegation = entry->second;
  delegations_by_grant_.erase(entry);
  return delegation;
}

void Delegate::StoreDelegation(Generation generation, const wire::Delegation& message) {
  const RecordKey key = Decode(message.key());
  const EntryId id{message.sequence_number()};
  std::unique_ptr<File>& file = files_[key];
  if (!file) file = std::make_unique<File>();
  file->scopes.Insert(id, environment_.self.id, Decode(message));
  file->delegations[id].version = {generation, SequenceNumber{message.sequence_number()}};
  ScheduleIdleCheck(key, id);
  if (idle_timer_.IsPending()) return;
  idle_timer_.Start(idle_time_ / kAbsenceIdleTimeDivisor, [this] { ReturnIdleDelegations(); });
}

locking::TableContents Delegate::EndDelegation(const Delegation& delegation) {
  locking::TableContents grants;
  for (const auto& [open_id, handle] : delegation.opens) {
    grants.opens.push_back(handle->open);
    delegations_by_grant_.erase(open_id);
  }
  delegation.ranges.AppendEntries(grants.ranges);
  for (const locking::RangeEntry& range : grants.ranges) delegations_by_grant_.erase(range.id);
  return grants;
}

void Delegate::ReturnDelegation(const RecordKey& key, EntryId id) {
  File& file = *files_.at(key);
  locking::TableContents grants = EndDelegation(file.delegations.extract(id).mapped());
  wire::DelegationReturn& message = *outbox_.GetMessage(buckets_.GetMaster(key)).add_returns();
  Encode(key, *message.mutable_key());
  message.set_id(ToInteger(id));
  Encode(grants, *message.mutable_grants());

  file.scopes.Erase(id);
  if (file.delegations.empty()) files_.erase(key);
}

void Delegate::ScheduleIdleCheck(const RecordKey& key, EntryId id) {
  idle_checks_.push_back({environment_.scheduler.GetTime() + idle_time_, key, id});
}

void Delegate::ReturnIdleDelegations() {
  const Time now = environment_.scheduler.GetTime();
  const Duration absence_idle_time = idle_time_ / kAbsenceIdleTimeDivisor;
  const Time due_time = buckets_.HasAbsentNode() ? now + idle_time_ - absence_idle_time : now;
  while (!idle_checks_.empty() && idle_checks_.front().time <= due_time) {
    const auto [time, key, id] = idle_checks_.front();
    idle_checks_.pop_front();
    Delegation* delegation = FindDelegation(key, id);
    if (delegation == nullptr) continue;
    if (std::exchange(delegation->is_used, false)) {
      ScheduleIdleCheck(key, id);
    } else {
      ReturnDelegation(key, id);
    }
  }
  if (idle_checks_.empty()) return;
  idle_timer_.Start(std::max(std::min(idle_checks_.front().time - due_time, absence_idle_time),
                             kMinIdleCheckInterval),
                    [this] { ReturnIdleDelegations(); });
}

}  // namespace godwit::records
