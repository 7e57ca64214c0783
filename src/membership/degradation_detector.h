#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <string>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/transport.h"

namespace godwit::proto {
class LatencyProbe;
}

namespace godwit::membership {

// Decides whether this node is *degraded*: persistently much slower than its peers. It runs on the
// record loop and probes a few peers over the reliable transport, so a round trip includes packet
// loss, both nodes' waits for a processor, and their backlogs. See journal/degraded-nodes.md.
//
// Time passes in *periods* of four probes. A period counts against this node if most of the probed
// peers are late although they are prompt with others, or have much faster storage, or if most of
// its own probers find the same of it. On busy hosts no link is always prompt, so for a peer whose
// every answer exceeds kSevereRoundTripTime, a single prompt answer from another suffices.
class DegradationDetector {
 public:
  struct Handlers {
    // Returns false if enough other nodes are degraded.
    Function<bool()> can_degrade;
    // `cause` is empty when the degradation ends.
    Function<void(const std::string& cause)> handle_change;
  };

  static constexpr Duration kProbeInterval = 250ms;
  static constexpr int kProbesPerPeriod = 4;
  static constexpr Duration kMaxRoundTripTime = 40ms;
  static constexpr Duration kSevereRoundTripTime = 10 * kMaxRoundTripTime;
  static constexpr Duration kMaxRenewalTime = 100ms;
  // The excess of bad over good periods that starts a degradation.
  static constexpr int kDegradationScore = 5;
  // The good periods that end the first one. Each further one needs twice as many.
  static constexpr int kMinProbationScore = 30;
  static constexpr int kMaxProbationScore = 32 * kMinProbationScore;

  DegradationDetector(Environment environment, PeerSender<proto::LatencyProbe> sender,
                      Handlers handlers);

  void HandleView(const cluster_log::View& view);
  void HandleMessage(NodeId sender, const proto::LatencyProbe& message);
  // `duration` is that of a renewal of the node's lease on the storage.
  void HandleRenewal(Duration duration) { renewal_time_ = std::min(renewal_time_, duration); }

 private:
  struct Peer {
    Time probe_time;  // Of the latest probe.
    Time answered_probe_time;
    Time prompt_answer_time = Time::min();  // Of the latest one.
    // In this period.
    bool is_late = false;
    Duration min_round_trip_time = Duration::max();
    int prompt_period_count = 0;
    // From its latest answer.
    bool is_prompt_with_others = false;
    bool has_prompt_answer = false;
    Duration renewal_time = Duration::max();
  };

  bool IsPromptWithOthers(NodeId excluded_id) const;
  bool HasPromptAnswer(NodeId excluded_id) const;
  void SendMessage(NodeId recipient, proto::LatencyProbe message);
  void HandleTick();
  // Returns the empty string for a good period.
  std::string_view JudgePeriod() const;
  void EndPeriod();
  void SetCause(std::string_view cause);

  Environment environment_;
  PeerSender<proto::LatencyProbe> sender_;
  Handlers handlers_;
  Timer timer_;
  std::map<Member, Peer> peers_;
  std::set<NodeId> accuser_ids_;     // The probers that have called this node slow in this period.
  bool has_found_slowness_ = false;  // By its own measurements, in the previous period.
  int probe_count_ = 0;
  // The shortest in this period, and in the previous one.
  Duration renewal_time_ = Duration::max();
  Duration previous_renewal_time_ = Duration::max();
  int score_ = 0;
  int probation_score_ = kMinProbationScore / 2;
  bool is_degraded_ = false;
};

}  // namespace godwit::membership
