#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "records/record_manager.h"
#include "records/recovery/options.h"
#include "records/recovery/report.h"

namespace godwit::recovery {

// What a node does for the buckets that move. It keeps serving all others.
enum class Step : std::uint8_t {
  kFreeze,  // Discard their records and delegations, and erase the entries of dead nodes.
  kSelect,  // Select its claims on them, and report those to the new masters.
  kMerge,   // As a new master, merge the reports until each node has sent its marker or is bounded.
  kQueue,   // Queue the waiters by position.
  kThaw,    // Execute the operations that arrived meanwhile.
};
inline constexpr std::size_t kStepCount = 5;

// One completed recovery, as this node saw it.
struct RecoverySummary {
  cluster_log::View view;
  WallTime end_time;
  // From the first view in which all evicted nodes were fenced, until it served all of its buckets.
  Duration frozen_time{};
  std::array<Duration, kStepCount> step_times{};
  std::size_t record_count = 0;  // Of which this node is the data master.
};

// The rebuild of the buckets that have moved to this node in one epoch.
struct Takeover {
  bool IsServed() const { return omitted_node_count.has_value(); }

  Generation generation{};  // Of the latest view that `awaited_nodes` reflects.
  records::Presence presence;
  std::set<NodeId> awaited_nodes;                 // Those whose markers it lacks.
  std::optional<std::size_t> omitted_node_count;  // When it was last served.
  std::set<NodeId> unbounded_nodes;               // Among the omitted ones.
};

// Keeps another kind of record in the buckets, under the same markers and bounds.
class TakeoverListener {
 public:
  // Follows each change of the BucketMap. Before it returns, it adds to the bounds and to this
  // node's registrations, and sends its part of the report.
  virtual void HandleBucketChange(std::span<const NodeId> dead_nodes) = 0;
  // A marker has arrived, so a takeover may have been served, or a node activated.
  virtual void HandleTakeoverProgress() = 0;

 protected:
  ~TakeoverListener() = default;
};

// Rebuilds the buckets that each change of the BucketMap moves to this node. Such a *takeover* is
// served once it has, for each participant, its marker or its complete bounds, whatever else fails.
// An evicted node without either is *unbounded* once its lease has ended: it may hold anything, so
// the takeover grants nothing, but executes releases and adoptions. Serving it also activates this
// node's other buckets, so if BoundTable::MayHaveUnknownGrants, all of those move first.
//
// A node has *recovered* in an epoch when it also has every master's marker of that epoch. Once all
// have, the recovery master *commits* the epoch, and the nodes discard what they have retained. It
// evicts the members that prevent this. A *recovery* lasts from a settled view until this node has
// recovered with all members present, in a view whose evicted nodes, if any, have no lease.
class Recovery {
 public:
  struct Handlers {
    // Asks membership to evict a member that stalls the recovery of this recovery master.
    Function<void(Generation, NodeId)> evict_member;
    Function<void(Generation)> on_thawed;
  };

  Recovery(Environment environment, records::RecordManager& records,
           PeerSender<wire::RecoveryMessage> sender, Handlers handlers, const Options& options);

  // Precedes the first view.
  void SetListener(TakeoverListener& listener) { listener_ = &listener; }

  // Freezes this node. Requires: it is given every view since its admission.
  void HandleView(const cluster_log::View& view);

  // Reports this node's claims and thaws it; does nothing if it already has. Every master has
  // this node's earlier messages before it recovers.
  void ReportClaims();

  // Moves the buckets of the nodes that have become suspects since the last call.
  void HandleSuspicion(std::vector<Member> suspects);
  // Gives this node's buckets away, or takes them back.
  void SetDegraded(bool is_degraded);

  // Requires: HandleView was called for the sender's view or a later one.
  void HandleMessage(NodeId sender, const wire::RecoveryMessage& message);

  // Returns the takeover that began in `epoch`, or null once it has every marker.
  const Takeover* FindTakeover(records::Epoch epoch) const {
    const auto entry = takeovers_.find(epoch);
    return entry == takeovers_.end() ? nullptr : &entry->second;
  }

  // Is also true until the first recovery has ended.
  bool IsRecovering() const { return start_time_.has_value() || history_.empty(); }

  // See effects/overload.h.
  void SetOverloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // Returns the most recent recoveries, oldest first.
  const std::deque<RecoverySummary>& GetHistory() const { return history_; }

 private:
  void StartEpoch(std::span<const NodeId> dead_nodes);
  void HandlePresenceChange();
  void SendMessage(NodeId recipient, wire::RecoveryMessage message);
  NodeId GetCommitter() const;
  void StartStep(Step step);
  void HandleProgress(NodeId sender, const wire::RecoveryMessage& message);
  void HandleMarker(NodeId sender, records::Epoch epoch);
  // Raises this node's own counter if its records may lack grants of a node whose lease has ended.
  bool MoveDoubtfulBuckets();
  void ServeTakeovers();
  // Returns true if `takeover` can be served for the first time, or with fewer restrictions.
  bool UpdateOmittedNodes(Takeover& takeover) const;
  void FinishRecovery();
  // Returns the members to evict when the recovery makes no progress.
  std::set<NodeId> FindMembersWithoutMarker() const;
  std::set<NodeId> FindStalledMembers() const;
  void RestartProgressTimer(int expiry_number = 1);

  Environment environment_;
  records::RecordManager& records_;
  PeerSender<wire::RecoveryMessage> sender_;
  Handlers handlers_;
  Options options_;
  TakeoverListener* listener_ = nullptr;

  cluster_log::View view_;
  std::vector<Member> suspects_;
  records::Epoch reported_epoch_{};
  std::map<records::Epoch, Takeover> takeovers_;
  std::set<NodeId> awaited_masters_;  // Those whose markers of this epoch are missing.
  records::Epoch recovered_epoch_{};
  Generation doubt_generation_{};  // Of the last MoveDoubtfulBuckets that returned true.

  std::optional<Time> start_time_;  // Of the current recovery.
  Step step_ = Step::kThaw;
  Time step_start_time_;
  std::array<Duration, kStepCount> step_times_{};
  std::deque<RecoverySummary> history_;

  // As the recovery master, or the committer in its absence.
  std::set<NodeId> unrecovered_masters_;
  Timer progress_timer_;
  bool is_overloaded_ = false;
};

}  // namespace godwit::recovery
