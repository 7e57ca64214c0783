#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "records/directories/outbox.h"
#include "records/leases/lease_types.h"

namespace godwit::names {

// Sends the reports of changes and the breaks of directory leases. No change waits for those, so a
// failed link would hide an acknowledged change until an eviction. What its recipient has not
// acknowledged in time is therefore sent again through other members. A repetition costs at most a
// needless break.
class ReportRelay {
 public:
  ReportRelay(Environment environment, const records::BucketMap& buckets, Outbox& outbox)
      : environment_(environment), buckets_(buckets), outbox_(outbox) {}

  // With `is_applied`, this node breaks its own leases without the master's message.
  void SendReport(const DirectoryId& directory, records::LeaseTag spared_lease, bool is_applied);
  void SendBreak(NodeId recipient, wire::LeaseBreak lease_break);
  void HandleMessage(NodeId sender, const wire::NamesMessage& message);
  // For a change of a node's presence, which breaks all directory leases.
  void DiscardReports() { unacknowledged_.clear(); }

 private:
  struct Report {
    std::uint64_t id = 0;
    Time relay_time;
    wire::NamesMessage message;
  };

  // Returns the copy that a relay would get, or null if none can follow.
  wire::NamesMessage* AddReport(NodeId recipient);
  void RelayOverdueReports();

  Environment environment_;
  const records::BucketMap& buckets_;
  Outbox& outbox_;
  // It starts at a random value, because an acknowledgement for a predecessor can arrive here.
  std::uint64_t last_id_ = ToInteger(environment_.self.incarnation) / 2;
  std::map<NodeId, std::deque<Report>> unacknowledged_;  // By recipient, the oldest first.
  Timer timer_{environment_.scheduler};
};

}  // namespace godwit::names
