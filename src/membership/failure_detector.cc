#include "membership/failure_detector.h"

#include <algorithm>
#include <set>

#include "membership/timing.h"

namespace godwit::membership {
namespace {

constexpr int kMinLossyLateCount = 3;
// A pause can interrupt one broadcast.
constexpr std::uint64_t kMinMissedHeartbeatCount = 2;
constexpr Duration kMaxRetransmissionTimeout = 120s;  // Of Linux's TCP.

}  // namespace

void FailureDetector::HandleView() {
  const cluster_log::View& view = node_.GetView();
  for (const Member member : view.evicted) eviction_generations_[member.id] = view.generation;
  for (const auto& [member, peer] : peers_) {
    if (view.HasMember(member)) continue;
    const proto::Heartbeat& heartbeat = peer.message.heartbeat();
    for (const std::uint32_t target_id : heartbeat.agent_target_ids()) {
      Time& deadline = orphaned_agent_deadlines_[static_cast<NodeId>(target_id)];
      deadline = std::max(
          deadline, node_.GetTime() + std::chrono::milliseconds(heartbeat.agent_timeout_ms()));
    }
  }
  std::erase_if(peers_, [&](const auto& entry) { return !view.HasMember(entry.first); });
  for (const Member member : view.members) {
    if (member != node_.self) {
      peers_.try_emplace(member, Peer{view.generation, node_.running_clock.GetElapsed()});
    } else if (own_first_generation_ == Generation{}) {
      own_first_generation_ = view.generation;
    }
  }
}

void FailureDetector::HandleTick() {
  if (node_.HasLease()) return;
  own_suspension_time_ = node_.running_clock.GetElapsed();
  if (node_.lease_expiry == Time::min()) return;
  // A client of the storage doubles its delay between attempts. So after an outage, one host can
  // return as much later than another as the outage has lasted.
  const Duration outage_duration = node_.GetTime() - node_.lease_expiry + kLeaseDuration;
  outage_grace_end_ =
      std::max(outage_grace_end_,
               own_suspension_time_ + std::min(outage_duration, kMaxRetransmissionTimeout));
}

bool FailureDetector::HandleHeartbeat(Member sender, const proto::MembershipMessage& message) {
  const auto entry = peers_.find(sender);
  if (entry == peers_.end()) return false;
  Peer& peer = entry->second;
  const Duration now = node_.running_clock.GetElapsed();
  if (peer.was_heard && node_.IsMember() && IsHeartbeatOverdue(peer)) {
    peer.late_count = now < peer.late_until ? peer.late_count + 1 : 1;
    peer.late_until = now + kLatenessHoldTime;
    const Duration silence = GetSilence(peer);
    const bool has_own_pause = node_.GetTime() - peer.heard_time > silence + kTickInterval;
    if (!has_own_pause && silence > (message.heartbeat().silence_ms() * 1ms) + kHeartbeatTolerance)
      peer.delayed_until = peer.late_until;
  }
  peer.heard_at = now;
  peer.heard_time = node_.GetTime();
  peer.was_heard = true;
  peer.message = message;
  peer.has_missed_heartbeats = false;
  for (const auto& [incarnation, sequence_number] :
       message.heartbeat().relayed_sequence_numbers()) {
    for (auto& [member, other] : peers_) {
      other.has_missed_heartbeats |=
          member.incarnation == Incarnation{incarnation} &&
          sequence_number >= other.message.heartbeat().sequence_number() + kMinMissedHeartbeatCount;
    }
  }
  if (message.heartbeat().has_lease()) {
    peer.suspended_since.reset();
  } else if (!peer.suspended_since) {
    peer.suspended_since = peer.heard_at;
  }
  return true;
}

Duration FailureDetector::GetSilence(const Peer& peer) const {
  return node_.running_clock.GetElapsed() - peer.heard_at;
}

bool FailureDetector::HasMajorityHeartbeats() const {
  const std::size_t member_count = node_.GetView().members.size();
  return 2 * (member_count - GetOwnHealth().silent_ids.size()) > member_count;
}

bool FailureDetector::IsAnyPeerOverloaded() const {
  return std::ranges::any_of(
      peers_, [](const auto& entry) { return entry.second.message.heartbeat().is_overloaded(); });
}

bool FailureDetector::MayPeerRunAgent(NodeId target) const {
  if (options_.fencing_method == FencingMethod::kProcess) return false;
  const auto deadline = orphaned_agent_deadlines_.find(target);
  if (deadline != orphaned_agent_deadlines_.end() && node_.GetTime() < deadline->second) {
    return true;
  }
  const auto eviction = eviction_generations_.find(target);
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const proto::MembershipMessage& message = entry.second.message;
    // A peer can start an agent until it has read the declaration of death.
    return (eviction != eviction_generations_.end() &&
            Generation{message.generation()} <= eviction->second) ||
           std::ranges::count(message.heartbeat().agent_target_ids(), ToInteger(target)) > 0;
  });
}

bool FailureDetector::IsAnyPeerSuspended() const {
  return std::ranges::any_of(peers_, [this](const auto& entry) {
    return entry.second.suspended_since && GetSilence(entry.second) < kSilenceTimeout;
  });
}

bool FailureDetector::IsViewDelayedByStorage() const {
  const bool has_outage = node_.running_clock.GetElapsed() < outage_grace_end_;
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return IsHeard(peer) && Generation{peer.message.generation()} < node_.GetView().generation &&
           (has_outage || peer.suspended_since);
  });
}

bool FailureDetector::MayHaveFailed(Member member) const {
  const Peer& peer = peers_.at(member);
  if (!node_.IsMember()) return !peer.was_heard || GetSilence(peer) > kSilenceTimeout / 2;
  return IsHeartbeatOverdue(peer) || peer.suspended_since;
}

void FailureDetector::AddReport(proto::Heartbeat& heartbeat) const {
  const MemberHealth health = GetOwnHealth();
  for (const NodeId id : health.late_ids) heartbeat.add_late_node_ids(ToInteger(id));
  for (const NodeId id : health.lossy_ids) heartbeat.add_lossy_node_ids(ToInteger(id));
  for (const NodeId id : health.silent_ids) heartbeat.add_silent_node_ids(ToInteger(id));
  // After its own pause, this node can send a heartbeat before it reads those that are queued.
  if (!node_.running_clock.HasResumedRecently()) {
    for (const NodeId id : health.evictable_ids) heartbeat.add_evictable_node_ids(ToInteger(id));
  }
  std::set<std::uint32_t> reported_ids;
  for (const auto& [member, peer] : peers_) {
    if (peer.has_missed_heartbeats) heartbeat.add_missed_node_ids(ToInteger(member.id));
    const auto& silent_ids = peer.message.heartbeat().silent_node_ids();
    if (IsHeard(peer)) reported_ids.insert(silent_ids.begin(), silent_ids.end());
  }
  for (const auto& [member, peer] : peers_) {
    if (!IsHeard(peer) || !reported_ids.contains(ToInteger(member.id))) continue;
    (*heartbeat.mutable_relayed_sequence_numbers())[ToInteger(member.incarnation)] =
        peer.message.heartbeat().sequence_number();
  }
}

MemberHealth FailureDetector::GetOwnHealth() const {
  MemberHealth health{
      .id = node_.self.id, .has_report = true, .is_degraded = !node_.degradation_cause.empty()};
  for (const auto& [member, peer] : peers_) {
    const Duration silence = GetSilence(peer);
    const Duration now = node_.running_clock.GetElapsed();
    const bool is_lossy = peer.late_count >= kMinLossyLateCount && now < peer.late_until;
    if (is_lossy) health.lossy_ids.push_back(member.id);
    // Only the next heartbeat tells whether a short silence is a pause of its sender.
    if (is_lossy || silence >= kSilenceTimeout || now < peer.delayed_until)
      health.late_ids.push_back(member.id);
    if (silence >= kSilenceTimeout) health.silent_ids.push_back(member.id);
    if (silence >= kEvictionTimeout) health.evictable_ids.push_back(member.id);
  }
  return health;
}

MemberHealth FailureDetector::GetHealth(Member member) const {
  if (member == node_.self) return GetOwnHealth();
  const Peer& peer = peers_.at(member);
  MemberHealth health{.id = member.id};
  health.has_failed = HasLostStorage(peer);
  health.has_report = IsHeard(peer);
  if (health.has_report) {
    const Generation generation{peer.message.generation()};
    health.is_renewing = !peer.suspended_since;
    health.is_degraded = !peer.message.heartbeat().degradation_cause().empty();
    health.late_ids = FilterReport(peer.message.heartbeat().late_node_ids(), generation);
    health.lossy_ids = FilterReport(peer.message.heartbeat().lossy_node_ids(), generation);
    health.silent_ids = FilterReport(peer.message.heartbeat().silent_node_ids(), generation);
    health.evictable_ids = FilterReport(peer.message.heartbeat().evictable_node_ids(), generation);
    // That this node hears a member does not show that its link to the reporter has failed. Those
    // heartbeats may have been queued before that member's pause, or sent after the report.
    std::erase_if(health.evictable_ids, [&](NodeId id) {
      const Member reported = *std::ranges::find(node_.GetView().members, id, &Member::id);
      return reported != node_.self && IsHeard(peers_.at(reported)) &&
             std::ranges::count(peer.message.heartbeat().missed_node_ids(), ToInteger(id)) == 0;
    });
  }
  return health;
}

std::optional<NodeId> FailureDetector::FindLossyMember() const {
  std::vector<MemberHealth> members;
  for (const Member member : node_.GetView().members) members.push_back(GetHealth(member));
  return membership::FindLossyMember(members);
}

bool FailureDetector::IsHeard(const Peer& peer) const {
  return peer.was_heard && GetSilence(peer) < kSilenceTimeout;
}

// A peer's suspension counts only for the time during which this node had a lease.
bool FailureDetector::HasLostStorage(const Peer& peer) const {
  if (!peer.suspended_since) return false;
  const Duration start = *peer.suspended_since > own_suspension_time_
                             ? *peer.suspended_since
                             : std::max(own_suspension_time_, outage_grace_end_);
  return peer.heard_at - start >= kEvictionTimeout;
}

bool FailureDetector::IsHeartbeatOverdue(const Peer& peer) const {
  return GetSilence(peer) >
         GetHeartbeatInterval(node_.GetView().members.size()) + kHeartbeatTolerance;
}

// Drops the IDs by which the reporter meant an incarnation that is no longer a member.
std::vector<NodeId> FailureDetector::FilterReport(
    const google::protobuf::RepeatedField<std::uint32_t>& node_ids,
    Generation report_generation) const {
  const std::vector<Member>& members = node_.GetView().members;
  std::vector<NodeId> member_ids;
  for (const std::uint32_t node_id : node_ids) {
    const auto member = std::ranges::find(members, static_cast<NodeId>(node_id), &Member::id);
    if (member == members.end()) continue;
    const Generation first_generation =
        *member == node_.self ? own_first_generation_ : peers_.at(*member).first_generation;
    if (first_generation <= report_generation) member_ids.push_back(member->id);
  }
  return member_ids;
}

}  // namespace godwit::membership
