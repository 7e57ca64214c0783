#include "membership/silence_monitor.h"

#include <algorithm>

#include "effects/overload.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

// The thresholds lie between two ticks, so that a timer's jitter does not add an interval.
constexpr Duration kAccusationDelay = kProbeInterval / 2;
constexpr Duration kVoteDelay = 3 * kProbeInterval / 2;
constexpr Duration kSuspicionDelay = 5 * kProbeInterval / 2;
// After this pause in probing, a missing echo says nothing about the present.
constexpr Duration kProbeSeriesTimeout = 4 * kProbeInterval;

// Both backoffs count the events within this time.
constexpr Duration kBackoffWindow = 60s;
// A suspect that answers after a shorter silence was slow, and moving its buckets only added load.
// From the third such suspicion on, each doubles the delay.
constexpr Duration kMinUsefulSilence = 1s;
constexpr std::ptrdiff_t kFreeFalseSuspicionCount = 2;
constexpr std::ptrdiff_t kMaxDelayDoublingCount = 3;
// Each earlier suspicion of the same node doubles the hold time.
constexpr Duration kMinHoldTime = 1s;
constexpr std::size_t kMaxHoldDoublingCount = 4;

void RecordEvent(std::deque<Duration>& times, Duration now) {
  times.push_back(now);
  while (times.front() < now - kBackoffWindow) times.pop_front();
}

}  // namespace

SilenceMonitor::SilenceMonitor(const Context& context, const FailureDetector& detector,
                               SuspicionHandler handle_suspicion)
    : context_(context),
      detector_(detector),
      handle_suspicion_(std::move(handle_suspicion)),
      tick_timer_(context.scheduler) {}

void SilenceMonitor::HandleView() {
  const cluster_log::View& view = context_.GetView();
  std::erase_if(peers_, [&](const auto& entry) { return !view.HasMember(entry.first); });
  for (const Member member : view.members) {
    if (member != context_.self) peers_.try_emplace(member);
  }
  accused_.reset();
  if (suspicion_ && !IsResponsibleFor(suspicion_->suspect)) suspicion_.reset();
  UpdateSuspects();
}

void SilenceMonitor::HandleProbe(Member sender, const proto::Probe& probe) {
  if (context_.is_record_loop_stuck) return;
  proto::MembershipMessage answer;
  proto::Echo& echo = *answer.mutable_echo();
  if (const std::optional<Member> accused = FindMember(Incarnation{probe.accused_incarnation()})) {
    proto::MembershipMessage message;
    message.mutable_probe();
    SendProbe(*accused, context_.EncodeMessage(std::move(message)));
    if (GetSilence(peers_.at(*accused)) >= kVoteDelay) {
      echo.set_silent_incarnation(probe.accused_incarnation());
    }
  }
  // Also a node that has not yet read the view that admits it answers.
  context_.transport.Send(sender.id, context_.EncodeMessage(std::move(answer)));

  const auto entry = peers_.find(sender);
  if (entry == peers_.end() || !probe.has_suspect_incarnation()) return;
  Verdict& verdict = entry->second.verdict;
  const Incarnation suspect{probe.suspect_incarnation()};
  verdict.last_time = GetTime();
  if (std::exchange(verdict.suspect, suspect) == suspect) return;
  verdict.first_time = GetTime();
  UpdateSuspects();
}

void SilenceMonitor::HandleEcho(Member sender, const proto::Echo& echo) {
  const auto entry = peers_.find(sender);
  if (entry == peers_.end()) return;
  if (suspicion_ && suspicion_->suspect == sender) RecordReturn(GetSilence(entry->second));
  entry->second.first_unanswered_time.reset();
  entry->second.vote = Incarnation{echo.silent_incarnation()};
  if (entry->second.vote != Incarnation{} && RaiseSuspicionIfDue()) {
    SendProbes(/*has_new_verdict=*/true);
    UpdateSuspects();
  }
}

void SilenceMonitor::HandleTick() {
  if (context_.is_stopped) return;
  tick_timer_.Start(kProbeInterval, [this] { HandleTick(); });
  if (context_.is_record_loop_stuck || !context_.IsMember()) return;
  SelectAccused();
  const bool has_new_verdict = RaiseSuspicionIfDue() || WithdrawSuspicionIfDue();
  SendProbes(has_new_verdict);
  UpdateSuspects();
}

Duration SilenceMonitor::GetSilence(const Peer& peer) const {
  if (!peer.first_unanswered_time || GetTime() - peer.last_probe_time > kProbeSeriesTimeout) {
    return {};
  }
  return GetTime() - *peer.first_unanswered_time;
}

Duration SilenceMonitor::GetSuspicionDelay(Member accused) const {
  const auto count = std::ranges::count_if(
      false_suspicion_times_, [this](Duration time) { return time >= GetTime() - kBackoffWindow; });
  const int factor =
      1 << std::clamp<std::ptrdiff_t>(count - kFreeFalseSuspicionCount, 0, kMaxDelayDoublingCount);
  // The overload of the accused alone is no reason to leave its buckets with it.
  const bool is_overloaded =
      context_.is_record_loop_overloaded ||
      std::ranges::any_of(detector_.GetPeers(), [accused](const auto& entry) {
        return entry.first != accused && entry.second.message.heartbeat().is_overloaded();
      });
  return kSuspicionDelay * std::max(factor, is_overloaded ? kOverloadTimeoutFactor : 1);
}

// Two members have no majority against one of them.
bool SilenceMonitor::IsResponsibleFor(Member member) const {
  const cluster_log::View& view = context_.GetView();
  if (view.members.size() < 3 || !peers_.contains(member)) return false;
  if (view.recovery_master == context_.self.id) return true;
  const Member deputy = view.members[view.members[0].id == view.recovery_master ? 1 : 0];
  return deputy == context_.self && member.id == view.recovery_master;
}

std::optional<Member> SilenceMonitor::FindMember(Incarnation incarnation) const {
  if (incarnation == Incarnation{}) return std::nullopt;
  for (const auto& [member, peer] : peers_) {
    if (member.incarnation == incarnation) return member;
  }
  return std::nullopt;
}

// One accused at a time bounds the probes of the voters, also when overload makes many members
// late.
void SilenceMonitor::SelectAccused() {
  accused_.reset();
  Duration longest_silence = kAccusationDelay;
  for (const auto& [member, peer] : peers_) {
    const Duration silence = GetSilence(peer);
    if (silence <= longest_silence || !IsResponsibleFor(member)) continue;
    longest_silence = silence;
    accused_ = member;
  }
  if (suspicion_ && suspicion_->suspect == accused_) accused_.reset();
}

bool SilenceMonitor::ShouldSuspectAccused() const {
  if (!accused_ || GetSilence(peers_.at(*accused_)) < GetSuspicionDelay(*accused_)) return false;
  std::size_t vote_count = 1;
  for (const auto& [member, peer] : peers_) {
    if (member == *accused_) continue;
    // A bucket's new master needs the markers of all members but one.
    if (GetSilence(peer) >= kVoteDelay) return false;
    if (peer.vote == accused_->incarnation) ++vote_count;
  }
  return 2 * vote_count > context_.GetView().members.size();
}

bool SilenceMonitor::RaiseSuspicionIfDue() {
  if (!ShouldSuspectAccused()) return false;
  const Member suspect = *std::exchange(accused_, std::nullopt);
  std::deque<Duration>& times = suspicion_times_[suspect.id];
  RecordEvent(times, GetTime());
  suspicion_ = {
      .suspect = suspect,
      .start_time = GetTime(),
      .hold_time = kMinHoldTime * (1 << std::min(times.size() - 1, kMaxHoldDoublingCount))};
  context_.counters.Increment("membership.suspicion");
  context_.logger.warn("suspecting node {}: a majority gets no echo from it; silence_ms={:.0f}",
                       suspect.id, ToMilliseconds(GetSilence(peers_.at(suspect))));
  return true;
}

bool SilenceMonitor::WithdrawSuspicionIfDue() {
  if (!suspicion_) return false;
  if (GetSilence(peers_.at(suspicion_->suspect)) >= kVoteDelay) suspicion_->return_time.reset();
  if (!suspicion_->return_time) return false;
  const bool is_superseded = FindLatestSuspect() != suspicion_->suspect.incarnation;
  if (!is_superseded && GetTime() - *suspicion_->return_time < suspicion_->hold_time) return false;
  context_.logger.info("node {} answers again", suspicion_->suspect.id);
  suspicion_.reset();
  return true;
}

void SilenceMonitor::RecordReturn(Duration silence) {
  if (!suspicion_->return_time) suspicion_->return_time = GetTime();
  if (std::exchange(suspicion_->has_returned, true) || silence >= kMinUsefulSilence) return;
  RecordEvent(false_suspicion_times_, GetTime());
  context_.counters.Increment("membership.false_suspicion");
}

// A prober raises a suspicion only when all other members answer it, so the latest one supersedes
// the other prober's.
Incarnation SilenceMonitor::FindLatestSuspect() const {
  std::pair<Duration, Incarnation> latest;
  if (suspicion_) latest = {suspicion_->start_time, suspicion_->suspect.incarnation};
  for (const auto& [prober, peer] : peers_) {
    // A verdict expires if its prober has failed, has lost its role, or its withdrawal was lost.
    const Verdict& verdict = peer.verdict;
    if (verdict.suspect != Incarnation{} && GetTime() - verdict.last_time < kSilenceTimeout) {
      latest = std::max(latest, {verdict.first_time, verdict.suspect});
    }
  }
  return latest.second;
}

void SilenceMonitor::UpdateSuspects() {
  std::vector<Member> suspects;
  if (const auto suspect = FindMember(FindLatestSuspect())) suspects.push_back(*suspect);
  if (suspects == suspects_) return;
  suspects_ = std::move(suspects);
  handle_suspicion_(suspects_);
}

void SilenceMonitor::SendProbes(bool has_new_verdict) {
  proto::MembershipMessage message;
  proto::Probe& probe = *message.mutable_probe();
  if (accused_) probe.set_accused_incarnation(ToInteger(accused_->incarnation));
  probe.set_suspect_incarnation(suspicion_ ? ToInteger(suspicion_->suspect.incarnation) : 0);
  const std::string payload = context_.EncodeMessage(std::move(message));
  const bool is_broadcast = has_new_verdict || accused_ || suspicion_;
  for (const auto& [member, peer] : peers_) {
    if (is_broadcast || IsResponsibleFor(member)) SendProbe(member, payload);
  }
}

void SilenceMonitor::SendProbe(Member recipient, const std::string& payload) {
  Peer& peer = peers_.at(recipient);
  if (GetTime() - peer.last_probe_time > kProbeSeriesTimeout) {
    peer.first_unanswered_time.reset();
    peer.vote = {};
  }
  if (!peer.first_unanswered_time) peer.first_unanswered_time = GetTime();
  peer.last_probe_time = GetTime();
  context_.counters.Increment("membership.probe");
  context_.transport.Send(recipient.id, payload);
}

}  // namespace godwit::membership
