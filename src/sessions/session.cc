#include "sessions/session.h"

#include <utility>

#include "audit/descriptions.h"
#include "sessions/continuity/durable_service.h"

namespace godwit::sessions {
namespace {

// An estimate of memory, including a connection's state.
constexpr std::ptrdiff_t kSessionBytes = 64 << 10;

// Each group has two SIDs in a token's hash table, and one in two lists.
std::ptrdiff_t EstimateGroupBytes(const User& user) {
  constexpr std::ptrdiff_t kGroupBytes = 6 * sizeof(access::Sid);
  return user.domain_groups ? kGroupBytes * std::ssize(user.domain_groups->sids) : 0;
}

}  // namespace

Session::Session(Context& context, SessionId id, User user, std::string resume_token,
                 std::uint64_t last_handle_id)
    : lease_(context.lease),
      policy_(context.policy),
      state_{context.environment, context.limits, context.budget, id, std::move(user)},
      resume_token_(std::move(resume_token)),
      replay_log_(context.limits.max_replay_bytes),
      request_window_(*context.slow_request_monitor, context.limits.max_request_count,
                      context.limits.max_request_bytes),
      trees_(state_, lease_, context.files, policy_, *context.share_statistics),
      handles_(context.files, state_.charge, last_handle_id),
      auditor_(state_, policy_, trees_, handles_),
      withdrawer_(state_, context.files.GetLockService(), trees_),
      lease_confirmer_(context.environment.scheduler, lease_, context.client_lease_marker),
      operations_(state_, lease_, context.files, context.durable_service->GetTable(), trees_,
                  handles_, withdrawer_, auditor_),
      locks_(state_, lease_, context.files, context.durable_service->GetTable(), trees_, handles_,
             withdrawer_, operations_),
      closer_(state_, lease_, context.files, context.durable_service->GetTable(), trees_, handles_,
              withdrawer_, locks_, lease_confirmer_),
      opener_(state_, lease_, context.files, context.durable_service->GetTable(), trees_, handles_,
              withdrawer_, auditor_, closer_),
      durable_opener_(state_, lease_, context.files, *context.durable_service, trees_, handles_,
                      operations_, opener_, closer_),
      client_caches_(context.files, context.durable_service->GetTable(), handles_, opener_,
                     closer_) {
  request_window_.SetUser(context.budget, state_.user);
  state_.charge.Adjust(Resource::kSessions, 1);
  state_.charge.Adjust(Resource::kMemoryBytes, kSessionBytes + EstimateGroupBytes(state_.user));
}

bool Session::Reauthenticate(User user) {
  if (user.sid != state_.user.sid) return false;
  state_.charge.Adjust(Resource::kMemoryBytes,
                       EstimateGroupBytes(user) - EstimateGroupBytes(state_.user));
  state_.user = std::move(user);
  ++state_.logon_count;
  return true;
}

std::string Session::DescribeLimits() const {
  return fmt::format(
      "a limit of the request, handle, session or user is reached: the session holds trees={} "
      "handles={} locks={} waiters={}; {}",
      trees_.GetEntries().size(), handles_.GetCount(), handles_.GetLockCount(),
      locks_.GetWaiters().size(), state_.charge.DescribeAmounts());
}

Task<AdminResult> Session::Administer(const proto::AdminRequest& request) {
  ++admin_request_count_;
  // A lock can protect persistent data. Other requests can end this session, and would wait for it.
  std::optional<OperationTracker::Scope> change;
  if (request.has_database_commit()) change.emplace(state_.handle_changes);
  std::shared_ptr<const void> change_token;
  if (audit::DescribeRequest(request, Status::kSuccess)) change_token = policy_.GetChangeToken();
  AdminResult result = co_await policy_.Administer(state_.user, request);
  change.reset();
  change_token.reset();
  if (auto description =
          audit::DescribeRequest(request, result ? Status::kSuccess : result.error().status)) {
    audit::Event event = auditor_.MakeEvent(description->type);
    event.detail = std::move(description->detail);
    event.status = description->status;
    policy_.RecordEvent(std::move(event));
  }
  co_await lease_.WaitUntilValid();
  if (--admin_request_count_ == 0) state_.change.NotifyAll();
  co_return result;
}

Task<std::vector<std::string>> Session::ListShares() {
  std::vector<std::string> names = co_await policy_.ListShares(state_.user);
  co_await lease_.WaitUntilValid();
  co_return names;
}

Task<Status> Session::DisconnectTree(TreeId tree_id) {
  co_await trees_.WaitForConnect(tree_id);
  const Status deletion_status = co_await closer_.CloseDeletingHandles(tree_id);
  if (IsWithdrawn(deletion_status)) co_return deletion_status;
  if (!trees_.Remove(tree_id)) co_return Status::kNetworkNameDeleted;
  opener_.CancelBreakWaits(tree_id);
  const Status status = co_await closer_.CloseTree(tree_id);
  co_return deletion_status == Status::kSuccess ? status : deletion_status;
}

std::map<std::string, std::size_t> Session::CountHandlesByShare() const {
  std::map<std::string, std::size_t> counts;
  for (const auto& [tree_id, tree] : trees_.GetEntries())
    counts[tree.share] += handles_.CountInTree(tree_id);
  return counts;
}

}  // namespace godwit::sessions
