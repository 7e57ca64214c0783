#pragma once

#include <deque>
#include <map>
#include <optional>

#include <absl/functional/function_ref.h>

#include "effects/environment.h"
#include "effects/transport.h"
#include "godwit/proto/membership.pb.h"
#include "membership/incarnation_storage.h"
#include "membership/local_node.h"
#include "membership/options.h"
#include "membership/throttled_warning.h"

namespace godwit::membership {

using Joiners = std::map<Member, MountNames>;

// A member's side of admission. Every member tracks the pending joins; the master challenges them
// and admits them in groups, since each view costs a recovery.
class Admission {
 public:
  Admission(Environment environment, const LocalNode& node, const Options& options,
            const IncarnationStorage& incarnations, DatagramTransport& transport)
      : environment_(environment),
        node_(node),
        options_(options),
        incarnations_(incarnations),
        transport_(transport) {}

  void HandleView(const cluster_log::View& previous_view);
  void HandleRecoveryCompletion();
  void HandleTick();
  void HandleRequest(Member sender, const proto::MembershipMessage& message);
  void RemovePendingJoin(NodeId id);

  // Returns nullopt unless `id` has a pending join.
  std::optional<std::uint32_t> FindProcessId(NodeId id) const;

  // Returns the pending joins to admit now.
  Joiners SelectJoiners(absl::FunctionRef<bool(NodeId)> is_fencing_target) const;

 private:
  enum class ChallengeState : std::uint8_t { kNone, kWriting, kWritten };

  struct PendingJoin {
    Incarnation incarnation{};
    std::uint32_t process_id = 0;
    MountNames mounts;
    Time request_time;
    std::optional<Time> ready_time;
    ChallengeState challenge_state = ChallengeState::kNone;
    std::optional<Descriptor> challenge_file;
  };

  struct Backoff {
    std::deque<Time> removal_times;
    Time end_time;
  };

  Task<> WriteChallenge(Member joiner);
  void SendChallenge(Member joiner);
  void RecordRemoval(NodeId id);

  Environment environment_;
  const LocalNode& node_;
  const Options& options_;
  const IncarnationStorage& incarnations_;
  DatagramTransport& transport_;
  std::map<NodeId, PendingJoin> pending_joins_;
  std::map<NodeId, Backoff> backoffs_;
  std::optional<Time> failover_start_time_;  // The latest view of a recovery that removes a member.
  Time admission_time_ = Time::min();
  ThrottledWarning warning_{environment_};
  TaskScope tasks_;
};

}  // namespace godwit::membership
