#include "sessions/session.h"

#include <algorithm>
#include <utility>

#include "audit/descriptions.h"
#include "effects/concurrent_tasks.h"
#include "effects/work_quota.h"
#include "files/handles/delayed_deletions.h"
#include "files/handles/handle.h"
#include "identity/names.h"
#include "records/leases/lease_breaker.h"
#include "sessions/continuity/durable_service.h"
#include "volumes/share_roots.h"

namespace godwit::sessions {
namespace {

// Bounds the closes in progress, and those that one iteration of the event loop starts.
constexpr std::size_t kCloseBatchSize = 512;
constexpr std::size_t kRemovalBatchSize = 4096;
// A quarter of the time for which a logon waits for its previous session.
constexpr Duration kMaxDeletionDelay = 500ms;

// Estimates of memory, including a connection's state, and a handle's claim and record.
constexpr std::ptrdiff_t kSessionBytes = 64 << 10;
constexpr std::ptrdiff_t kTreeBytes = 512;
constexpr std::size_t kHandleBytes = 768;
constexpr std::size_t kPathCopyCount = 2;

// Each group has two SIDs in a token's hash table, and one in two lists.
std::ptrdiff_t EstimateGroupBytes(const User& user) {
  constexpr std::ptrdiff_t kGroupBytes = 6 * sizeof(access::Sid);
  return user.domain_groups ? kGroupBytes * std::ssize(user.domain_groups->sids) : 0;
}

// Has a value until a deletion on close is pending, or its close has completed.
using TrackedDeletion = std::optional<files::DelayedDeletions::Deletion>;

std::shared_ptr<TrackedDeletion> TrackDeletion(Context& context, const files::Handle& handle) {
  if (!handle.is_delete_on_close && !(handle.stream && handle.stream->is_delete_on_close))
    return nullptr;
  return std::make_shared<TrackedDeletion>(std::in_place, context.files.GetDelayedDeletions(),
                                           handle);
}

struct ClosingHandle {
  files::Handle* handle = nullptr;
  DurableHandlePointer durable;
  std::shared_ptr<TrackedDeletion> deletion;  // Null without delete-on-close.
};

bool DeletesAtClose(const Context& context, const files::Handle& handle) {
  const files::HandleInfo info = context.files.GetHandleInfo(handle);
  return info.is_delete_on_close || info.is_delete_pending;
}

// The handle's close waits for this task, and repeats the deletion whatever its outcome.
Task<> StartDeletionOnClose(Context& context, ClosingHandle closing) {
  if (!closing.deletion) co_return;
  if (co_await context.files.SetDeletePending(*closing.handle, true) == Status::kSuccess)
    closing.deletion->reset();
}

// Returns the first error.
Task<Status> CloseHandles(Context& context, std::vector<ClosingHandle> handles,
                          Interruption* interruption) {
  Status first_error = Status::kSuccess;
  std::size_t running_count = 0;
  WaitQueue completion(context.environment.scheduler);
  const auto close_handle = [&](ClosingHandle closing) -> Task<> {
    ++running_count;
    if (closing.durable) {
      DurableTable& table = context.durable_service->GetTable();
      co_await table.GetBackups().Withdraw(closing.durable);
      table.Remove(*closing.durable);
    }
    const Status status = co_await context.files.Close(*closing.handle, interruption);
    if (closing.deletion) closing.deletion->reset();
    if (first_error == Status::kSuccess) first_error = status;
    --running_count;
    completion.NotifyAll();
  };

  TaskScope closes;
  WorkQuota quota(context.environment.scheduler, kCloseBatchSize);
  for (const ClosingHandle& handle : handles) {
    if (quota.Consume()) co_await quota.Yield();
    while (running_count >= kCloseBatchSize) co_await completion.Wait();
    closes.Spawn(close_handle(handle));
  }
  while (running_count > 0) co_await completion.Wait();
  co_return first_error;
}

Task<Status> CloseHandlesInOrder(Context& context, std::vector<ClosingHandle> first_handles,
                                 std::vector<ClosingHandle> last_handles,
                                 Interruption* interruption) {
  const Status first_status =
      co_await CloseHandles(context, std::move(first_handles), interruption);
  const Status last_status = co_await CloseHandles(context, std::move(last_handles), interruption);
  co_return first_status != Status::kSuccess ? first_status : last_status;
}

bool HasCurrentRoot(const files::Tree& tree, const Environment& environment) {
  return tree.root->IsCurrent(environment.scheduler.GetTime(), tree.options.max_cache_age);
}

}  // namespace

Session::Session(Context& context, SessionId id, User user, std::string resume_token,
                 std::uint64_t last_handle_id)
    : context_(context),
      id_(id),
      user_(std::move(user)),
      resume_token_(std::move(resume_token)),
      replay_log_(context.limits.max_replay_bytes),
      request_window_(*context.slow_request_monitor, context.limits.max_request_count,
                      context.limits.max_request_bytes),
      charge_(context.budget, user_),
      last_handle_id_(last_handle_id),
      state_change_(context.environment.scheduler),
      closes_(context.environment.scheduler),
      path_changes_(context.environment.scheduler),
      handle_changes_(context.environment.scheduler) {
  request_window_.SetUser(context.budget, user_);
  charge_.Adjust(Resource::kSessions, 1);
  charge_.Adjust(Resource::kMemoryBytes, kSessionBytes + EstimateGroupBytes(user_));
}

bool Session::Reauthenticate(User user) {
  if (user.sid != user_.sid) return false;
  charge_.Adjust(Resource::kMemoryBytes, EstimateGroupBytes(user) - EstimateGroupBytes(user_));
  user_ = std::move(user);
  ++logon_count_;
  return true;
}

std::string Session::DescribeLimits() const {
  return fmt::format(
      "a limit of the request, handle, session or user is reached: the session holds trees={} "
      "handles={} locks={} waiters={}; {}",
      trees_.size(), handles_.size(), GetLockCount(), waiters_.size(), charge_.DescribeAmounts());
}

Task<Status> Session::ConnectTree(TreeId tree_id, std::string share) {
  co_await WaitForTreeConnect(tree_id);
  connecting_tree_ids_.insert(tree_id);
  auto authorized = co_await AuthorizeTree({.share = std::move(share)});
  connecting_tree_ids_.erase(tree_id);
  tree_connect_completion_.NotifyAll();
  if (!authorized) co_return authorized.error();
  if (has_ended_) co_return Status::kSessionLost;
  if (const auto entry = trees_.find(tree_id); entry != trees_.end()) {
    if (entry->second.share != authorized->share) co_return Status::kInvalidParameter;
  } else if (trees_.size() >= context_.limits.max_tree_count ||
             (!trees_.empty() && !charge_.CheckAvailable(Resource::kMemoryBytes, 0))) {
    co_return Status::kInsufficientResources;
  } else if (trees_.size() >= charged_tree_count_) {
    ++charged_tree_count_;
    charge_.Adjust(Resource::kMemoryBytes, kTreeBytes);
  }
  trees_[tree_id] = std::move(*authorized);
  co_return Status::kSuccess;
}

Task<> Session::WaitForTreeConnect(TreeId tree_id) {
  while (connecting_tree_ids_.contains(tree_id)) co_await tree_connect_completion_.Wait();
}

Task<Status> Session::DisconnectTree(TreeId tree_id) {
  co_await WaitForTreeConnect(tree_id);
  if (trees_.erase(tree_id) == 0) co_return Status::kNetworkNameDeleted;
  CancelBreakWaits(tree_id);
  const auto& handle_ids = handle_ids_by_tree_[tree_id];
  std::vector<HandleId> orphaned_ids(handle_ids.begin(), handle_ids.end());
  handle_ids_by_tree_.erase(tree_id);
  co_return co_await CloseOrphanedHandles(std::move(orphaned_ids), CloseMode::kDurable,
                                          DurableHandles::kClose);
}

bool Session::IsTreeWritable(TreeId tree_id) const {
  const auto entry = trees_.find(tree_id);
  return entry != trees_.end() && entry->second.tree && !entry->second.tree->options.is_read_only;
}

bool Session::HidesUnreadableEntries(TreeId tree_id) const {
  const auto entry = trees_.find(tree_id);
  return entry != trees_.end() && entry->second.tree &&
         entry->second.tree->options.hides_unreadable_entries;
}

std::map<std::string, std::size_t> Session::CountHandlesByShare() const {
  std::map<std::string, std::size_t> counts;
  for (const auto& [tree_id, tree] : trees_) {
    const auto ids = handle_ids_by_tree_.find(tree_id);
    counts[tree.share] += ids == handle_ids_by_tree_.end() ? 0 : ids->second.size();
  }
  return counts;
}

Task<Result<Session::TreeEntry>> Session::AuthorizeTree(TreeEntry entry) {
  entry.policy_version = GetPolicyVersion();
  const auto options = co_await context_.policy.AuthorizeShare(user_, entry.share);
  Result<files::TreePointer> tree = options.map([&](const auto&) { return entry.tree; });
  const bool has_same_options = options && entry.tree && entry.tree->options == *options;
  if (options && !(has_same_options && HasCurrentRoot(*entry.tree, context_.environment))) {
    tree = co_await context_.files.ConnectTree(*options);
    if (tree && has_same_options && (*tree)->root == entry.tree->root) tree = entry.tree;
  }
  // The share's file system ID can have been replaced during the connect, which is then refused.
  if (options && !tree && entry.policy_version != GetPolicyVersion()) {
    const auto latest = co_await context_.policy.AuthorizeShare(user_, entry.share);
    if (latest && latest->file_system_id != options->file_system_id)
      co_return co_await AuthorizeTree(std::move(entry));
  }
  co_await context_.lease.WaitUntilValid();
  if (!tree) co_return Fail(tree.error());
  entry.tree = std::move(*tree);
  co_return entry;
}

ShareStatistics::Operation Session::StartOperation(TreeId tree_id,
                                                   const records::BreakWait* break_wait) {
  ShareStatisticsMap& shares = *context_.share_statistics;
  const auto entry = trees_.find(tree_id);
  // A handle outlives its tree while a disconnect is closing it.
  if (entry == trees_.end()) return {shares[""], context_.environment.scheduler, break_wait};
  TreeEntry& tree = entry->second;
  if (tree.statistics == nullptr) tree.statistics = &shares[identity::FoldName(tree.share)];
  return {*tree.statistics, context_.environment.scheduler, break_wait};
}

Task<Result<files::TreePointer>> Session::FindTree(TreeId tree_id) {
  if (!connecting_tree_ids_.empty()) co_await WaitForTreeConnect(tree_id);
  auto entry = trees_.find(tree_id);
  if (entry == trees_.end()) co_return Fail(Status::kNetworkNameDeleted);
  if (const files::TreePointer& tree = entry->second.tree;
      tree && entry->second.policy_version == GetPolicyVersion() &&
      HasCurrentRoot(*tree, context_.environment)) {
    co_return tree;
  }

  const auto authorized = co_await AuthorizeTree(entry->second);
  if (!authorized) {
    const bool is_removed = authorized.error() == Status::kBadNetworkName;
    co_return Fail(is_removed ? Status::kNetworkNameDeleted : authorized.error());
  }
  entry = trees_.find(tree_id);
  if (entry == trees_.end() || entry->second.share != authorized->share) {
    co_return Fail(Status::kNetworkNameDeleted);
  }
  entry->second = *authorized;
  co_return authorized->tree;
}

Task<Status> Session::Close(HandleId handle_id, bool is_withdrawable) {
  while (is_quiesced_) co_await state_change_.Wait();  // An administrator can call at any time.
  if (!handles_.contains(handle_id)) co_return Status::kFileClosed;
  if (const DurableHandlePointer durable = handles_.at(handle_id).durable)
    GetDurableTable().Remove(*durable);
  const TreeId tree_id = handles_.at(handle_id).tree_id;
  const std::uint32_t lock_count = handles_.at(handle_id).lock_count;
  ShareStatistics::Operation operation = StartOperation(tree_id);
  files::Handle& handle = RemoveHandle(handle_id);
  const OperationTracker::Scope close(closes_);
  std::optional<OperationTracker::Scope> deletion;
  if (DeletesAtClose(context_, handle)) deletion.emplace(handle_changes_);
  const std::shared_ptr<TrackedDeletion> tracked_deletion = TrackDeletion(context_, handle);
  Interruption interruption =
      MakeCloseInterruption([this] { return withdrawals_ != Withdrawals::kNone; });
  const bool is_interruptible = is_withdrawable || !attachment_.is_transferable;
  Status status = co_await context_.files.Close(handle, is_interruptible ? &interruption : nullptr,
                                                is_withdrawable);
  if (IsWithdrawn(status) && trees_.contains(tree_id)) {
    AddHandle(handle_id, handle, tree_id, context_.files.GetHandleInfo(handle).path.size());
    AdjustLockCount(handle_id, lock_count);
    co_return status;
  }
  // Otherwise the tree's disconnection has relied on this close.
  if (IsWithdrawn(status)) status = co_await context_.files.Close(handle);
  operation.Complete();
  if (!context_.lease.IsValid()) co_await context_.lease.WaitUntilValid();
  co_return status;
}

void Session::AddHandle(HandleId handle_id, files::Handle& handle, TreeId tree_id,
                        std::size_t path_size) {
  const auto byte_count = static_cast<std::uint32_t>(kHandleBytes + kPathCopyCount * path_size);
  handles_.emplace(handle_id,
                   HandleEntry{.handle = &handle, .tree_id = tree_id, .byte_count = byte_count});
  charge_.Adjust(Resource::kHandles, 1);
  charge_.Adjust(Resource::kMemoryBytes, byte_count);
  handle_ids_by_tree_[tree_id].insert(handle_id);
}

files::Handle& Session::RemoveHandle(HandleId handle_id) {
  const auto position = handles_.find(handle_id);
  const HandleEntry entry = std::move(position->second);
  handles_.erase(position);
  if (const auto ids = handle_ids_by_tree_.find(entry.tree_id); ids != handle_ids_by_tree_.end()) {
    ids->second.erase(handle_id);
  }
  charge_.Adjust(Resource::kHandles, -1);
  charge_.Adjust(Resource::kMemoryBytes, -std::ptrdiff_t{entry.byte_count});
  ChargeLocks(-std::ptrdiff_t{entry.lock_count});
  return *entry.handle;
}

Result<files::HandleInfo> Session::GetHandleInfo(HandleId handle_id) const {
  const auto entry = handles_.find(handle_id);
  if (entry == handles_.end()) return Fail(Status::kFileClosed);
  return context_.files.GetHandleInfo(*entry->second.handle);
}

std::vector<HandleId> Session::ListHandleIds() const {
  std::vector<HandleId> handle_ids;
  handle_ids.reserve(handles_.size());
  for (const auto& [handle_id, entry] : handles_) handle_ids.push_back(handle_id);
  return handle_ids;
}

const files::Handle* Session::FindHandle(HandleId handle_id) const {
  const auto entry = handles_.find(handle_id);
  return entry == handles_.end() ? nullptr : entry->second.handle;
}

std::optional<TreeId> Session::FindTreeId(HandleId handle_id) const {
  const auto entry = handles_.find(handle_id);
  return entry == handles_.end() ? std::nullopt : std::optional(entry->second.tree_id);
}

const std::string& Session::GetShareName(HandleId handle_id) const {
  static const std::string no_name;  // While CloseOrphanedHandles yields.
  const auto tree = trees_.find(handles_.at(handle_id).tree_id);
  return tree == trees_.end() ? no_name : tree->second.share;
}

Task<bool> Session::PublishLeaseUse(Duration send_time) {
  relies_on_lease_ = true;
  // The file must not be removed while ConfirmLease waits for a renewal.
  do {
    if (MeasureLease(send_time) == Duration{}) co_await context_.lease.WaitUntilValid();
    if (!co_await context_.client_lease_marker->Publish()) co_return false;
  } while (MeasureLease(send_time) == Duration{});
  co_return true;
}

Task<Duration> Session::ConfirmLease(Duration send_time) {
  Duration remaining_time = MeasureLease(send_time);
  if (remaining_time == Duration{}) {
    co_await context_.lease.WaitUntilValid();
    remaining_time = MeasureLease(send_time);
  }
  if (relies_on_lease_) RecordLeaseUse();
  co_return remaining_time;
}

Duration Session::MeasureLease(Duration send_time) {
  const Duration remaining_time = context_.lease.GetRemainingTime();
  if (send_time <= Duration{}) return remaining_time;
  const Time now = context_.environment.scheduler.GetTime();
  const Time expiry = context_.lease.GetExpiry();
  client_clock_.AddSample(send_time, now, expiry);
  return std::max(remaining_time, client_clock_.GetRemainingTime(send_time, now, expiry));
}

void Session::RecordLeaseUse() {
  constexpr Duration kClientReactionTime = 500ms;
  lease_use_end_time_ =
      std::max(context_.environment.scheduler.GetTime(), context_.lease.GetExpiry()) +
      kClientReactionTime;
}

Task<AdminResult> Session::Administer(const proto::AdminRequest& request) {
  ++admin_request_count_;
  // A lock can protect persistent data. Other requests can end this session, and would wait for it.
  std::optional<OperationTracker::Scope> change;
  if (request.has_database_commit()) change.emplace(handle_changes_);
  std::shared_ptr<const void> change_token;
  if (audit::DescribeRequest(request, Status::kSuccess))
    change_token = context_.policy.GetChangeToken();
  AdminResult result = co_await context_.policy.Administer(user_, request);
  change.reset();
  change_token.reset();
  if (auto description =
          audit::DescribeRequest(request, result ? Status::kSuccess : result.error().status)) {
    audit::Event event = MakeEvent(description->type);
    event.detail = std::move(description->detail);
    event.status = description->status;
    context_.policy.RecordEvent(std::move(event));
  }
  co_await context_.lease.WaitUntilValid();
  if (--admin_request_count_ == 0) state_change_.NotifyAll();
  co_return result;
}

Task<Status> Session::CloseOrphanedHandles(std::vector<HandleId> handle_ids, CloseMode mode,
                                           DurableHandles durable_handles) {
  std::optional<OperationTracker::Scope> close(std::in_place, closes_);
  const bool has_locks = GetLockCount() > 0;
  std::vector<DurableHandlePointer> kept_handles;
  std::vector<ClosingHandle> handles;
  handles.reserve(handle_ids.size());
  WorkQuota quota(context_.environment.scheduler, kRemovalBatchSize);
  for (const HandleId handle_id : handle_ids) {
    if (quota.Consume()) co_await quota.Yield();
    // During a yield, a request can close one of the remaining handles.
    const auto entry = handles_.find(handle_id);
    if (entry == handles_.end()) continue;
    DurableHandlePointer durable = entry->second.durable;
    if (durable && durable_handles == DurableHandles::kKeep && SuspendHandle(entry->second)) {
      RemoveHandle(handle_id);
      kept_handles.push_back(std::move(durable));
    } else {
      if (durable) durable->is_discarded = true;
      files::Handle& handle = RemoveHandle(handle_id);
      handles.push_back({&handle, std::move(durable), TrackDeletion(context_, handle)});
    }
  }
  Interruption interruption = MakeCloseInterruption([this] { return IsMoveUrgent(); });
  // If slow requests delay the closes, their deletions must not follow a save by the client's next
  // session. A delete-pending file refuses that save, and keeps its name and its locks.
  TaskScope deletions;
  Timer deletion_delay(context_.environment.scheduler);
  if (has_ended_) {
    deletion_delay.Start(kMaxDeletionDelay, [&] {
      for (const ClosingHandle& closing : handles) {
        deletions.Spawn(StartDeletionOnClose(context_, closing).WithInterruption(&interruption));
      }
    });
  }
  // A lock on one file can protect others, as a database's lock protects its journal. If it were
  // released first, a change in progress could land after the next holder has read the journal.
  // An open can wait for an abandoned handle, so AbandonHandle follows the wait for path_changes_.
  co_await path_changes_.WaitForEarlierOperations();
  for (const ClosingHandle& closing : handles) {
    if (quota.Consume()) co_await quota.Yield();
    if (mode == CloseMode::kUnconfirmed) context_.files.AbandonHandle(*closing.handle);
  }
  // Otherwise closing one of these handles could grant a lock to another of them.
  co_await CancelOrphanedWaiters();
  co_await handle_changes_.WaitForEarlierOperations();
  std::vector<Task<Status>> syncs;
  for (const DurableHandlePointer& handle : kept_handles) {
    if (quota.Consume()) co_await quota.Yield();
    if (mode == CloseMode::kDurable) {
      syncs.push_back(GetDurableTable().SyncAndSettle(handle));
    } else {
      GetDurableTable().Settle(handle);
    }
  }
  std::vector<Status> statuses =
      co_await RunConcurrently(context_.environment.scheduler, std::move(syncs));
  deletion_delay.Cancel();
  // The client relies on its locks and leases until it has seen the end of its connection.
  while (has_closing_connection_ && !handles.empty()) co_await state_change_.Wait();
  // A deletion at a close is a change that a lock can protect.
  const auto others = std::ranges::partition(handles, [&](const ClosingHandle& closing) {
    return has_locks && DeletesAtClose(context_, *closing.handle);
  });
  std::vector<ClosingHandle> deleting_handles(handles.begin(), others.begin());
  handles.erase(handles.begin(), others.begin());
  // A deletion can wait for a fence, and the disconnection of a tree must not prevent a move.
  const bool can_move = attachment_.is_transferable && !has_ended_;
  // A session that cannot move ends with its node, so its syncs must not be left to the background.
  Task<Status> closes =
      CloseHandlesInOrder(context_, std::move(deleting_handles), std::move(handles),
                          attachment_.is_transferable ? nullptr : &interruption);
  statuses.push_back((co_await AwaitUnlessUrgent(std::move(closes))
                          .WithInterruption(can_move ? &interruption : nullptr))
                         .value_or(Status::kUnexpectedIoError));
  const auto failure =
      std::ranges::find_if(statuses, [](Status each) { return each != Status::kSuccess; });
  const Status status = failure == statuses.end() ? Status::kSuccess : *failure;
  close.reset();
  co_await closes_.WaitForEarlierOperations();
  co_await context_.lease.WaitUntilValid();
  co_return status;
}

Task<Status> Session::ReleaseAll(CloseMode mode, DurableHandles durable_handles) {
  has_ended_ = true;
  trees_.clear();
  handle_ids_by_tree_.clear();
  for (const auto& [handle_id, entry] : handles_) GetLeases().RepeatBreak(*entry.handle->claim);
  // The release follows the requests in progress, which must therefore wait for no other client.
  records::LeaseBreaker& breaker = context_.files.GetLockService().GetLeaseBreaker();
  breaker.SetSessionEnding(id_, true);
  Scheduler& scheduler = context_.environment.scheduler;
  if (is_force_closed_ && !handles_.empty() && scheduler.GetTime() < lease_use_end_time_)
    co_await SleepFor(scheduler, lease_use_end_time_ - scheduler.GetTime());
  // The storage can delay even a deletion's first step, and a close can have begun earlier.
  Timer announcement_delay(scheduler);
  announcement_delay.Start(kMaxDeletionDelay,
                           [this] { context_.files.GetDelayedDeletions().AnnounceDeletions(id_); });
  const Status status = co_await CloseOrphanedHandles(ListHandleIds(), mode, durable_handles);
  breaker.SetSessionEnding(id_, false);
  co_return status;
}

}  // namespace godwit::sessions
