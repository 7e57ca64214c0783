#include "membership/admission.h"

#include <algorithm>

#include "membership/coherence_proof.h"
#include "membership/message_encoding.h"
#include "membership/shared_mount.h"

namespace godwit::membership {
namespace {

constexpr Duration kPendingJoinTimeout = 1s;

// Unless all nodes are present, a group is admitted when it stops growing, or after the maximum.
constexpr Duration kGroupIdleDelay = 150ms;
constexpr Duration kMaxGroupDelay = 600ms;

// After a recovery that removed a member, the survivors have a backlog. The next freeze waits for
// this multiple of its duration, which grows with the load. But a node that has taken over the
// member's address has two nodes' clients until then, so beyond kLongFailoverDelay it grows slowly.
constexpr int kFailoverDelayFactor = 30;
constexpr Duration kLongFailoverDelay = 400ms;
constexpr int kLongFailoverDelayFactor = 3;
constexpr Duration kMaxFailoverDelay = 1500ms;

// The readmission delay doubles with each further removal within the window.
constexpr Duration kAdmissionBackoffWindow = 60s;
constexpr std::size_t kFreeRemovalCount = 2;
constexpr Duration kMinBackoff = 1s;
constexpr std::size_t kMaxDoublingCount = 3;

}  // namespace

void Admission::HandleView(const cluster_log::View& previous_view) {
  const cluster_log::View& view = node_.GetView();
  if (failover_start_time_ || !std::ranges::includes(view.members, previous_view.members)) {
    failover_start_time_ = node_.GetTime();
  }
  for (const Member member : previous_view.members) {
    if (!view.HasMember(member)) RecordRemoval(member.id);
  }
  for (const Member member : view.members) {
    if (!previous_view.HasMember(member)) RemovePendingJoin(member.id);
  }
  // A joiner prepares its proof anew for a member that becomes the master again.
  if (view.recovery_master != previous_view.recovery_master) {
    for (auto& [id, join] : pending_joins_) {
      join.challenge_state = ChallengeState::kNone;
      if (const auto file = std::exchange(join.challenge_file, std::nullopt)) {
        incarnations_.CloseFile(*file);
      }
    }
  }
  // Readiness refers to the members of one view.
  for (auto& [id, join] : pending_joins_) join.ready_time.reset();
}

void Admission::HandleRecoveryCompletion() {
  const std::optional<Time> start_time = std::exchange(failover_start_time_, std::nullopt);
  if (!start_time) return;
  const Time now = node_.GetTime();
  const Duration duration = now - *start_time;
  admission_time_ =
      now + std::min({kFailoverDelayFactor * duration,
                      kLongFailoverDelay + kLongFailoverDelayFactor * duration, kMaxFailoverDelay});
}

void Admission::HandleTick() {
  const Time oldest_time = node_.GetTime() - kPendingJoinTimeout;
  for (auto next = pending_joins_.begin(); next != pending_joins_.end();) {
    const auto& [id, join] = *next++;
    if (join.request_time < oldest_time) RemovePendingJoin(id);
  }
}

void Admission::HandleRequest(Member sender, const proto::MembershipMessage& message) {
  if (node_.GetView().HasMember(sender)) return;
  if (pending_joins_[sender.id].incarnation != sender.incarnation) RemovePendingJoin(sender.id);
  PendingJoin& join = pending_joins_[sender.id];
  join.incarnation = sender.incarnation;
  join.process_id = message.process_id();
  join.request_time = node_.GetTime();

  const proto::JoinRequest& request = message.join_request();
  join.mounts = {request.mounts().begin(), request.mounts().end()};
  if (!request.is_ready() || Generation{message.generation()} != node_.GetView().generation) {
    join.ready_time.reset();
  } else if (!join.ready_time) {
    join.ready_time = join.request_time;
  }

  if (Incarnation{request.challenger_incarnation()} != node_.self.incarnation ||
      Generation{message.generation()} != node_.GetView().generation || !node_.IsMaster()) {
    return;
  }
  if (join.challenge_state == ChallengeState::kWritten) {
    SendChallenge(sender);
  } else if (join.challenge_state == ChallengeState::kNone) {
    join.challenge_state = ChallengeState::kWriting;
    tasks_.Spawn(WriteChallenge(sender));
  }
}

void Admission::RemovePendingJoin(NodeId id) {
  const auto entry = pending_joins_.extract(id);
  if (entry && entry.mapped().challenge_file)
    incarnations_.CloseFile(*entry.mapped().challenge_file);
}

std::optional<std::uint32_t> Admission::FindProcessId(NodeId id) const {
  const auto entry = pending_joins_.find(id);
  if (entry == pending_joins_.end()) return std::nullopt;
  return entry->second.process_id;
}

Joiners Admission::SelectJoiners(absl::FunctionRef<bool(NodeId)> is_fencing_target) const {
  const std::vector<Member>& members = node_.GetView().members;
  const Time now = node_.GetTime();
  Joiners joiners;
  Time first_ready_time = Time::max();
  Time last_ready_time = Time::min();
  for (const auto& [id, join] : pending_joins_) {
    if (!join.ready_time || std::ranges::count(members, id, &Member::id) > 0) continue;
    if (node_.GetView().IsExcluded(id) || is_fencing_target(id)) continue;
    if (backoffs_.contains(id) && now < backoffs_.at(id).end_time) continue;
    // A joiner that shares a mount with a member finds that in the view, and exits.
    if (FindNodeWithSharedMount(joiners, id, join.mounts)) continue;
    joiners[{id, join.incarnation}] = join.mounts;
    first_ready_time = std::min(first_ready_time, *join.ready_time);
    last_ready_time = std::max(last_ready_time, *join.ready_time);
  }
  const bool is_due = members.size() + joiners.size() >= options_.node_ids.size() ||
                      last_ready_time <= now - kGroupIdleDelay ||
                      first_ready_time <= now - kMaxGroupDelay;
  if (!is_due || now < admission_time_) joiners.clear();
  return joiners;
}

Task<> Admission::WriteChallenge(Member joiner) {
  const auto file = co_await incarnations_.RunJob([&](const Directory& directory) {
    return WriteCoherenceChallenge(directory, joiner, node_.self);
  });
  const auto entry = pending_joins_.find(joiner.id);
  if (entry == pending_joins_.end() || entry->second.incarnation != joiner.incarnation ||
      entry->second.challenge_state != ChallengeState::kWriting) {
    if (file && *file) incarnations_.CloseFile(**file);
  } else if (file) {
    entry->second.challenge_state = ChallengeState::kWritten;
    entry->second.challenge_file = *file;
    SendChallenge(joiner);
  } else {
    entry->second.challenge_state = ChallengeState::kNone;
    warning_.Log(file.error().message);
  }
}

void Admission::SendChallenge(Member joiner) {
  proto::MembershipMessage message;
  proto::JoinChallenge& challenge = *message.mutable_join_challenge();
  challenge.set_joiner_incarnation(ToInteger(joiner.incarnation));
  challenge.set_fencing_method(std::string(GetFencingMethodName(options_.fencing_method)));
  challenge.set_boot_id(node_.identity.boot_id);
  transport_.Send(joiner.id, EncodeMessage(node_, std::move(message)));
}

void Admission::RecordRemoval(NodeId id) {
  const Time now = node_.GetTime();
  Backoff& backoff = backoffs_[id];
  backoff.removal_times.push_back(now);
  while (backoff.removal_times.front() < now - kAdmissionBackoffWindow)
    backoff.removal_times.pop_front();
  backoff.end_time = now;
  if (const std::size_t count = backoff.removal_times.size(); count > kFreeRemovalCount) {
    environment_.counters.Increment("membership.readmission_backoff");
    backoff.end_time +=
        kMinBackoff * (1 << std::min(count - kFreeRemovalCount - 1, kMaxDoublingCount));
  }
}

}  // namespace godwit::membership
