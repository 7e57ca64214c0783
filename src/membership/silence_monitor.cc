#include "membership/silence_monitor.h"

#include <algorithm>

#include "effects/overload.h"
#include "membership/message_encoding.h"
#include "membership/timing.h"

namespace godwit::membership {
namespace {

// The thresholds lie between two ticks, so that a timer's jitter does not add an interval.
constexpr Duration kAccusationDelay = kProbeInterval / 2;
constexpr Duration kVoteDelay = 3 * kProbeInterval / 2;
constexpr Duration kSuspicionDelay = 5 * kProbeInterval / 2;
// Each member gets a probe or an echo in every interval. The others suspect it at about this time.
constexpr Duration kIsolationDelay = 9 * kProbeInterval / 2;
// After this pause in probing, a missing echo says nothing about the present.
constexpr Duration kProbeSeriesTimeout = 4 * kProbeInterval;

// A suspect that answers after a shorter silence was slow, and moving its buckets only added load.
// From the third such suspicion within the window on, each doubles the delay.
constexpr Duration kBackoffWindow = 60s;
constexpr Duration kMinUsefulSilence = 1s;
constexpr std::ptrdiff_t kFreeFalseSuspicionCount = 2;
constexpr std::ptrdiff_t kMaxDelayDoublingCount = 3;

}  // namespace

SilenceMonitor::SilenceMonitor(Environment environment, const LocalNode& node,
                               DatagramTransport& transport, const FailureDetector& detector,
                               SuspicionHandler handle_suspicion,
                               Function<void(bool)> handle_isolation)
    : environment_(environment),
      node_(node),
      transport_(transport),
      detector_(detector),
      handle_suspicion_(std::move(handle_suspicion)),
      handle_isolation_(std::move(handle_isolation)),
      tick_timer_(environment_.scheduler) {}

void SilenceMonitor::HandleView() {
  const cluster_log::View& view = node_.GetView();
  std::erase_if(peers_, [&](const auto& entry) { return !view.HasMember(entry.first); });
  for (const Member member : view.members) {
    if (member != node_.self) peers_.try_emplace(member);
  }
  contact_time_ = GetTime();
  accused_.reset();
  std::erase_if(own_suspects_, [&](Member member) { return !view.HasMember(member); });
  UpdateSuspects();
}

void SilenceMonitor::HandleProbe(Member sender, const proto::Probe& probe) {
  contact_time_ = GetTime();
  if (node_.is_record_loop_stuck) return;
  proto::MembershipMessage answer;
  proto::Echo& echo = *answer.mutable_echo();
  if (const std::optional<Member> accused = FindMember(Incarnation{probe.accused_incarnation()})) {
    proto::MembershipMessage message;
    message.mutable_probe();
    SendProbe(*accused, EncodeMessage(node_, std::move(message)));
    if (GetSilence(peers_.at(*accused)) >= kVoteDelay) {
      echo.set_silent_incarnation(probe.accused_incarnation());
    }
  }
  // Also a node that has not yet read the view that admits it answers.
  transport_.Send(sender.id, EncodeMessage(node_, std::move(answer)));

  const auto entry = peers_.find(sender);
  if (entry == peers_.end() || !probe.has_verdict()) return;
  Peer& peer = entry->second;
  peer.verdict_time = GetTime();
  if (std::ranges::equal(peer.verdict, probe.suspect_incarnations())) return;
  peer.verdict.assign(probe.suspect_incarnations().begin(), probe.suspect_incarnations().end());
  UpdateSuspects();
}

void SilenceMonitor::HandleEcho(Member sender, const proto::Echo& echo) {
  contact_time_ = GetTime();
  const auto entry = peers_.find(sender);
  if (entry == peers_.end()) return;
  const bool was_suspected = own_suspects_.contains(sender);
  if (was_suspected) WithdrawSuspicion(sender, GetSilence(entry->second));
  entry->second.first_unanswered_time.reset();
  entry->second.vote = Incarnation{echo.silent_incarnation()};
  if (was_suspected || (entry->second.vote != Incarnation{} && RaiseSuspicionIfDue())) {
    SendProbes();
    UpdateSuspects();
  }
}

void SilenceMonitor::HandleTick() {
  if (node_.is_stopped) return;
  tick_timer_.Start(kProbeInterval, [this] { HandleTick(); });
  if (node_.is_record_loop_stuck || !node_.IsMember()) return;
  SelectProbers();
  UpdateIsolation();
  SelectAccused();
  RaiseSuspicionIfDue();
  SendProbes();
  UpdateSuspects();
}

void SilenceMonitor::UpdateIsolation() {
  const bool has_missed_probes =
      probers_.size() >= 2 && GetTime() - contact_time_ > kIsolationDelay;
  // Several nodes that are cut off together raise no suspicion, and still change directories.
  const bool is_isolated = has_missed_probes || !detector_.GetHealth(node_.self).silent_ids.empty();
  if (std::exchange(is_isolated_, is_isolated) != is_isolated) handle_isolation_(is_isolated);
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
      node_.is_record_loop_overloaded ||
      std::ranges::any_of(detector_.GetPeers(), [accused](const auto& entry) {
        return entry.first != accused && entry.second.message.heartbeat().is_overloaded();
      });
  return kSuspicionDelay * std::max(factor, is_overloaded ? kOverloadTimeoutFactor : 1);
}

void SilenceMonitor::SelectProbers() {
  const cluster_log::View& view = node_.GetView();
  probers_.clear();
  if (view.members.size() < 3) return;  // Two members have no majority against one of them.
  for (const Member member : view.members) {
    if (IsSuspected(member)) continue;
    probers_.insert(member.id == view.recovery_master ? probers_.begin() : probers_.end(), member);
  }
}

bool SilenceMonitor::IsResponsibleFor(Member member) const {
  return probers_.size() >= 2 &&
         (probers_[0] == node_.self || (probers_[1] == node_.self && probers_[0] == member));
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
    if (silence <= longest_silence || own_suspects_.contains(member) || !IsResponsibleFor(member))
      continue;
    longest_silence = silence;
    accused_ = member;
  }
}

bool SilenceMonitor::ShouldSuspectAccused() const {
  if (!accused_ || GetSilence(peers_.at(*accused_)) < GetSuspicionDelay(*accused_)) return false;
  std::size_t vote_count = 1;
  for (const auto& [member, peer] : peers_) {
    if (member == *accused_ || IsSuspected(member)) continue;
    // One takeover can omit only one further member's marker.
    if (GetSilence(peer) >= kVoteDelay) return false;
    if (peer.vote == accused_->incarnation) ++vote_count;
  }
  return 2 * vote_count > node_.GetView().members.size();
}

bool SilenceMonitor::RaiseSuspicionIfDue() {
  if (!ShouldSuspectAccused()) return false;
  const Member suspect = *std::exchange(accused_, std::nullopt);
  own_suspects_.insert(suspect);
  environment_.counters.Increment("membership.suspicion");
  environment_.logger.warn("suspecting node {}: a majority gets no echo from it; silence_ms={:.0f}",
                           suspect.id, ToMilliseconds(GetSilence(peers_.at(suspect))));
  return true;
}

void SilenceMonitor::WithdrawSuspicion(Member suspect, Duration silence) {
  own_suspects_.erase(suspect);
  broadcast_end_time_ = GetTime() + kProbeSeriesTimeout;
  environment_.logger.info("node {} answers again", suspect.id);
  if (silence >= kMinUsefulSilence) return;
  environment_.counters.Increment("membership.false_suspicion");
  false_suspicion_times_.push_back(GetTime());
  while (false_suspicion_times_.front() < GetTime() - kBackoffWindow)
    false_suspicion_times_.pop_front();
}

bool SilenceMonitor::IsSuspected(Member member) const {
  return std::ranges::binary_search(suspects_, member);
}

void SilenceMonitor::UpdateSuspects() {
  std::set<Member> suspects = own_suspects_;
  for (const auto& [prober, peer] : peers_) {
    // A verdict expires if its prober has failed, or its withdrawal was lost.
    if (GetTime() - peer.verdict_time >= kSilenceTimeout) continue;
    for (const std::uint64_t incarnation : peer.verdict) {
      if (const auto suspect = FindMember(Incarnation{incarnation})) suspects.insert(*suspect);
    }
  }
  if (std::ranges::equal(suspects, suspects_)) return;
  suspects_.assign(suspects.begin(), suspects.end());
  handle_suspicion_(suspects_);
}

void SilenceMonitor::SendProbes() {
  proto::MembershipMessage message;
  proto::Probe& probe = *message.mutable_probe();
  if (accused_) probe.set_accused_incarnation(ToInteger(accused_->incarnation));
  probe.set_has_verdict(true);
  for (const Member suspect : own_suspects_)
    probe.add_suspect_incarnations(ToInteger(suspect.incarnation));
  const std::string payload = EncodeMessage(node_, std::move(message));
  const bool is_broadcast = accused_ || !own_suspects_.empty() || GetTime() < broadcast_end_time_;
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
  environment_.counters.Increment("membership.probe");
  transport_.Send(recipient.id, payload);
}

}  // namespace godwit::membership
