#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <type_traits>

#include "effects/interruption.h"
#include "sessions/session_state.h"
#include "sessions/tree_table.h"

namespace godwit::sessions {

// The requests that a move withdraws. A blocking lock request loses its order of arrival by that.
enum class Withdrawals : std::uint8_t { kNone, kExceptBlockingLocks, kAll };

inline bool IsWithdrawn(Status status) { return status == Status::kWithdrawn; }
template <typename Value>
bool IsWithdrawn(const Result<Value>& result) {
  return !result && IsWithdrawn(result.error());
}

// `Value` is Status or a Result.
template <typename Value>
Value MakeFailure(Status status) {
  if constexpr (std::is_same_v<Value, Status>) {
    return status;
  } else {
    return Fail(status);
  }
}

// Decides when the requests of one session are withdrawn.
//
// A request is withdrawn while it waits before its first effect (see Interruption) if the session
// is abandoned, or after SetWithdrawals. It then fails with kWithdrawn. While an evicted node is
// not fenced, the end of its tree or handle withdraws it too, with the status of that.
class RequestWithdrawer {
 public:
  using Condition = Function<bool() const>;

  RequestWithdrawer(SessionState& session, records::LockService& locks, const TreeTable& trees)
      : session_(session), locks_(locks), trees_(trees) {}

  // For a move. Requires: the session is quiesced, unless `withdrawals` is kNone.
  void SetWithdrawals(Withdrawals withdrawals) { withdrawals_ = withdrawals; }
  Withdrawals GetWithdrawals() const { return withdrawals_; }
  // Returns true if a request that cannot be withdrawn should fail; see Interruption::is_urgent.
  bool IsMoveUrgent() const;
  // For a request that has failed with kWithdrawn, which gets no response. If the session moves,
  // the destination executes the client's repetition. Otherwise the caller repeats the request.
  Task<> WaitForRepetition(RequestId request_id);
  const std::multiset<RequestId>& GetWithdrawnRequests() const { return withdrawn_request_ids_; }

  // A request with several steps is withdrawn between two, and its repetition skips the completed
  // ones. A destination below cluster version 5 would repeat them.
  void SetCanMoveSteps(bool can_move) { can_move_steps_ = can_move; }
  bool CanMoveSteps() const { return can_move_steps_; }
  void SetCompletedStepCount(RequestId id, std::uint32_t count) { step_counts_[id] = count; }
  std::uint32_t TakeCompletedStepCount(RequestId id) {
    const auto entry = step_counts_.extract(id);
    return entry ? entry.mapped() : 0;
  }
  const std::map<RequestId, std::uint32_t>& GetCompletedStepCounts() const { return step_counts_; }

  // These two span an administrator's close of the handle.
  void BeginForcedClose(HandleId handle_id) { forced_handle_ids_.insert(handle_id); }
  void EndForcedClose(HandleId handle_id) {
    forced_handle_ids_.erase(forced_handle_ids_.find(handle_id));
  }
  bool HasForcedClose(HandleId handle_id) const { return forced_handle_ids_.contains(handle_id); }

  // For a request that a move withdraws from `min_withdrawals` on. `is_orphaned` must outlive the
  // result.
  Interruption MakeInterruption(const Condition& is_orphaned,
                                Withdrawals min_withdrawals = Withdrawals::kExceptBlockingLocks);
  // For a close, which takes effect without a client too.
  Interruption MakeCloseInterruption(Function<bool()> is_requested);

  template <typename Value>
  Task<Value> RunWithdrawable(Task<Value> call, TreeId tree_id, HandleId handle_id = {},
                              Withdrawals min_withdrawals = Withdrawals::kExceptBlockingLocks) {
    const Condition is_orphaned = [&] {
      return !trees_.Contains(tree_id) || HasForcedClose(handle_id);
    };
    Interruption interruption = MakeInterruption(is_orphaned, min_withdrawals);
    Value result = co_await std::move(call).WithInterruption(&interruption);
    if (!IsWithdrawn(result) || (!session_.is_abandoned && !is_orphaned())) co_return result;
    co_return MakeFailure<Value>(handle_id == HandleId{} ? Status::kNetworkNameDeleted
                                                         : Status::kFileClosed);
  }

 private:
  SessionState& session_;
  records::LockService& locks_;
  const TreeTable& trees_;
  Withdrawals withdrawals_ = Withdrawals::kNone;
  std::multiset<RequestId> withdrawn_request_ids_;
  bool can_move_steps_ = false;
  std::map<RequestId, std::uint32_t> step_counts_;
  std::multiset<HandleId> forced_handle_ids_;
};

}  // namespace godwit::sessions
