#include "membership/degradation_detector.h"

#include <algorithm>

#include "godwit/proto/membership.pb.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

// Constant, so that an idle node's work does not grow with the cluster.
constexpr std::size_t kProbedPeerCount = 3;
// A link that was never late for this many periods shows that neither of its ends is slow.
constexpr int kMinPromptPeriodCount = 3;
constexpr std::size_t kMinAccuserCount = kProbedPeerCount / 2 + 1;
constexpr int kSlowStorageFactor = 10;
// During a degradation, a bad period undoes this many good ones.
constexpr int kRelapseScore = 5;

constexpr std::string_view kSlowMessagesCause =
    "its messages to other nodes are slow; check its network and its processor load";

}  // namespace

DegradationDetector::DegradationDetector(Environment environment,
                                         PeerSender<proto::LatencyProbe> sender, Handlers handlers)
    : environment_(environment),
      sender_(std::move(sender)),
      handlers_(std::move(handlers)),
      timer_(environment.scheduler) {}

// Of two nodes, neither can tell which one is slow.
void DegradationDetector::HandleView(const cluster_log::View& view) {
  std::map<Member, Peer> previous_peers = std::exchange(peers_, {});
  const std::size_t member_count = view.members.size();
  const auto self = std::ranges::find(view.members, environment_.self);
  if (self != view.members.end() && member_count > 2) {
    for (std::size_t step = 1; step <= std::min(kProbedPeerCount, member_count - 1); ++step) {
      const Member member = view.members[(self - view.members.begin() + step) % member_count];
      peers_[member] = previous_peers[member];
    }
  }
  if (!timer_.IsPending()) timer_.Start(kProbeInterval, [this] { HandleTick(); });
}

void DegradationDetector::HandleMessage(NodeId sender, const proto::LatencyProbe& message) {
  if (!message.has_answer()) {
    if (message.is_recipient_slow()) accuser_ids_.insert(sender);
    proto::LatencyProbe response = message;
    proto::LatencyProbe::Answer& answer = *response.mutable_answer();
    answer.set_is_prompt_with_others(IsPromptWithOthers(sender));
    answer.set_has_prompt_answer(HasPromptAnswer(sender));
    answer.set_renewal_ns(previous_renewal_time_.count());
    return SendMessage(sender, std::move(response));
  }
  for (auto& [member, peer] : peers_) {
    if (member.id != sender) continue;
    peer.answered_probe_time = Time(Duration(message.send_time_ns()));
    const Time now = environment_.scheduler.GetTime();
    const Duration round_trip_time = now - peer.answered_probe_time;
    peer.is_late |= round_trip_time > kMaxRoundTripTime;
    if (round_trip_time <= kMaxRoundTripTime) peer.prompt_answer_time = now;
    peer.min_round_trip_time = std::min(peer.min_round_trip_time, round_trip_time);
    peer.has_prompt_answer = message.answer().has_prompt_answer();
    peer.is_prompt_with_others = message.answer().is_prompt_with_others();
    peer.renewal_time = Duration(message.answer().renewal_ns());
  }
}

bool DegradationDetector::IsPromptWithOthers(NodeId excluded_id) const {
  return std::ranges::any_of(peers_, [excluded_id](const auto& entry) {
    return entry.first.id != excluded_id &&
           entry.second.prompt_period_count >= kMinPromptPeriodCount;
  });
}

bool DegradationDetector::HasPromptAnswer(NodeId excluded_id) const {
  const Time start_time = environment_.scheduler.GetTime() - kProbesPerPeriod * kProbeInterval;
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    return entry.first.id != excluded_id && entry.second.prompt_answer_time >= start_time;
  });
}

void DegradationDetector::SendMessage(NodeId recipient, proto::LatencyProbe message) {
  environment_.counters.Increment("membership.latency_message");
  sender_(recipient, std::move(message));
}

void DegradationDetector::HandleTick() {
  timer_.Start(kProbeInterval, [this] { HandleTick(); });
  for (auto& [member, peer] : peers_) peer.is_late |= peer.answered_probe_time < peer.probe_time;
  if (++probe_count_ % kProbesPerPeriod == 0) EndPeriod();
  for (auto& [member, peer] : peers_) {
    peer.probe_time = environment_.scheduler.GetTime();
    proto::LatencyProbe probe;
    probe.set_send_time_ns(peer.probe_time.time_since_epoch().count());
    // Only a period's first probe has the verdict, so that it counts once.
    probe.set_is_recipient_slow(probe_count_ % kProbesPerPeriod == 0 &&
                                peer.prompt_period_count == 0 && IsPromptWithOthers(member.id));
    SendMessage(member.id, std::move(probe));
  }
}

std::string_view DegradationDetector::JudgePeriod() const {
  const auto holds_for_most_peers = [this](auto predicate) {
    return 2 * std::ranges::count_if(peers_, predicate, [](auto& entry) { return entry.second; }) >
           std::ssize(peers_);
  };
  if (holds_for_most_peers([](const Peer& peer) {
        return (peer.is_late && peer.is_prompt_with_others) ||
               (peer.min_round_trip_time > kSevereRoundTripTime && peer.has_prompt_answer);
      })) {
    return kSlowMessagesCause;
  }
  if (renewal_time_ > kMaxRenewalTime && holds_for_most_peers([this](const Peer& peer) {
        return peer.renewal_time < std::min(renewal_time_, kLeaseDuration) / kSlowStorageFactor;
      })) {
    return "its storage is much slower than that of other nodes; check its mount";
  }
  return {};
}

void DegradationDetector::EndPeriod() {
  std::string_view cause = JudgePeriod();
  // A throttled node sends its probes and reads their answers without a pause between the two. An
  // accusation is about the previous period, which must not count twice.
  const bool was_counted = std::exchange(has_found_slowness_, !cause.empty());
  if (cause.empty() && !was_counted && accuser_ids_.size() >= kMinAccuserCount)
    cause = kSlowMessagesCause;
  accuser_ids_.clear();
  for (auto& [member, peer] : peers_) {
    peer.prompt_period_count =
        std::exchange(peer.is_late, false) ? 0 : peer.prompt_period_count + 1;
    peer.min_round_trip_time = Duration::max();
  }
  previous_renewal_time_ = std::exchange(renewal_time_, Duration::max());
  if (cause.empty()) {
    score_ = std::max(score_ - 1, 0);
    if (score_ == 0 && is_degraded_) SetCause({});
  } else if (is_degraded_) {
    score_ = std::min(score_ + kRelapseScore, probation_score_);
  } else {
    score_ = std::min(score_ + 1, kDegradationScore);
    if (score_ < kDegradationScore || !handlers_.can_degrade()) return;
    score_ = probation_score_ = std::min(2 * probation_score_, kMaxProbationScore);
    SetCause(cause);
  }
}

void DegradationDetector::SetCause(std::string_view cause) {
  is_degraded_ = !cause.empty();
  if (cause.empty()) {
    environment_.counters.Increment("membership.degradation_ended");
    environment_.logger.info("this node is no longer degraded, and returns to service");
  } else {
    environment_.counters.Increment("membership.degradation");
    environment_.logger.warn("this node is degraded, and hands its work over: {}", cause);
  }
  handlers_.handle_change(std::string(cause));
}

}  // namespace godwit::membership
