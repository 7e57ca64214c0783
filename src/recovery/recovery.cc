#include "recovery/recovery.h"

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

}  // namespace

Recovery::Recovery(Environment environment, records::RecordManager& records,
                   PeerSender<wire::RecoveryMessage> sender, Handlers handlers,
                   const Options& options)
    : environment_(environment),
      records_(records),
      sender_(std::move(sender)),
      handlers_(std::move(handlers)),
      options_(options),
      report_timer_(environment.scheduler),
      progress_timer_(environment.scheduler) {}

void Recovery::HandleView(const cluster_log::View& view) {
  if (!view.HasMember(environment_.self)) return;
  if (view.AreEvictedNodesFenced() && !start_time_) {
    start_time_ = step_start_time_ = environment_.scheduler.GetTime();
    step_times_ = {};
  }
  StartStep(Step::kFreeze);
  bounds_ = TakeBounds(view);
  if (!records_.HandleView(view)) return;
  view_ = view;

  // A node's next incarnation can join in the view that declares it dead. It has no claims yet.
  const records::BucketMap& buckets = records_.GetBuckets();
  for (auto& [generation, takeover] : takeovers_) {
    std::erase_if(takeover.awaited_nodes,
                  [&](NodeId node) { return !buckets.IsFromParticipant(node, generation); });
  }
  const std::vector<NodeId> participants = buckets.GetParticipants();
  takeovers_[view.generation].awaited_nodes = {participants.begin(), participants.end()};
  records_.GetLocationMaster().StartTakeover();

  report_timer_.Start(options_.progress_timeout / 2, [this] {
    wire::RecoveryMessage message;
    message.set_is_report_withheld(true);
    SendMessage(view_.recovery_master, std::move(message));
  });
  withholding_members_.clear();
  // A recovery that waits for an evicted node is stalled through no fault of the members.
  if (view.AreEvictedNodesFenced() && view.recovery_master == environment_.self.id) {
    unrecovered_members_ = takeovers_[view.generation].awaited_nodes;
    RestartProgressTimer();
  } else {
    progress_timer_.Cancel();
  }
}

void Recovery::ReportClaims() {
  if (reported_generation_ == view_.generation) return;
  report_timer_.Cancel();
  StartStep(Step::kSelect);
  ReportWriter report(environment_.self.id, records_, std::bind_front(&Recovery::SendMessage, this),
                      options_.chunk_size);
  report.SendClaims(std::exchange(reported_generation_, view_.generation));
  if (const auto bounds = std::exchange(bounds_, std::nullopt)) report.SendBounds(*bounds);
  // The unanswered operations precede the markers, so that each master can order all of them.
  records_.Thaw();
  for (const NodeId master : records_.GetBuckets().GetMasters()) report.SendMarker(master);
  StartStep(Step::kMerge);
  FinishTakeovers();
}

void Recovery::HandleMessage(NodeId sender, const wire::RecoveryMessage& message) {
  const Generation generation{message.generation()};
  if (!records_.GetBuckets().IsFromParticipant(sender, generation)) return;
  records_.ObserveSendTime(Duration(message.clock()));
  if (generation == view_.generation && progress_timer_.IsPending()) {
    if (message.is_report_withheld()) {
      withholding_members_.insert(sender);
      return;
    }
    withholding_members_.erase(sender);
    if (message.is_recovered()) unrecovered_members_.erase(sender);
    unrecovered_members_.empty() ? CommitRecovery() : RestartProgressTimer();
  }
  if (message.is_committed() && generation == view_.generation) {
    records_.GetDeletionCopies().HandleCommit();
  }
  MergeReport(sender, message, records_);
  if (message.is_report_complete()) HandleMarker(sender, message);
}

std::optional<Bounds> Recovery::TakeBounds(const cluster_log::View& view) {
  records::Registrations::KeySet keys =
      records_.GetLocationMaster().GetRegistrations().TakeWitnessedKeys();
  const records::BucketMap& buckets = records_.GetBuckets();
  std::vector<Member> removed;
  for (const Member member : view_.members) {
    if (!view.HasMember(member)) removed.push_back(member);
  }
  if (removed.size() != 1 || std::ranges::count(view.evicted, removed.front()) == 0) {
    return std::nullopt;
  }
  const NodeId node = removed.front().id;
  const auto takeover = takeovers_.find(view_.generation);
  const bool has_marker =
      takeover == takeovers_.end() || !takeover->second.awaited_nodes.contains(node);
  if (!buckets.IsParticipant(node) || buckets.FindWitness(node) != environment_.self.id ||
      !has_marker) {
    return std::nullopt;
  }
  return Bounds{node, std::move(keys)};
}

void Recovery::SendMessage(NodeId recipient, wire::RecoveryMessage message) {
  message.set_generation(ToInteger(view_.generation));
  message.set_clock(records_.GetClock().GetTime().count());
  sender_(recipient, std::move(message));
}

void Recovery::StartStep(Step step) {
  const Time now = environment_.scheduler.GetTime();
  step_times_[ToInteger(std::exchange(step_, step))] += now - std::exchange(step_start_time_, now);
  environment_.counters.Increment(kStepCounters[ToInteger(step)]);
}

void Recovery::HandleMarker(NodeId sender, const wire::RecoveryMessage& message) {
  const Generation marker_generation{message.generation()};
  for (auto& [generation, takeover] : takeovers_) {
    if (generation <= marker_generation) takeover.awaited_nodes.erase(sender);
    if (generation == marker_generation && message.has_bounded_node()) {
      takeover.bounded_node = static_cast<NodeId>(message.bounded_node());
    }
  }
  FinishTakeovers();
}

void Recovery::FinishTakeovers() {
  std::vector<Generation> generations;
  for (const auto& [generation, takeover] : takeovers_) {
    const auto is_bounded = [&](NodeId node) { return node == takeover.bounded_node; };
    if (std::ranges::all_of(takeover.awaited_nodes, is_bounded)) generations.push_back(generation);
  }
  if (generations.empty() || records_.IsFrozen()) return;
  StartStep(Step::kQueue);
  for (const Generation generation : generations) {
    if (Takeover& takeover = takeovers_.at(generation); takeover.awaited_nodes.empty()) {
      takeovers_.erase(generation);
      records_.GetLocationMaster().FinishTakeover(generation);
    } else {
      takeover.bounded_node.reset();
      records_.GetLocationMaster().ServeUnboundedKeys(generation);
      environment_.counters.Increment("recovery.served_before_death");
    }
  }
  StartStep(Step::kThaw);
  records_.GetLocationMaster().ResumeAllWork();
  if (!takeovers_.empty()) return StartStep(Step::kMerge);
  FinishRecovery();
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
  wire::RecoveryMessage message;
  message.set_is_recovered(true);
  SendMessage(view_.recovery_master, std::move(message));
  environment_.counters.Increment("recovery.completed");
  handlers_.on_thawed(view_.generation);
}

void Recovery::CommitRecovery() {
  progress_timer_.Cancel();
  wire::RecoveryMessage message;
  message.set_is_committed(true);
  for (const Member member : view_.members) SendMessage(member.id, message);
}

// A member whose marker this node has, but that does not recover, lacks another member's.
std::set<NodeId> Recovery::FindStalledMembers() const {
  std::set<NodeId> stalled =
      takeovers_.empty() ? unrecovered_members_ : takeovers_.rbegin()->second.awaited_nodes;
  // A member that waits for another is suspect only if nobody else explains the stall.
  if (!std::ranges::includes(withholding_members_, stalled)) {
    for (const NodeId node : withholding_members_) stalled.erase(node);
  }
  // If most members seem stalled, the fault is more likely this node's.
  if (stalled.size() * 2 > view_.members.size()) return {environment_.self.id};
  return stalled;
}

void Recovery::RestartProgressTimer(int expiry_number) {
  progress_timer_.Start(options_.progress_timeout, [this, expiry_number] {
    if (is_overloaded_ && expiry_number < kOverloadTimeoutFactor) {
      return RestartProgressTimer(expiry_number + 1);
    }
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
