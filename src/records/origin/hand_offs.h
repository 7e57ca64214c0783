#pragma once

#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "records/origin/claim_table.h"
#include "records/origin/router.h"

namespace godwit::records {

// Passes a contended lock directly from origin to origin, along the successors that its data master
// has named, which saves the hop through that node. The data master makes the same grants later.
// tests/model/hand_off.pml models the protocol.
class HandOffs {
 public:
  struct HeldLock {
    RecordKey key;
    locking::EntryId id{};
    std::vector<locking::EntryId> successors;
    bool is_in_record = false;  // False after a hand-off, of which the data master may not know.
  };

  HandOffs(const BucketMap& buckets, Router& router, Outbox& outbox)
      : buckets_(buckets), router_(router), outbox_(outbox) {}

  // Returns false, and has no effect, if the handle already has a HeldLock.
  bool AddLock(const HandleClaim& handle, HeldLock lock);
  void RemoveHandle(const HandleClaim& handle) { locks_.erase(handle.open.id); }
  // Reports the hand-offs, and forgets all successors: one can belong to a node that is now dead,
  // and whose next incarnation uses the same entry IDs.
  void HandleChange();

  // Precedes each range operation of `handle`, which must not overtake its predecessors' releases.
  void ReportHandOff(const HandleClaim& handle);

  // Includes ReportHandOff. Requires: `id` is no longer claimed, and its release not yet submitted.
  void HandleRelease(const HandleClaim& handle, locking::EntryId id);

 private:
  void ReportHandOff(HeldLock& lock);
  // While a node is absent, tells the masters once all reports are answered; see WithheldGrants.
  void AnnounceCompleteReports();

  const BucketMap& buckets_;
  Router& router_;
  Outbox& outbox_;
  boost::unordered_flat_map<locking::EntryId, HeldLock> locks_;  // By handle.
  std::size_t unanswered_report_count_ = 0;
};

}  // namespace godwit::records
