#include "records/master/guard_withdrawals.h"

#include <algorithm>

namespace godwit::records {

void GuardWithdrawals::Start(const RecordKey& key, const OrphanGuard& guard,
                             std::vector<Member> holders) {
  std::erase_if(holders, [this](Member holder) { return IsReleased(holder); });
  if (holders.empty()) return;
  for (const Member holder : holders) {
    if (!std::ranges::binary_search(buckets_.GetMembers(), holder)) continue;
    wire::GuardId& request = *outbox_.GetMessage(holder.id).add_withdrawn_guards();
    Encode(key, *request.mutable_key());
    request.set_id(guard.id);
  }
  Withdrawal withdrawal{guard.id, std::move(holders), guard.locks};
  if (!guard.locks.empty()) {
    withdrawal.barrier_id = claims_.AllocateIds(guard.locks.size());
    data_master_.GetStore().FindOrCreate(key).table.GetRanges().AddBarriers(withdrawal.barrier_id,
                                                                            guard.locks);
  }
  withdrawals_.emplace(key, std::move(withdrawal));
}

void GuardWithdrawals::HandleAnswer(NodeId holder, const RecordKey& key, std::uint64_t id) {
  const Member member{holder, buckets_.GetIncarnation(holder)};
  for (auto [entry, end] = withdrawals_.equal_range(key); entry != end; ++entry) {
    if (entry->second.id == id && std::erase(entry->second.holders, member) > 0)
      return CompleteIfAnswered(entry);
  }
}

void GuardWithdrawals::RemoveBarriers(const RecordKey& key, Record& record,
                                      const locking::Scope& scope) {
  for (auto [entry, end] = withdrawals_.equal_range(key); entry != end; ++entry) {
    if (OrphanExclusion{.locks = entry->second.locks}.HasConflict(scope))
      record.table.GetRanges().RemoveBarriers(entry->second.barrier_id);
  }
}

void GuardWithdrawals::DiscardMovedBuckets() {
  std::erase_if(withdrawals_,
                [this](const auto& entry) { return buckets_.HasJustMoved(entry.first); });
}

void GuardWithdrawals::ReleaseEvictedHolders() {
  for (auto next = withdrawals_.begin(); next != withdrawals_.end();) {
    std::erase_if(next->second.holders, [this](Member holder) { return IsReleased(holder); });
    CompleteIfAnswered(next++);
  }
}

void GuardWithdrawals::CompleteIfAnswered(Withdrawals::iterator entry) {
  const auto& [key, withdrawal] = *entry;
  if (!withdrawal.holders.empty()) return;
  if (Record* record = data_master_.GetStore().Find(key))
    record->table.GetRanges().RemoveBarriers(withdrawal.barrier_id);
  data_master_.ScheduleWork(key);  // That also resumes the suspended operations.
  withdrawals_.erase(entry);
}

}  // namespace godwit::records
