#include "records/directories/report_relay.h"

namespace godwit::names {
namespace {

// A report is relayed after one to two of these.
constexpr Duration kAcknowledgementTimeout = 100ms;
// Further ones would multiply the load of a recipient that is merely slow.
constexpr std::size_t kMaxRelayCount = 3;

}  // namespace

void ReportRelay::SendReport(const DirectoryId& directory, records::LeaseTag spared_lease,
                             bool is_applied) {
  wire::Request& request = outbox_.AddRequest(directory, "");
  request.mutable_report_change()->set_spared_lease(ToInteger(spared_lease));
  if (wire::NamesMessage* const copy = AddReport(buckets_.GetMaster(directory.key)))
    *copy->add_requests() = request;
  request.mutable_report_change()->set_is_applied(is_applied);
}

void ReportRelay::SendBreak(NodeId recipient, wire::LeaseBreak lease_break) {
  if (wire::NamesMessage* const copy = lease_break.is_applied() ? nullptr : AddReport(recipient))
    *copy->add_lease_breaks() = lease_break;
  *outbox_.GetMessage(recipient).add_lease_breaks() = std::move(lease_break);
}

wire::NamesMessage* ReportRelay::AddReport(NodeId recipient) {
  if (recipient == environment_.self.id || buckets_.GetMasters().size() < 3 ||
      buckets_.GetView().cluster_version < cluster_log::kRelease05Version) {
    return nullptr;
  }
  if (!timer_.IsPending()) timer_.Start(kAcknowledgementTimeout, [this] { RelayOverdueReports(); });
  outbox_.GetMessage(recipient).set_report_id(++last_id_);
  const Time relay_time = environment_.scheduler.GetTime() + kAcknowledgementTimeout;
  return &unacknowledged_[recipient].emplace_back(last_id_, relay_time).message;
}

void ReportRelay::HandleMessage(NodeId sender, const wire::NamesMessage& message) {
  if (message.report_id() != 0)
    outbox_.GetMessage(sender).set_acknowledged_report_id(message.report_id());
  for (const wire::RelayedReports& reports : message.relayed_reports()) {
    const auto recipient = static_cast<NodeId>(reports.recipient_id());
    if (!buckets_.IsInitialized() || !buckets_.IsMember(recipient)) continue;
    // The master compares a request's epoch with those of its sender, so each gets this node's.
    for (const wire::Request& request : reports.message().requests()) {
      *outbox_.AddRequest(DecodeDirectory(request.directory()), "").mutable_report_change() =
          request.report_change();
    }
    for (const wire::LeaseBreak& lease_break : reports.message().lease_breaks()) {
      wire::LeaseBreak& copy = *outbox_.GetMessage(recipient).add_lease_breaks() = lease_break;
      copy.clear_version();  // Earlier breaks can still be on their way.
    }
  }
  const auto entry = unacknowledged_.find(sender);
  if (entry == unacknowledged_.end() || message.acknowledged_report_id() > last_id_) return;
  std::deque<Report>& reports = entry->second;
  while (!reports.empty() && reports.front().id <= message.acknowledged_report_id())
    reports.pop_front();
  if (reports.empty()) unacknowledged_.erase(entry);
}

void ReportRelay::RelayOverdueReports() {
  const Time now = environment_.scheduler.GetTime();
  for (auto& [recipient, reports] : unacknowledged_) {
    wire::RelayedReports relayed;
    for (; !reports.empty() && reports.front().relay_time <= now; reports.pop_front())
      relayed.mutable_message()->MergeFrom(reports.front().message);
    if (!relayed.has_message()) continue;
    environment_.counters.Increment("names.report_relays");
    relayed.set_recipient_id(ToInteger(recipient));
    const std::span<const NodeId> masters = buckets_.GetMasters();
    for (std::size_t index = 0, count = 0; index < masters.size() && count < kMaxRelayCount;
         ++index) {
      const NodeId node = masters[(ToInteger(environment_.self.id) + index) % masters.size()];
      if (node == recipient || node == environment_.self.id) continue;
      *outbox_.GetMessage(node).add_relayed_reports() = relayed;
      ++count;
    }
  }
  std::erase_if(unacknowledged_, [](const auto& entry) { return entry.second.empty(); });
  if (!unacknowledged_.empty())
    timer_.Start(kAcknowledgementTimeout, [this] { RelayOverdueReports(); });
}

}  // namespace godwit::names
