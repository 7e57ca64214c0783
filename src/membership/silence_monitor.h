#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/function.h"
#include "effects/environment.h"
#include "effects/transport.h"
#include "godwit/proto/membership.pb.h"
#include "membership/failure_detector.h"
#include "membership/local_node.h"

namespace godwit::membership {

// Finds a silent member within about 300 ms, so that its buckets can move long before its eviction.
// A suspicion evicts nobody, and no grant depends on its being right.
//
// A *prober* makes the decision, so the cost is linear in the number of members. Of the members
// that are not suspected, the master comes first, and the others follow by ID. The first, the
// *leader*, probes every member. The second, its *deputy*, probes the leader, and all members while
// the leader is late.
//
//   1. A member misses an echo. The prober's next probes name it as accused.
//   2. Each recipient probes the accused itself, and its echoes vote once that has failed.
//   3. With a majority of votes, and echoes from all other members that are not yet suspected, the
//   prober suspects the accused. Its probes name the suspect until that answers.
//
// All times are on the running clock. See journal/fast-suspicion.md.
class SilenceMonitor {
 public:
  using SuspicionHandler = Function<void(std::vector<Member> suspects)>;

  SilenceMonitor(Environment environment, const LocalNode& node, DatagramTransport& transport,
                 const FailureDetector& detector, SuspicionHandler handle_suspicion,
                 Function<void(bool)> handle_isolation);

  void Start() { HandleTick(); }
  void HandleView();
  void HandleProbe(Member sender, const proto::Probe& probe);
  void HandleEcho(Member sender, const proto::Echo& echo);

  // Returns the other members that a prober suspects, sorted.
  const std::vector<Member>& GetSuspects() const { return suspects_; }

 private:
  struct Peer {
    Duration last_probe_time{};
    std::optional<Duration> first_unanswered_time;  // Of this node's probes.
    Incarnation vote{};                             // In its latest echo.
    // From its latest probe that had one.
    std::vector<std::uint64_t> verdict;
    Duration verdict_time{};
  };

  void HandleTick();
  Duration GetTime() const { return node_.running_clock.GetElapsed(); }
  // Returns for how long the peer has not answered this node's probes.
  Duration GetSilence(const Peer& peer) const;
  Duration GetSuspicionDelay(Member accused) const;
  bool IsResponsibleFor(Member member) const;
  std::optional<Member> FindMember(Incarnation incarnation) const;

  void SelectProbers();
  void SelectAccused();
  bool ShouldSuspectAccused() const;
  bool RaiseSuspicionIfDue();
  void WithdrawSuspicion(Member suspect, Duration silence);
  bool IsSuspected(Member member) const;
  void UpdateSuspects();
  void UpdateIsolation();

  void SendProbes();
  void SendProbe(Member recipient, const std::string& payload);

  Environment environment_;
  const LocalNode& node_;
  DatagramTransport& transport_;
  const FailureDetector& detector_;
  SuspicionHandler handle_suspicion_;
  Function<void(bool)> handle_isolation_;
  Duration contact_time_{};  // Of the latest probe, echo or view.
  bool is_isolated_ = false;
  Timer tick_timer_;
  std::map<Member, Peer> peers_;
  std::vector<Member> probers_;    // The leader, the deputy, and their successors.
  Duration broadcast_end_time_{};  // Until then a withdrawal is repeated, in case it is lost.
  std::optional<Member> accused_;
  std::set<Member> own_suspects_;  // This node's verdict, as a prober.
  std::vector<Member> suspects_;
  std::deque<Duration> false_suspicion_times_;
};

}  // namespace godwit::membership
