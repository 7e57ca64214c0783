#include "records/recovery/recovery.h"

#include <algorithm>
#include <functional>
#include <string_view>

#include "effects/overload.h"

namespace godwit::recovery {
namespace {

constexpr std::size_t kHistorySize = 32;

constexpr std::array<std::string_view, kStepCount> kStepCounters = {
    "recovery.freeze", "recovery.select", "recovery.merge", "recovery.queue", "recovery.thaw"};

std::size_t CountUsedRecords(records::RecordStore& store) {
  std::size_t record_count = store.GetSize();
  store.VisitRecords([&](const records::RecordKey& /*key*/, const records::Record& record) {
    if (record.table.GetSize() == 0) --record_count;
  });
  return record_count;
}

std::vector<NodeId> ListDeadNodes(const cluster_log::View& previous_view,
                                  const cluster_log::View& view) {
  std::vector<NodeId> nodes;
  for (const auto* members : {&previous_view.members, &previous_view.evicted}) {
    for (const Member member : *members) {
      if (!view.HasMember(member) && std::ranges::count(view.evicted, member) == 0)
        nodes.push_back(member.id);
    }
  }
  return nodes;
}

}  // namespace

Recovery::Recovery(Environment environment, records::RecordManager& records,
                   PeerSender<wire::RecoveryMessage> sender, Handlers handlers,
                   const Options& options)
    : environment_(environment),
      records_(records),
      sender_(std::move(sender)),
      handlers_(std::move(handlers)),
      options_(options),
      progress_timer_(environment.scheduler) {}

void Recovery::HandleView(const cluster_log::View& view) {
  if (!view.HasMember(environment_.self)) return;
  if ((view.AreEvictedNodesFenced() || history_.empty()) && !start_time_) {
    start_time_ = step_start_time_ = environment_.scheduler.GetTime();
    step_times_ = {};
  }
  StartStep(Step::kFreeze);
  records_.HandleView(view);
  StartEpoch(ListDeadNodes(std::exchange(view_, view), view));
}

void Recovery::ReportClaims() {
  const records::BucketMap& buckets = records_.GetBuckets();
  if (reported_epoch_ == buckets.GetEpoch()) return;
  StartStep(Step::kSelect);
  const auto send_message = [this](NodeId recipient, wire::RecoveryMessage message) {
    if (recipient != environment_.self.id) return SendMessage(recipient, std::move(message));
    message.set_generation(ToInteger(view_.generation));
    message.set_epoch(ToInteger(reported_epoch_));
    MergeReport(recipient, message, records_);
  };
  ReportWriter report(environment_.self.id, records_, send_message, options_.chunk_size);
  report.SendClaims(std::exchange(reported_epoch_, buckets.GetEpoch()));
  report.SendBounds();
  // The unanswered operations precede the markers, so that each master can order all of them.
  records_.Thaw();
  for (const NodeId master : buckets.GetMasters()) report.SendMarker(master);
  StartStep(Step::kMerge);
  HandleMarker(environment_.self.id, reported_epoch_);
}

void Recovery::HandleSuspicion(std::vector<Member> suspects) {
  for (const Member suspect : suspects) {
    if (std::ranges::count(suspects_, suspect) != 0 || !records_.HandleSuspicion(suspect)) continue;
    environment_.counters.Increment("recovery.suspicions");
    HandlePresenceChange();
  }
  suspects_ = std::move(suspects);
}

void Recovery::SetDegraded(bool is_degraded) {
  if (records_.SetDegraded(is_degraded)) HandlePresenceChange();
}

void Recovery::HandleMessage(NodeId sender, const wire::RecoveryMessage& message) {
  const records::BucketMap& buckets = records_.GetBuckets();
  if (!buckets.IsFromMember(sender, Generation{message.generation()})) return;
  records_.ObserveSendTime(Duration(message.clock()));
  const records::Epoch epoch{message.epoch()};
  if (!message.presence().empty()) {
    const std::uint32_t own_counter = buckets.GetPresence().GetCounter(environment_.self.id);
    const records::Presence presence(
        {message.presence().data(), static_cast<std::size_t>(message.presence_size())});
    if (!records_.HandleAnnouncement(sender, epoch, presence)) return;
    if (presence.GetCounter(environment_.self.id) > own_counter &&
        !presence.IsPresent(environment_.self.id)) {
      environment_.logger.warn("the other nodes have suspected this one; its buckets return");
      environment_.counters.Increment("recovery.returns");
    }
    return HandlePresenceChange();
  }
  MergeReport(sender, message, records_);
  if (epoch == buckets.GetEpoch()) HandleProgress(sender, message);
  if (message.is_report_complete()) HandleMarker(sender, epoch);
}

void Recovery::StartEpoch(std::span<const NodeId> dead_nodes) {
  const records::BucketMap& buckets = records_.GetBuckets();
  // A node's next incarnation can join in the view that declares it dead. It has no claims yet.
  for (auto& [epoch, takeover] : takeovers_) {
    for (const NodeId node : dead_nodes) takeover.awaited_nodes.erase(node);
    // But it can get some from masters that still hold this node absent.
    for (const Member member : view_.members) {
      if (!takeover.IsServed() && !buckets.IsActive(environment_.self.id) &&
          !buckets.IsFromParticipant(member.id, takeover.generation)) {
        takeover.awaited_nodes.insert(member.id);
      }
    }
    takeover.generation = view_.generation;
  }
  if (buckets.GetLastMoveEpoch() == buckets.GetEpoch()) {
    wire::RecoveryMessage announcement;
    const std::span counters = buckets.GetPresence().GetCounters();
    announcement.mutable_presence()->Add(counters.begin(), counters.end());
    for (const Member member : view_.members) {
      if (member != environment_.self) SendMessage(member.id, announcement);
    }
    const std::vector<NodeId> participants = buckets.GetParticipants();
    takeovers_[buckets.GetEpoch()] = {
        view_.generation, buckets.GetPresence(), {participants.begin(), participants.end()}};
    records_.GetLocationMaster().StartTakeover();
  }
  awaited_masters_ = {buckets.GetMasters().begin(), buckets.GetMasters().end()};
  unrecovered_masters_ = awaited_masters_;
  view_.recovery_master == environment_.self.id ? RestartProgressTimer() : progress_timer_.Cancel();
  if (listener_ != nullptr) listener_->HandleBucketChange(dead_nodes);
}

void Recovery::HandlePresenceChange() {
  StartStep(Step::kFreeze);
  StartEpoch({});
  ReportClaims();
}

void Recovery::SendMessage(NodeId recipient, wire::RecoveryMessage message) {
  message.set_generation(ToInteger(view_.generation));
  message.set_epoch(ToInteger(records_.GetBuckets().GetEpoch()));
  message.set_clock(records_.GetClock().GetTime().count());
  sender_(recipient, std::move(message));
}

NodeId Recovery::GetCommitter() const {
  const records::BucketMap& buckets = records_.GetBuckets();
  return buckets.IsPresent(view_.recovery_master) ? view_.recovery_master
                                                  : buckets.GetMasters().front();
}

void Recovery::StartStep(Step step) {
  const Time now = environment_.scheduler.GetTime();
  step_times_[ToInteger(std::exchange(step_, step))] += now - std::exchange(step_start_time_, now);
  environment_.counters.Increment(kStepCounters[ToInteger(step)]);
}

void Recovery::HandleProgress(NodeId sender, const wire::RecoveryMessage& message) {
  if (message.is_committed()) return records_.HandleCommit();
  if (progress_timer_.IsPending()) RestartProgressTimer();
  if (!message.is_recovered() || unrecovered_masters_.erase(sender) == 0) return;
  if (!unrecovered_masters_.empty()) return;
  wire::RecoveryMessage commit;
  commit.set_is_committed(true);
  for (const NodeId master : records_.GetBuckets().GetMasters()) SendMessage(master, commit);
  environment_.counters.Increment("recovery.commits");
  if (records_.GetBuckets().GetMasters().size() == view_.members.size()) progress_timer_.Cancel();
}

void Recovery::HandleMarker(NodeId sender, records::Epoch epoch) {
  const records::BucketMap& buckets = records_.GetBuckets();
  for (auto& [takeover_epoch, takeover] : takeovers_) {
    if (buckets.GetAnnouncedPresence(sender).Includes(takeover.presence)) {
      takeover.awaited_nodes.erase(sender);
    }
  }
  if (epoch == buckets.GetEpoch()) {
    awaited_masters_.erase(sender);
    records_.GetBackupBypass().HandleMarker(sender);
  }
  if (records_.IsFrozen()) return;
  if (MoveDoubtfulBuckets()) return HandlePresenceChange();
  ServeTakeovers();
  if (listener_ != nullptr) listener_->HandleTakeoverProgress();
  if (!awaited_masters_.empty() || !buckets.IsActivated()) return;
  if (std::exchange(recovered_epoch_, buckets.GetEpoch()) == buckets.GetEpoch()) return;
  records_.GetBounds().HandleRecovery();
  // After a commit, the present nodes' contributions would count as an unbounded node's bounds.
  if (std::ranges::all_of(takeovers_,
                          [](const auto& entry) { return entry.second.unbounded_nodes.empty(); })) {
    wire::RecoveryMessage message;
    message.set_is_recovered(true);
    SendMessage(GetCommitter(), std::move(message));
  }
  if (start_time_ && buckets.GetMasters().size() == view_.members.size() &&
      (!view_.CanEvictedNodeAnswer() || history_.empty())) {
    FinishRecovery();
  }
}

bool Recovery::MoveDoubtfulBuckets() {
  const records::BucketMap& buckets = records_.GetBuckets();
  const auto has_unknown_grants = [this](Member node) {
    return records_.GetBounds().MayHaveUnknownGrants(node.id);
  };
  if (!buckets.IsFenceLate() || std::ranges::none_of(view_.evicted, has_unknown_grants) ||
      std::exchange(doubt_generation_, view_.generation) == view_.generation) {
    return false;
  }
  environment_.counters.Increment("recovery.doubtful_buckets_moved");
  const NodeId self = environment_.self.id;
  records::Presence presence = buckets.GetPresence();
  presence.RaiseCounter(self, presence.GetCounter(self) + records::Presence::kCycleLength);
  return records_.HandleAnnouncement(self, buckets.GetEpoch(), presence);
}

void Recovery::ServeTakeovers() {
  std::optional<std::pair<records::Epoch, records::Presence>> latest;
  for (auto entry = takeovers_.begin(); entry != takeovers_.end();) {
    auto& [epoch, takeover] = *entry;
    const std::set<NodeId>& nodes = takeover.awaited_nodes;
    if (UpdateOmittedNodes(takeover)) {
      if (!latest) StartStep(Step::kQueue);
      latest = {epoch, takeover.presence};
      records_.GetLocationMaster().ServeTakeover(epoch, {nodes.begin(), nodes.end()},
                                                 takeover.unbounded_nodes);
      if (!takeover.unbounded_nodes.empty())
        environment_.counters.Increment("recovery.served_without_bounds");
      if (!nodes.empty()) environment_.counters.Increment("recovery.served_with_bounds");
    }
    entry = nodes.empty() ? takeovers_.erase(entry) : std::next(entry);
  }
  if (!latest) return;
  StartStep(Step::kThaw);
  records_.ActivatePresence(latest->first, latest->second);
  if (!awaited_masters_.empty()) StartStep(Step::kMerge);
}

// Bounds that were complete stay valid for a served takeover when their node returns: that node
// obtains nothing here before its marker.
bool Recovery::UpdateOmittedNodes(Takeover& takeover) const {
  const std::set<NodeId>& nodes = takeover.awaited_nodes;
  const auto is_bounded = [this](NodeId node) { return records_.GetBounds().IsComplete(node); };
  if (!takeover.omitted_node_count) {
    // Until its lease has ended, the previous master could refuse a request for a lock whose
    // release this node has acknowledged.
    const auto can_omit = [&](NodeId node) {
      return is_bounded(node) || records_.GetBuckets().HasLeaseEnded(node);
    };
    if (!std::ranges::all_of(nodes, can_omit)) return false;
    takeover.unbounded_nodes = nodes;
  }
  const std::size_t erased_count = std::erase_if(takeover.unbounded_nodes, [&](NodeId node) {
    return !nodes.contains(node) || is_bounded(node);
  });
  return std::exchange(takeover.omitted_node_count, nodes.size()) != nodes.size() ||
         erased_count > 0;
}

void Recovery::FinishRecovery() {
  const Time now = environment_.scheduler.GetTime();
  step_times_[ToInteger(step_)] += now - step_start_time_;
  if (history_.size() == kHistorySize) history_.pop_front();
  const RecoverySummary& summary = history_.emplace_back(
      RecoverySummary{.view = view_,
                      .end_time = environment_.scheduler.GetWallTime(),
                      .frozen_time = now - std::exchange(start_time_, std::nullopt).value_or(now),
                      .step_times = step_times_,
                      .record_count = CountUsedRecords(records_.GetStore())});
  environment_.logger.info(
      "recovery complete: generation={} member_count={} record_count={} frozen_ms={:.1f}",
      view_.generation, view_.members.size(), summary.record_count,
      ToMilliseconds(summary.frozen_time));
  environment_.counters.Increment("recovery.completed");
  handlers_.on_thawed(view_.generation);
}

std::set<NodeId> Recovery::FindMembersWithoutMarker() const {
  std::set<NodeId> ids = awaited_masters_;
  for (const Member member : view_.members) {
    if (!records_.GetBuckets().IsPresent(member.id)) ids.insert(member.id);
  }
  return ids;
}

// A master whose marker this node has, but that does not recover, lacks another one's. That is no
// master's fault while a node is absent, because its bounds may be incomplete.
std::set<NodeId> Recovery::FindStalledMembers() const {
  std::set<NodeId> stalled = FindMembersWithoutMarker();
  if (stalled.empty() && view_.AreEvictedNodesFenced()) stalled = unrecovered_masters_;
  // If most members seem stalled, the fault is more likely this node's.
  if (stalled.size() * 2 > view_.members.size()) return {environment_.self.id};
  return stalled;
}

void Recovery::RestartProgressTimer(int expiry_number) {
  progress_timer_.Start(options_.progress_timeout, [this, expiry_number] {
    if (is_overloaded_ && expiry_number < kOverloadTimeoutFactor) {
      return RestartProgressTimer(expiry_number + 1);
    }
    // Several masters that lack only each other's markers have a failed link, whose detection takes
    // longer than one timeout, and evicts only one end.
    if (expiry_number == 1 && unrecovered_masters_.size() > 1 && FindMembersWithoutMarker().empty())
      return RestartProgressTimer(expiry_number + 1);
    RestartProgressTimer();
    for (const NodeId node : FindStalledMembers()) {
      environment_.logger.warn("recovery makes no progress: generation={} stalled_node={}",
                               view_.generation, node);
      environment_.counters.Increment("recovery.stalled");
      handlers_.evict_member(view_.generation, node);
    }
  });
}

}  // namespace godwit::recovery
