#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "records/record_manager.h"
#include "recovery/options.h"
#include "recovery/report.h"

namespace godwit::recovery {

// What a node does for the buckets that a view moves. It keeps serving all others.
enum class Step : std::uint8_t {
  kFreeze,  // Discard their records and delegations, and erase the entries of dead nodes.
  kSelect,  // Select its claims on them, and report those to the new masters.
  kMerge,   // As a new master, merge the reports until every live node has sent its marker.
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

// Rebuilds the buckets that each view moves to this node, from the claims of all live nodes. Each
// such *takeover* ends by itself, whatever else fails. A *recovery* lasts from a settled view until
// no takeover remains. The recovery master evicts the members that keep one from ending.
class Recovery {
 public:
  struct Handlers {
    // Asks membership to evict a member that stalls the recovery of this recovery master.
    Function<void(Generation, NodeId)> evict_member;
    Function<void(Generation)> on_thawed;
  };

  Recovery(Environment environment, records::RecordManager& records,
           PeerSender<wire::RecoveryMessage> sender, Handlers handlers, const Options& options);

  // Freezes this node. Requires: it is given every view since its admission.
  void HandleView(const cluster_log::View& view);

  // Reports this node's claims and thaws it; does nothing if it already has. Between HandleView and
  // this call, claims can move between nodes if the view rebuilds all buckets.
  void ReportClaims();

  // Requires: HandleView was called for the sender's view or a later one.
  void HandleMessage(NodeId sender, const wire::RecoveryMessage& message);

  // Is also true until the first recovery has ended.
  bool IsRecovering() const { return start_time_.has_value() || history_.empty(); }

  // See effects/overload.h.
  void SetOverloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // Returns the most recent recoveries, oldest first.
  const std::deque<RecoverySummary>& GetHistory() const { return history_; }

 private:
  struct Takeover {
    std::set<NodeId> awaited_nodes;  // Those whose markers it lacks.
    // An evicted master that delays only its bounded keys. Reset once the others are served.
    std::optional<NodeId> bounded_node;
  };

  // Returns the registrations of the node whose witness this is, if `view` evicts only that master,
  // and they are complete. Requires: the records have not handled `view`.
  std::optional<Bounds> TakeBounds(const cluster_log::View& view);
  void SendMessage(NodeId recipient, wire::RecoveryMessage message);
  void StartStep(Step step);
  void HandleMarker(NodeId sender, const wire::RecoveryMessage& message);
  void FinishTakeovers();
  void FinishRecovery();
  void CommitRecovery();
  // Returns the members to evict when the recovery makes no progress.
  std::set<NodeId> FindStalledMembers() const;
  void RestartProgressTimer(int expiry_number = 1);

  Environment environment_;
  records::RecordManager& records_;
  PeerSender<wire::RecoveryMessage> sender_;
  Handlers handlers_;
  Options options_;

  cluster_log::View view_;
  Generation reported_generation_{};
  Timer report_timer_;
  std::optional<Bounds> bounds_;  // For the report on the latest view.
  std::map<Generation, Takeover> takeovers_;

  std::optional<Time> start_time_;  // Of the current recovery.
  Step step_ = Step::kThaw;
  Time step_start_time_;
  std::array<Duration, kStepCount> step_times_{};
  std::deque<RecoverySummary> history_;

  // As the recovery master.
  std::set<NodeId> unrecovered_members_;
  std::set<NodeId> withholding_members_;
  Timer progress_timer_;
  bool is_overloaded_ = false;
};

}  // namespace godwit::recovery
