#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "records/record_manager.h"
#include "recovery/exchange.h"

namespace godwit::recovery {

wire::Waiter EncodeWaiter(const records::WaiterClaim& claim);
records::WaiterClaim DecodeWaiter(const wire::Waiter& waiter);

// One member's work in one attempt to rebuild the records: as a claimant, as the selector of data
// masters for some keys, and as a data master. It only reads claims, so it can be abandoned.
class Rebuild {
 public:
  // Without a `central_selector`, each key's location master selects its data master.
  Rebuild(NodeId self, std::optional<NodeId> central_selector, records::RecordManager& records,
          Exchange& exchange)
      : self_(self),
        central_selector_(central_selector),
        records_(records),
        locator_(records.GetRouter().GetLocator()),
        store_(records.GetRouter().GetStore()),
        exchange_(exchange) {}

  // Handles the items of any step. On an assignment, it sends the claims to their data master.
  void HandleItems(NodeId sender, const wire::RecoveryMessage& message);

  // Reports each claimed key to its selector. With distributed selection, this node *retains* the
  // keys of which it is already the data master, and needs no assignment for them.
  void SendReports();

  // Requires: all reports were handled. Gives each key that no member has retained to the claimant
  // with the highest version.
  void SendAssignments();

  // Requires: all claims were handled. Sends the waiters, and the link states that the merge chose.
  void SendWaitersAndLinks(records::RangeRequests::LateWaiterHandler late_waiter_handler);

  // Requires: all assignments were handled, and this node has claimed `key` since its report.
  NodeId GetDataMaster(const records::RecordKey& key) const;

  void AddWaiter(records::WaiterClaim waiter) { waiters_.push_back(std::move(waiter)); }

  // Requires: all waiters were handled. Queues or grants them in ticket order.
  void RestoreWaiters();

 private:
  struct Candidate {
    records::RecordKey key;
    Version version;
    NodeId node{};
  };

  void HandleReport(NodeId claimant, const wire::Report& report);
  void HandleAssignment(const records::RecordKey& key, NodeId data_master);
  void MergeClaims(const records::RecordKey& key, const locking::TableContents& contents);

  NodeId self_;
  std::optional<NodeId> central_selector_;
  records::RecordManager& records_;
  records::RecordLocator& locator_;
  records::RecordStore& store_;
  Exchange& exchange_;

  // As a selector.
  std::deque<Candidate> best_candidates_;  // One per key.
  boost::unordered_flat_map<records::RecordKey, std::uint32_t> candidate_indexes_;
  std::map<NodeId, std::vector<std::uint32_t>> reported_indexes_;  // By claimant.

  // As a claimant.
  boost::unordered_flat_map<records::RecordKey, NodeId> remote_data_masters_;
  locking::TableContents exported_claims_;  // Reused for every key.

  // As a data master.
  std::set<records::RecordKey> keys_with_links_;
  std::vector<records::WaiterClaim> waiters_;
};

}  // namespace godwit::recovery
