#pragma once

#include <map>
#include <optional>
#include <vector>

#include "godwit/proto/membership.pb.h"
#include "membership/eviction_plan.h"
#include "membership/local_node.h"
#include "membership/options.h"

namespace godwit::membership {

// Tracks the heartbeats of the view's other members. All times are on the running clock.
class FailureDetector {
 public:
  struct Peer {
    Generation first_generation{};  // The first view in which this node saw it.
    Duration heard_at{};            // The time of that view until its first heartbeat.
    Time heard_time;                // The same on the ordinary clock.
    bool was_heard = false;
    std::optional<Duration> suspended_since;
    Duration late_until{};
    Duration delayed_until{};  // The same without the lateness that a pause of either end explains.
    int late_count = 0;        // Since `late_until` last passed.
    proto::MembershipMessage message;    // Its latest heartbeat.
    bool has_missed_heartbeats = false;  // Another peer has received later ones than `message`.
  };

  FailureDetector(const LocalNode& node, const Options& options) : node_(node), options_(options) {}

  void HandleView();
  void HandleTick();

  // Returns false if `sender` is not a member.
  bool HandleHeartbeat(Member sender, const proto::MembershipMessage& message);

  const std::map<Member, Peer>& GetPeers() const { return peers_; }
  Duration GetSilence(const Peer& peer) const;
  bool HasMajorityHeartbeats() const;
  bool IsAnyPeerOverloaded() const;
  // Also considers the agents that no heartbeat has announced yet, and those of former members.
  bool MayPeerRunAgent(NodeId target) const;
  // Considers only the peers that this node hears.
  bool IsAnyPeerSuspended() const;
  // Returns true if a peer that this node hears has not read the view, and is suspended or may
  // still be returning from an outage of the whole storage.
  bool IsViewDelayedByStorage() const;
  // Returns whether the files of the peer `member` are worth polling.
  bool MayHaveFailed(Member member) const;

  // Adds this node's report of whom it does not hear, and what it relays to other reporters.
  void AddReport(proto::Heartbeat& heartbeat) const;
  // Requires: `member` is in the view. Uses only heartbeats.
  MemberHealth GetHealth(Member member) const;
  // See membership::FindLossyMember.
  std::optional<NodeId> FindLossyMember() const;

 private:
  MemberHealth GetOwnHealth() const;
  bool IsHeard(const Peer& peer) const;
  bool HasLostStorage(const Peer& peer) const;
  bool IsHeartbeatOverdue(const Peer& peer) const;
  std::vector<NodeId> FilterReport(const google::protobuf::RepeatedField<std::uint32_t>& node_ids,
                                   Generation report_generation) const;

  const LocalNode& node_;
  const Options& options_;
  std::map<Member, Peer> peers_;
  std::map<NodeId, Time> orphaned_agent_deadlines_;    // By target.
  std::map<NodeId, Generation> eviction_generations_;  // The last view with that node as evicted.
  Generation own_first_generation_{};
  Duration own_suspension_time_{};  // When this node last had no lease.
  Duration outage_grace_end_{};     // For the peers that were suspended together with this node.
};

}  // namespace godwit::membership
