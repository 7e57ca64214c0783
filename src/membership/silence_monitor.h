#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/function.h"
#include "membership/context.h"
#include "membership/failure_detector.h"

namespace godwit::membership {

// Finds a silent member within about 300 ms, so that its buckets can move long before its eviction.
// A suspicion evicts nobody, and no grant depends on its being right.
//
// A *prober* makes the decision, so the cost is linear in the number of members. The master probes
// every member. Its *deputy*, the other member with the lowest ID, probes the master, and all
// members while the master is late or suspected.
//
//   1. A member misses an echo. The prober's next probes name it as accused.
//   2. Each recipient probes the accused itself, and its echoes vote once that has failed.
//   3. With a majority of votes, and echoes from all other members, the prober suspects the
//   accused.
//      Its probes name the suspect until it withdraws the suspicion.
//
// All times are on the running clock. See journal/fast-suspicion.md.
class SilenceMonitor {
 public:
  using SuspicionHandler = Function<void(std::vector<Member> suspects)>;

  SilenceMonitor(const Context& context, const FailureDetector& detector,
                 SuspicionHandler handle_suspicion);

  void Start() { HandleTick(); }
  void HandleView();
  void HandleProbe(Member sender, const proto::Probe& probe);
  void HandleEcho(Member sender, const proto::Echo& echo);

  // Has at most one element, because a bucket move can omit only one member, and never this node.
  const std::vector<Member>& GetSuspects() const { return suspects_; }

 private:
  // What a peer's probes state, and when they first and last did.
  struct Verdict {
    Incarnation suspect{};  // Zero if none.
    Duration first_time{};
    Duration last_time{};
  };

  struct Peer {
    Duration last_probe_time{};
    std::optional<Duration> first_unanswered_time;  // Of this node's probes.
    Incarnation vote{};                             // In its latest echo.
    Verdict verdict;
  };

  // This node's own verdict, as a prober.
  struct Suspicion {
    Member suspect;
    Duration start_time;
    Duration hold_time;                   // For which it must answer before this is withdrawn.
    std::optional<Duration> return_time;  // Since when it has answered every probe.
    bool has_returned = false;
  };

  void HandleTick();
  Duration GetTime() const { return context_.running_clock.GetElapsed(); }
  // Returns for how long the peer has not answered this node's probes.
  Duration GetSilence(const Peer& peer) const;
  Duration GetSuspicionDelay(Member accused) const;
  bool IsResponsibleFor(Member member) const;
  std::optional<Member> FindMember(Incarnation incarnation) const;

  void SelectAccused();
  bool ShouldSuspectAccused() const;
  // Return whether `suspicion_` has changed.
  bool RaiseSuspicionIfDue();
  bool WithdrawSuspicionIfDue();
  void RecordReturn(Duration silence);
  // Returns zero if no verdict names one.
  Incarnation FindLatestSuspect() const;
  void UpdateSuspects();

  void SendProbes(bool has_new_verdict);
  void SendProbe(Member recipient, const std::string& payload);

  const Context& context_;
  const FailureDetector& detector_;
  SuspicionHandler handle_suspicion_;
  Timer tick_timer_;
  std::map<Member, Peer> peers_;
  std::optional<Member> accused_;
  std::optional<Suspicion> suspicion_;
  std::vector<Member> suspects_;
  std::map<NodeId, std::deque<Duration>> suspicion_times_;
  std::deque<Duration> false_suspicion_times_;
};

}  // namespace godwit::membership
