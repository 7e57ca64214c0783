#pragma once

#include <map>
#include <vector>

#include "records/master/data_master.h"
#include "records/master/orphan_guard.h"

namespace godwit::records {

// A master's requests that the holders discard their copies of a guard. Until all have answered or
// are evicted, the record must grant nothing that a copy could miss. Barriers hold its waiters.
class GuardWithdrawals {
 public:
  GuardWithdrawals(ClaimTable& claims, const BucketMap& buckets, Outbox& outbox,
                   DataMaster& data_master)
      : claims_(claims), buckets_(buckets), outbox_(outbox), data_master_(data_master) {}

  void Start(const RecordKey& key, const OrphanGuard& guard, std::vector<Member> holders);
  bool IsPending(const RecordKey& key) const {
    return !withdrawals_.empty() && withdrawals_.contains(key);
  }
  void HandleAnswer(NodeId holder, const RecordKey& key, std::uint64_t id);
  // Removes the barriers of the withdrawals whose locks conflict with `scope`.
  void RemoveBarriers(const RecordKey& key, Record& record, const locking::Scope& scope);

  // For the records that a change of the BucketMap has discarded. The holders report their copies.
  void DiscardMovedBuckets();
  void ReleaseEvictedHolders();

 private:
  struct Withdrawal {
    std::uint64_t id = 0;
    std::vector<Member> holders;  // Those that have not answered.
    std::vector<locking::RangeLock> locks;
    locking::EntryId barrier_id{};
  };
  using Withdrawals = std::multimap<RecordKey, Withdrawal>;

  // An evicted holder can have reported its copy to another master before. This node knows of any
  // such master once it is activated.
  bool IsReleased(Member holder) const {
    return !std::ranges::binary_search(buckets_.GetMembers(), holder) && buckets_.IsActivated();
  }
  void CompleteIfAnswered(Withdrawals::iterator entry);

  ClaimTable& claims_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  DataMaster& data_master_;
  Withdrawals withdrawals_;  // Those of one key are in the order of their requests.
};

}  // namespace godwit::records
