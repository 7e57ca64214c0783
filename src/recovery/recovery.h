#pragma once

#include <array>
#include <deque>
#include <memory>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "records/record_manager.h"
#include "recovery/exchange.h"
#include "recovery/options.h"

namespace godwit::recovery {

// A member leaves each of the first four steps when every member has sent it that step's items.
// It then tells the recovery master, which thaws all members once all have done so.
enum class Step : std::uint8_t {
  kFreeze,  // Discard the records' contents, and retain or report the claimed keys.
  kSelect,  // Announce each key's data master.
  kMerge,   // Send claims to the data masters.
  kQueue,   // Send the waiters, including those that arrived during the freeze.
  kThaw,    // Wait for the recovery master.
};
inline constexpr std::size_t kStepCount = 5;

// One completed recovery, as this node saw it.
struct RecoverySummary {
  cluster_log::View view;
  WallTime end_time;
  Duration frozen_time{};  // Includes abandoned attempts.
  std::array<Duration, kStepCount> step_times{};
  std::size_t record_count = 0;  // Of which this node became the data master.
};

// Rebuilds the records from the members' claims whenever a view is settled.
class Recovery {
 public:
  struct Handlers {
    // Asks membership to evict a member that stalls the recovery of this recovery master.
    Function<void(Generation, NodeId)> evict_member;
    Function<void(Generation)> on_thawed;
    // Asks membership for a view with the same members.
    Function<void(Generation)> request_new_view;
  };

  Recovery(Environment environment, records::RecordManager& records,
           PeerSender<wire::RecoveryMessage> sender, Handlers handlers, const Options& options);
  ~Recovery();

  // A settled view that includes this node freezes it, and abandons an unfinished attempt.
  void HandleView(const cluster_log::View& view);

  // Lets the attempt that HandleView started proceed; does nothing if it already has. Between the
  // two calls, claims can move between nodes.
  void ReportClaims();

  // Requires: HandleView was called for the sender's view or a later one.
  void HandleMessage(NodeId sender, const wire::RecoveryMessage& message);

  // See effects/overload.h.
  void SetOverloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // Returns the most recent recoveries, oldest first.
  const std::deque<RecoverySummary>& GetHistory() const { return history_; }

 private:
  struct Attempt;

  bool IsRecoveryMaster() const;
  // Returns the members whose mark for the current step has not arrived.
  std::vector<Member> GetAwaitedMembers() const;
  // Returns the members to evict when the attempt makes no progress.
  std::vector<Member> FindStalledMembers() const;
  void StartStep(Step step);
  void FinishStep();
  void FinishRecovery();
  void RestartProgressTimer(int expiry_number = 1);
  void HandleModeMismatch(NodeId sender);
  void OfferLateWaiter(const records::WaiterClaim& waiter);
  void HandleLateWaiter(NodeId sender, const wire::RecoveryMessage& message);

  Environment environment_;
  records::RecordManager& records_;
  PeerSender<wire::RecoveryMessage> sender_;
  Handlers handlers_;
  Options options_;
  std::unique_ptr<Attempt> attempt_;
  Time freeze_time_;
  Timer progress_timer_;
  bool is_overloaded_ = false;
  std::deque<RecoverySummary> history_;
};

}  // namespace godwit::recovery
