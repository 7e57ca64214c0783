#include "recovery/recovery.h"

#include <algorithm>
#include <functional>
#include <set>
#include <string_view>

#include "base/check.h"
#include "effects/overload.h"
#include "recovery/rebuild.h"

namespace godwit::recovery {
namespace {

constexpr std::size_t kHistorySize = 32;

constexpr std::array<std::string_view, kStepCount> kStepCounters = {
    "recovery.freeze", "recovery.select", "recovery.merge", "recovery.queue", "recovery.thaw"};

}  // namespace

struct Recovery::Attempt {
  Attempt(Recovery& recovery, const cluster_log::View& view)
      : summary{.view = view},
        exchange(view, recovery.sender_, recovery.records_, recovery.options_),
        rebuild(recovery.environment_.self.id,
                exchange.IsCentralized() ? std::optional(view.recovery_master) : std::nullopt,
                recovery.records_, exchange),
        step_start_time(recovery.environment_.scheduler.GetTime()),
        report_timer(recovery.environment_.scheduler) {}

  RecoverySummary summary;
  Exchange exchange;
  Rebuild rebuild;
  Step step = Step::kFreeze;
  Time step_start_time;
  bool has_reported = false;
  Timer report_timer;
  std::set<NodeId> withholding_members;
};

Recovery::Recovery(Environment environment, records::RecordManager& records,
                   PeerSender<wire::RecoveryMessage> sender, Handlers handlers,
                   const Options& options)
    : environment_(environment),
      records_(records),
      sender_(std::move(sender)),
      handlers_(std::move(handlers)),
      options_(options),
      progress_timer_(environment.scheduler) {}

Recovery::~Recovery() = default;

void Recovery::HandleView(const cluster_log::View& view) {
  if (!view.AreEvictedNodesFenced() || !view.HasMember(environment_.self)) {
    // An attempt that waits for an evicted node is stalled through no fault of the members.
    progress_timer_.Cancel();
    return;
  }
  if (attempt_) {
    environment_.counters.Increment("recovery.abandoned");
  } else {
    freeze_time_ = environment_.scheduler.GetTime();
  }
  attempt_ = std::make_unique<Attempt>(*this, view);
  if (IsRecoveryMaster()) RestartProgressTimer();
  attempt_->report_timer.Start(options_.progress_timeout / 2,
                               [this, master = view.recovery_master] {
                                 if (!attempt_->has_reported)
                                   attempt_->exchange.AnnounceWithheldReport(master);
                               });
  records_.Freeze(view.generation, view.members);
}

void Recovery::ReportClaims() {
  if (attempt_ && !std::exchange(attempt_->has_reported, true)) StartStep(Step::kFreeze);
}

void Recovery::HandleMessage(NodeId sender, const wire::RecoveryMessage& message) {
  if (Generation{message.generation()} != records_.GetRouter().GetGeneration()) return;
  if (message.late_waiter_case() != wire::RecoveryMessage::LATE_WAITER_NOT_SET)
    return HandleLateWaiter(sender, message);
  if (!attempt_) return;
  if (message.is_centralized() != attempt_->exchange.IsCentralized())
    return HandleModeMismatch(sender);
  if (message.is_report_withheld()) {
    attempt_->withholding_members.insert(sender);
    return;
  }
  attempt_->withholding_members.erase(sender);
  if (progress_timer_.IsPending()) RestartProgressTimer();
  records_.GetClock().ObserveTime(Duration(message.clock()));
  records_.GetRangeRequests().ObserveThawedGeneration(Generation{message.thawed_generation()});
  attempt_->rebuild.HandleItems(sender, message);
  if (!message.is_step_complete()) return;
  attempt_->exchange.CountMark(sender);
  if (GetAwaitedMembers().empty()) FinishStep();
}

// Members with different selectors for a key would give it two data masters. This attempt stalls,
// and in the next one all members use the default mode.
void Recovery::HandleModeMismatch(NodeId sender) {
  if (options_.selection_mode != SelectionMode::kCentralized) return;
  environment_.logger.warn("ignoring recovery.selection=centralized, which node {} does not have",
                           sender);
  options_.selection_mode = SelectionMode::kDistributed;
  handlers_.request_new_view(attempt_->summary.view.generation);
}

void Recovery::OfferLateWaiter(const records::WaiterClaim& waiter) {
  wire::RecoveryMessage message;
  message.set_generation(ToInteger(attempt_->summary.view.generation));
  *message.mutable_offered_waiter() = EncodeWaiter(waiter);
  sender_(attempt_->rebuild.GetDataMaster(waiter.key), std::move(message));
}

void Recovery::HandleLateWaiter(NodeId sender, const wire::RecoveryMessage& message) {
  // Another member's thaw proves the recovery master's decision, whose message may never arrive.
  if (attempt_ && (message.has_rejected_waiter() || records_.HasHeldMessages())) {
    GODWIT_CHECK(attempt_->step == Step::kThaw, "a member thawed while this node was in step={}",
                 ToInteger(attempt_->step));
    FinishStep();
  }
  records::RangeRequests& requests = records_.GetRangeRequests();
  if (message.has_accepted_waiter()) {
    environment_.counters.Increment("recovery.late_waiter_accepted");
    return requests.AcceptLateWaiter(DecodeWaiter(message.accepted_waiter()));
  }
  if (message.has_rejected_waiter()) {
    environment_.counters.Increment("recovery.late_waiter_rejected");
    return requests.ResubmitLateWaiter(DecodeWaiter(message.rejected_waiter()));
  }
  wire::RecoveryMessage answer;
  answer.set_generation(message.generation());
  if (attempt_) {
    attempt_->rebuild.AddWaiter(DecodeWaiter(message.offered_waiter()));
    *answer.mutable_accepted_waiter() = message.offered_waiter();
  } else {
    *answer.mutable_rejected_waiter() = message.offered_waiter();
  }
  sender_(sender, std::move(answer));
}

bool Recovery::IsRecoveryMaster() const {
  return attempt_->summary.view.recovery_master == environment_.self.id;
}

std::vector<Member> Recovery::GetAwaitedMembers() const {
  const cluster_log::View& view = attempt_->summary.view;
  const bool awaits_only_master = attempt_->step == Step::kThaw && !IsRecoveryMaster();
  std::vector<Member> awaited;
  for (const Member& member : view.members) {
    if (awaits_only_master && member.id != view.recovery_master) continue;
    if (attempt_->exchange.GetMarkCount(member.id) <= ToInteger(attempt_->step))
      awaited.push_back(member);
  }
  return awaited;
}

std::vector<Member> Recovery::FindStalledMembers() const {
  std::vector<Member> stalled = GetAwaitedMembers();
  // A member that waits for another is suspect only if nobody else explains the stall.
  const auto is_withholding = [this](Member member) {
    return attempt_->withholding_members.contains(member.id);
  };
  if (!std::ranges::all_of(stalled, is_withholding)) std::erase_if(stalled, is_withholding);
  // If most members seem stalled, the fault is more likely this node's.
  if (stalled.size() * 2 > attempt_->summary.view.members.size()) return {environment_.self};
  return stalled;
}

void Recovery::StartStep(Step step) {
  const cluster_log::View& view = attempt_->summary.view;
  attempt_->step = step;
  environment_.counters.Increment(kStepCounters[ToInteger(step)]);
  switch (step) {
    case Step::kFreeze:
      attempt_->rebuild.SendReports();
      break;
    case Step::kSelect:
      attempt_->rebuild.SendAssignments();
      break;
    case Step::kMerge:  // The claims were sent as their assignments arrived.
      break;
    case Step::kQueue:
      attempt_->rebuild.SendWaitersAndLinks(std::bind_front(&Recovery::OfferLateWaiter, this));
      break;
    case Step::kThaw:
      attempt_->exchange.CompleteStep(view.recovery_master);
      return;
  }
  for (const Member& member : view.members) attempt_->exchange.CompleteStep(member.id);
}

void Recovery::FinishStep() {
  const Time now = environment_.scheduler.GetTime();
  const auto index = ToInteger(attempt_->step);
  attempt_->summary.step_times[index] = now - std::exchange(attempt_->step_start_time, now);
  if (attempt_->step == Step::kThaw) {
    FinishRecovery();
  } else {
    StartStep(static_cast<Step>(index + 1));
  }
}

void Recovery::FinishRecovery() {
  if (IsRecoveryMaster()) {
    for (const Member& member : attempt_->summary.view.members) {
      if (member != environment_.self) attempt_->exchange.CompleteStep(member.id);
    }
  }
  progress_timer_.Cancel();
  attempt_->rebuild.RestoreWaiters();
  records_.Thaw();

  if (history_.size() == kHistorySize) history_.pop_front();
  RecoverySummary& summary = history_.emplace_back(std::move(attempt_->summary));
  attempt_.reset();
  summary.end_time = environment_.scheduler.GetWallTime();
  summary.frozen_time = environment_.scheduler.GetTime() - freeze_time_;
  summary.record_count = records_.GetRouter().GetStore().GetSize();
  environment_.logger.info(
      "recovery complete: generation={} member_count={} record_count={} frozen_ms={:.1f}",
      summary.view.generation, summary.view.members.size(), summary.record_count,
      ToMilliseconds(summary.frozen_time));
  environment_.counters.Increment("recovery.completed");
  handlers_.on_thawed(summary.view.generation);
}

void Recovery::RestartProgressTimer(int expiry_number) {
  progress_timer_.Start(options_.progress_timeout, [this, expiry_number] {
    if (is_overloaded_ && expiry_number < kOverloadTimeoutFactor) {
      return RestartProgressTimer(expiry_number + 1);
    }
    const cluster_log::View view = attempt_->summary.view;
    RestartProgressTimer();
    for (const Member& member : FindStalledMembers()) {
      environment_.logger.warn("recovery makes no progress: generation={} stalled_node={}",
                               view.generation, member.id);
      environment_.counters.Increment("recovery.stalled");
      handlers_.evict_member(view.generation, member.id);
    }
  });
}

}  // namespace godwit::recovery
