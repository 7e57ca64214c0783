#include "simulation/cluster/caching_client.h"

#include <ranges>

#include "files/handles/handle.h"
#include "records/leases/lease_table.h"
#include "sessions/continuity/durable_service.h"
#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

using files::FileService;
using records::Caching;

constexpr std::size_t kValueSize = 8;
constexpr std::uint64_t kLockSpacing = 1024;
constexpr std::uint32_t kLock =
    files::LockElement::kExclusive | files::LockElement::kFailImmediately;
constexpr std::uint32_t kUnlock = files::LockElement::kUnlock;
constexpr Duration kMaxMessageDelay = 2500ms;
constexpr Duration kMaxEvictionDelay = 4s;
constexpr Duration kMaxHeartbeatAge = 600ms;  // A node sends its backups two a second.
// A handle that has not changed for this time survives so many simultaneous failures.
constexpr Duration kCopyDelay = 3s;
constexpr std::size_t kMaxFailureCount = 3;
constexpr Duration kIdlePollInterval = 500ms;

// Returns a time before which the node has neither crashed nor become silent for good.
Duration GetFailureTime(Daemon* daemon) {
  const DaemonHistory& history = daemon->GetHistory();
  const Duration time = std::min({history.stop_time, history.eviction_time, history.death_time});
  if (time == kNever) return kNever;
  // A silent node is killed at its eviction.
  const auto fault = std::ranges::lower_bound(history.fault_times, time - kMaxEvictionDelay);
  const bool is_crash = fault != history.fault_times.end() && *fault == history.stop_time &&
                        history.stop_time == time;
  return is_crash ? time : time - kMaxEvictionDelay;
}

// Returns a time until which a node that has failed was heard. An outage can delay its eviction.
Duration GetSilenceTime(const Cluster& cluster, Daemon* daemon) {
  Duration time = GetFailureTime(daemon);
  for (const Fault& fault : std::views::reverse(cluster.GetFaults())) {
    if (fault.HasTarget(daemon->GetId()) && fault.OverlapsInterval(time, time))
      time = fault.start_time;
  }
  return time;
}

// The known issue journal/bugs/silent-node-leaves-one-backup.md. Returns true if a third of
// `absent_nodes` has been silent just before the last two of `failures`, which are in time order,
// in a cluster of fewer than five nodes.
bool AreTwoFailuresBesideSilence(const Cluster& cluster, std::span<Daemon* const> failures,
                                 const std::set<NodeId>& absent_nodes) {
  constexpr Duration kMinSuspectedSilence = 187ms;
  if (failures.size() < 2 || cluster.GetNodeIds().size() >= 5) return false;
  const std::span<Daemon* const> last_failures = failures.last(2);
  const DaemonHistory& history = last_failures.front()->GetHistory();
  const Duration max_time = std::min(history.stop_time, history.death_time);
  const Duration min_time = GetFailureTime(last_failures.front()) - kMaxMessageDelay;
  const auto is_third_node = [&](NodeId node) {
    return absent_nodes.contains(node) &&
           std::ranges::count(last_failures, node, &Daemon::GetId) == 0;
  };
  return std::ranges::any_of(cluster.GetFaults(), [&](const Fault& fault) {
    // These faults let heartbeats pass.
    if (fault.violates_assumption || fault.name == "fault.held_link" ||
        fault.name == "fault.log_errors")
      return false;
    return fault.end_time - kMinSuspectedSilence >= fault.start_time &&
           fault.OverlapsInterval(min_time, max_time) &&
           std::ranges::any_of(fault.target_nodes, is_third_node);
  });
}

// Returns true if a node can have been silent for 15 s without being dead at `request_time`. Only
// then may a lock that does not wait get kRetry.
bool HasOverdueDeath(Cluster& cluster, Duration request_time) {
  const Duration deadline = cluster.GetSimulation().GetTime() - 14s;  // Clock rates differ by 7%.
  const auto is_overdue = [&](Daemon& daemon) {
    return daemon.GetHistory().death_time >= request_time - kMaxMessageDelay &&
           GetSilenceTime(cluster, &daemon) <= deadline;
  };
  const auto delays_eviction = [&](const Fault& fault) {
    return fault.violates_assumption && fault.end_time >= deadline;
  };
  return std::ranges::any_of(cluster.GetDaemons(), is_overdue) ||
         std::ranges::any_of(cluster.GetFaults(), delays_eviction);
}

}  // namespace

CachingClient::CachingClient(Cluster& cluster, Scheduler& scheduler, CacheModel& model,
                             std::size_t index)
    : NodeClient(cluster, scheduler), model_(model), index_(index) {
  request_.caching = random_.DrawOneOf({Caching::kAll, Caching::kAll, Caching::kAll,
                                        Caching::kRead | Caching::kHandle, Caching::kRead});
  if (random_.DrawBool(0.8)) fmt::format_to(request_.key.emplace().key.begin(), "{}", index);
  request_.is_key_of_inode = request_.key && random_.DrawBool(0.3);  // It is Linux's.
}

Task<> CachingClient::Run(Duration idle_duration) {
  if (co_await Connect() == Status::kSuccess && co_await Open() == Status::kSuccess) {
    while (random_.DrawBool(0.9)) {
      if (idle_duration > 0s && random_.DrawBool(0.5))
        co_await WaitWhileConnected(std::exchange(idle_duration, {}));
      if (random_.DrawBool(0.1)) co_await Disconnect();
      if (grant_id_ && random_.DrawBool(0.3)) co_await Disconnect();
      if (!IsConnected() && ((grant_id_ && random_.DrawBool(0.7)) || !co_await Reconnect())) {
        co_await InspectLostFile();
        break;
      }
      Timer timer(scheduler_);
      timer.Start(random_.DrawDuration({}, random_.DrawOneOf<Duration>({1ms, 50ms, 1s})),
                  [this] { change_.NotifyAll(); });
      if (!unanswered_break_) co_await change_.Wait();
      if (IsConnected()) co_await (unanswered_break_ ? AnswerBreak() : RunOperation());
    }
    if (cache_.daemon != nullptr && random_.DrawBool(0.9)) {
      co_await Flush();
      StoreCaching(Caching::kNone);
      cache_.lock_offset.reset();
      std::ignore = co_await CallOnNode([this]() -> Task<Status> {
        if (grant_id_) co_await session_->GetClientCaches().RemoveCacheOwner(handle_id_);
        co_return co_await session_->GetCloser().Close(handle_id_);
      });
    }
  }
  co_await Disconnect();
  DiscardCachedWrite();
}

Task<> CachingClient::WaitWhileConnected(Duration duration) {
  const Duration end_time = simulation_.GetTime() + duration;
  while (IsConnected() && !unanswered_break_ && simulation_.GetTime() < end_time) {
    co_await SleepFor(scheduler_, kIdlePollInterval);
    std::ignore = co_await CallOnNode([]() -> Task<Status> { co_return Status::kSuccess; });
  }
}

void CachingClient::HandleDetached() {
  if (cache_.daemon != nullptr) is_drained_ = true;
  LoseConnection();
}

void CachingClient::HandleExport() {
  NodeClient::HandleExport();
  has_moving_handle_ = std::exchange(cache_.daemon, nullptr) != nullptr;
  if (!has_moving_handle_) return;
  cluster_.GetLogger().debug("caching client {}: exported by node={}", index_, daemon_->GetId());
  previous_handle_ = FindHandle(*daemon_);
  change_time_ = loss_time_ = export_time_;
}

void CachingClient::HandleImport(Daemon& daemon) {
  NodeClient::HandleImport(daemon);
  if (!has_moving_handle_) return;
  cache_.daemon = &daemon;
  change_time_ = simulation_.GetTime();
  if (cache_.break_time == kNever && cache_.IsProtected(simulation_.GetTime()))
    model_.CheckRestoredCache(cache_, export_time_);
}

// The source of a move resets its clients when it learns that the destination has died with them.
void CachingClient::HandleReset() {
  const bool had_handle = cache_.daemon != nullptr;
  NodeClient::HandleReset();
  if (!had_handle) return;
  for (Daemon& daemon : cluster_.GetDaemons()) {
    const Duration death_time = daemon.GetHistory().death_time;
    if (death_time < loss_time_ &&
        death_time > std::max(cache_.grant_time, simulation_.GetTime() - kMaxMessageDelay))
      change_time_ = loss_time_ = death_time;
  }
}

void CachingClient::LoseConnection() {
  NodeClient::LoseConnection();
  Daemon* const host = std::exchange(cache_.daemon, nullptr);
  if (host == nullptr) return;
  cluster_.GetLogger().debug("caching client {}: lost node={}", index_, host->GetId());
  previous_handle_ = FindHandle(*host);
  const DaemonHistory& history = host->GetHistory();
  loss_time_ = std::min({simulation_.GetTime(), history.stop_time, history.death_time});
  if (GetFailureTime(host) == kNever || history.is_stopping) change_time_ = simulation_.GetTime();
}

void CachingClient::SendLeaseBreak(SessionId /*session_id*/, sessions::HandleId /*handle_id*/,
                                   const records::LeaseBreak& notification) {
  cluster_.GetLogger().debug("caching client {}: break from {} to {}", index_,
                             ToInteger(notification.previous.caching),
                             ToInteger(notification.retained));
  if (!notification.previous.is_breaking) return StoreCaching(notification.retained);
  unanswered_break_ = notification.retained;
  // A notification that supersedes another does not extend the timeout.
  cache_.break_time = std::min(cache_.break_time, simulation_.GetTime());
  change_.NotifyAll();
}

Task<Status> CachingClient::Open() {
  using enum files::AccessMask;
  can_write_ = random_.DrawBool(0.6);
  const bool is_truncating = can_write_ && random_.DrawBool(0.1);
  const files::OpenOptions options{
      .access = can_write_ ? kReadData | kWriteData : kReadData,
      .share = random_.DrawBool(0.9) ? locking::Access::kAll : locking::Access::kNone,
      .disposition = is_truncating ? files::Disposition::kOverwrite : files::Disposition::kOpen,
      .is_write_through = true,
      .lease = &request_};
  has_expired_write_caching_ = false;
  is_only_writer_ = can_write_ && options.share == locking::Access::kNone;
  return CallOnNode([=, this]() -> Task<Status> {
    const std::size_t truncation = is_truncating ? model_.StartWrite(&cache_, false) : 0;
    presence_ = daemon_->GetNode().GetRecordManager().GetBuckets().GetPresence();
    open_time_ = simulation_.GetTime();
    sessions::DurableRequest durability;
    if (random_.DrawBool(0.4))
      durability = {.timeout = sessions::kGracePeriod, .is_persistent = true};
    const auto opened =
        co_await session_->GetDurableOpener().Open(kTreeId, model_.GetPath(), options, durability);
    if (!opened) co_return opened.error();
    cache_.daemon = daemon_;
    is_durable_ = opened->durable_timeout.has_value();
    is_resilient_ = is_persistent_ = opened->is_persistent;
    handle_id_ = opened->handle_id;
    cluster_.GetLogger().debug("caching client {}: opened handle={:x} node={} is_persistent={}",
                               index_, ToInteger(handle_id_), daemon_->GetId(), is_persistent_);
    cache_.grant_time = simulation_.GetTime();
    StoreCaching(opened->lease ? opened->lease->caching : Caching::kNone);
    model_.CheckOpen(&cache_, simulation_.GetTime());
    if (request_.is_key_of_inode && can_write_ && HasAny(cache_.caching, Caching::kWrite))
      grant_id_ = opened->grant_id;
    if (!is_persistent_ && random_.DrawBool(0.2)) {
      is_resilient_ = co_await session_->GetDurableOpener().MakeResilient(
                          handle_id_, sessions::kGracePeriod) == Status::kSuccess;
    }
    // Until it is synced, a crash can undo the truncation.
    if (is_truncating && co_await session_->GetOperations().CallOnHandle(
                             handle_id_, &FileService::Flush) == Status::kSuccess) {
      model_.CompleteWrite(truncation);
    }
    co_return Status::kSuccess;
  });
}

Task<bool> CachingClient::Reconnect() {
  if (!is_durable_ && !is_resilient_) co_return false;
  co_await SleepFor(scheduler_, random_.DrawOneOf<Duration>({0ms, 1ms, 100ms, 100ms, 8s}));
  if (co_await Connect() != Status::kSuccess) co_return false;
  reconnection_time_ = simulation_.GetTime();
  cluster_.GetLogger().debug("caching client {}: reconnecting", index_);
  const bool may_have_lock = has_lock_ || !is_lock_request_answered_ || may_have_write_lock_;
  if (may_have_lock) cache_.lock_reconnection_end_time = kNever;
  const Status status = co_await CallOnNode([this]() -> Task<Status> {
    const auto opened = co_await session_->GetDurableOpener().Reconnect(
        kTreeId, model_.GetPath(), {.handle_id = handle_id_, .lease_key = request_.key});
    if (!opened) {
      CheckRefusal(opened.error());
      co_return opened.error();
    }
    if (!IsConnected()) co_return Status::kSessionLost;
    if (MustReconnect()) cluster_.RecordEvent("client.required_reconnection", daemon_->GetId());
    if (MustSurviveFailure()) {
      if (!HasCopiesAtEachFailure(ListFailures()))
        cluster_.RecordEvent("client.required_with_all_copies", daemon_->GetId());
      if (ListFailures().size() > 1)
        cluster_.RecordEvent("client.required_after_failures", daemon_->GetId());
      cluster_.RecordEvent(
          is_persistent_ ? "client.required_persistence" : "client.required_restoration",
          daemon_->GetId());
    }
    const bool has_moved = FindHandle(*daemon_) != previous_handle_.lock();
    // The restoration of another client's lock breaks read caching, and closes no handle.
    const bool can_lose_caching = IsAwaited() || is_only_writer_ || has_moved ||
                                  !is_lock_request_answered_ ||
                                  model_.HasLockRestorationSince(cache_, loss_time_);
    is_drained_ = false;
    // Write caching stays, and its break is sent again. Other caching can have ended.
    const Caching caching = opened->lease ? opened->lease->caching : Caching::kNone;
    const bool is_unchanged = caching == cache_.caching &&
                              (cache_.break_time == kNever || HasAny(caching, Caching::kWrite));
    // A persistent handle keeps its backup during a break, and its client sends no cached write
    // after it has acknowledged that.
    const bool is_unacknowledged = is_persistent_ && cache_.break_time != kNever;
    if (!is_unchanged && !is_unacknowledged &&
        (!can_lose_caching || caching != Caching::kNone || HasAny(cache_.caching, Caching::kWrite)))
      cluster_.ReportViolation(fmt::format("a reconnection changed a lease: client={}", index_));
    StoreCaching(caching);
    unanswered_break_.reset();
    cache_.break_time = kNever;
    cache_.daemon = daemon_;
    model_.CheckRestoredCache(cache_, loss_time_);
    co_return Status::kSuccess;
  });
  if (may_have_lock) cache_.lock_reconnection_end_time = simulation_.GetTime();
  if (status != Status::kSuccess) co_return false;
  if (!is_lock_request_answered_) {
    --lock_request_count_;
    has_lock_ = !has_lock_;
    co_await ToggleLock();
  }
  co_return true;
}

void CachingClient::CheckRefusal(Status status) {
  const ShareFaults& faults = cluster_.GetShareFaults();
  if (status == Status::kRetry || !IsConnected() || has_expired_write_caching_ ||
      (IsStorageError(status) && faults.HasErrorSince(reconnection_time_))) {
    return;
  }
  // A lost write ends a handle. Its node syncs the file and its name at a disconnection or move.
  // After a crash, the sync also reports an older loss that another handle of the file remembers.
  const std::string path = GetStoragePath(model_.GetPath());
  if (faults.HasWriteErrorSince(open_time_, path) ||
      faults.HasWriteErrorSince(open_time_, kShareDirectory)) {
    return;
  }
  if (MustReconnect() || (MustSurviveFailure() && !faults.HasWriteErrorSince({}, path))) {
    cluster_.ReportViolation(fmt::format(
        "a handle was lost without a cause: client={} status={} is_persistent={} failure_count={}",
        index_, GetStatusName(status), is_persistent_, ListFailures().size()));
  }
}

sessions::DurableHandlePointer CachingClient::FindHandle(Daemon& daemon) const {
  return daemon.GetNode().GetSessionManager().GetDurableService().GetTable().Find(handle_id_);
}

// Linux sends its cached writes unless the result is kOutdated.
Task<> CachingClient::InspectLostFile() {
  if (!grant_id_ || !HasAny(cache_.caching, Caching::kWrite) || cache_.daemon != nullptr) co_return;
  co_await SleepFor(scheduler_, random_.DrawOneOf<Duration>({0ms, 100ms, 5s}));
  if ((!IsConnected() || !session_) && co_await Connect() != Status::kSuccess) co_return;
  std::ignore = co_await CallOnNode([this]() -> Task<Status> {
    const Duration start_time = simulation_.GetTime();
    const auto file = co_await session_->GetClientCaches().InspectLostFile(
        kTreeId, model_.GetPath(), std::nullopt, request_.key, *grant_id_);
    if (!file || !IsConnected()) co_return Status::kSessionLost;
    const bool is_valid = file->lost_cache != records::LostCache::kOutdated;
    cluster_.RecordEvent(is_valid ? "client.valid_lost_cache" : "client.outdated_lost_cache",
                         daemon_->GetId());
    if (is_valid) model_.CheckLostCache(cache_, start_time);
    co_return Status::kSuccess;
  });
}

bool CachingClient::IsAwaited() const {
  return is_resilient_ || is_drained_ || cache_.lock_offset ||
         !HasAny(cache_.caching, Caching::kHandle);
}

bool CachingClient::MustReconnect() const {
  const Duration now = simulation_.GetTime();
  const auto has_failed = [this](Daemon& daemon) {
    const DaemonHistory& history = daemon.GetHistory();
    return history.death_time >= loss_time_ &&
           std::min({history.eviction_time, history.stop_time, history.death_time}) != kNever;
  };
  const auto is_enabled = [](Daemon* daemon) { return !daemon->GetHistory().is_stopping; };
  const Duration grace_period = IsAwaited() ? sessions::kGracePeriod : is_only_writer_ ? 3s : 0s;
  return now < loss_time_ + grace_period &&
         (cache_.break_time == kNever || now < cache_.break_time + sessions::kGracePeriod) &&
         std::ranges::none_of(cluster_.GetDaemons(), has_failed) &&
         std::ranges::any_of(cluster_.GetRunningDaemons(), is_enabled);
}

std::vector<Daemon*> CachingClient::ListFailures() const {
  std::vector<Daemon*> failures;
  for (Daemon& daemon : cluster_.GetDaemons()) {
    if (daemon.GetHistory().death_time >= open_time_ && GetFailureTime(&daemon) != kNever)
      failures.push_back(&daemon);
  }
  std::ranges::sort(failures, {}, GetFailureTime);
  return failures;
}

std::set<NodeId> CachingClient::ListAbsentNodes(std::span<Daemon* const> failures) const {
  std::set<NodeId> nodes;
  for (const Daemon* daemon : failures) nodes.insert(daemon->GetId());
  for (const NodeId node : cluster_.GetNodeIds()) {
    if (!presence_.IsPresent(node)) nodes.insert(node);
  }
  for (Daemon* daemon : cluster_.GetRunningDaemons()) {
    const auto& presence = daemon->GetNode().GetRecordManager().GetBuckets().GetPresence();
    for (const NodeId node : presence.ListAdvancedNodes(presence_)) nodes.insert(node);
    if (daemon->GetHistory().is_stopping) nodes.insert(daemon->GetId());
  }
  return nodes;
}

bool CachingClient::HasCopiesAtEachFailure(std::span<Daemon* const> failures) const {
  std::set<NodeId> failed_nodes;
  for (const Daemon* daemon : failures) failed_nodes.insert(daemon->GetId());
  const auto is_present = [this](NodeId node) { return presence_.IsPresent(node); };
  if (failures.empty() || failed_nodes.size() == cluster_.GetNodeIds().size() ||
      ListAbsentNodes(failures) != failed_nodes ||
      !std::ranges::all_of(cluster_.GetNodeIds(), is_present)) {
    return false;
  }
  if (failures.size() == 1) return true;
  // The restoration itself withdraws the copies.
  if (GetFailureTime(failures.back()) >= reconnection_time_) return false;
  const auto is_early = [](Daemon* previous, Daemon* next) {
    return GetFailureTime(next) - kMaxMessageDelay < previous->GetHistory().death_time;
  };
  return std::ranges::adjacent_find(failures, is_early) == failures.end();
}

bool CachingClient::HasAllCopies(std::span<Daemon* const> failures) const {
  if (failures.empty() || GetFailureTime(failures.back()) >= reconnection_time_) return false;
  const Duration copy_time = change_time_ + kCopyDelay + kMaxMessageDelay;
  const std::size_t absent_count = ListAbsentNodes(failures).size();
  const auto is_later = [&](Daemon* daemon) {
    return daemon->GetHistory().death_time < change_time_ ||
           copy_time < GetSilenceTime(cluster_, daemon);
  };
  return absent_count <= kMaxFailureCount && absent_count < cluster_.GetNodeIds().size() &&
         std::ranges::all_of(failures, is_later) &&
         !model_.HasOtherRequestSince(cache_, change_time_) &&
         (absent_count < kMaxFailureCount ||
          !AreTwoFailuresBesideSilence(cluster_, failures, ListAbsentNodes(failures)));
}

bool CachingClient::MustSurviveFailure() const {
  const Duration now = simulation_.GetTime();
  const std::vector<Daemon*> failures = ListFailures();
  if (now >= std::min(loss_time_, cache_.break_time) + sessions::kGracePeriod ||
      !(HasCopiesAtEachFailure(failures) || HasAllCopies(failures))) {
    return false;
  }
  Duration silence_time = now;  // Of the first node that can have had the handle.
  for (Daemon* daemon : failures) {
    if (daemon->GetHistory().death_time >= loss_time_)
      silence_time = std::min(silence_time, GetSilenceTime(cluster_, daemon));
  }
  if (is_persistent_ && now < silence_time + sessions::kEnforcementPeriod - kMaxHeartbeatAge)
    return true;
  // The backup of a handle that is not persistent can be on its way.
  const Duration backup_deadline = std::min(loss_time_, silence_time) - kMaxMessageDelay;
  return cache_.break_time == kNever && (is_persistent_ || backup_time_ < backup_deadline) &&
         !model_.HasOtherRequestSince(cache_, backup_deadline);
}

Task<Status> CachingClient::ChangeLock(std::uint64_t offset, std::uint32_t flags) {
  const sessions::LockSequence sequence{offset == 0 ? 0U : 1U, lock_request_count_ % 16};
  const auto send_request = [=, this]() -> Task<Status> {
    const files::LockElement element{{offset, kValueSize}, flags};
    change_time_ = simulation_.GetTime();
    const auto version =
        co_await session_->GetLocks().ChangeLocks(handle_id_, {&element, 1}, {}, sequence);
    change_time_ = simulation_.GetTime();
    co_return version ? Status::kSuccess : version.error();
  };
  const Duration request_time = simulation_.GetTime();
  Status status = co_await CallOnNode(send_request);
  while (status == Status::kRetry && flags == kLock && IsConnected()) {
    if (!HasOverdueDeath(cluster_, request_time))
      cluster_.ReportViolation(fmt::format("a lock got RETRY too early: client={}", index_));
    status = co_await CallOnNode(send_request);
  }
  co_return status;
}

// No other client locks this range, so only a lost or repeated request can fail.
Task<> CachingClient::ToggleLock() {
  ++lock_request_count_;
  has_lock_ = !has_lock_;
  cache_.lock_offset.reset();
  const std::uint64_t offset = (index_ + 1) * kLockSpacing;
  const Status status = co_await ChangeLock(offset, has_lock_ ? kLock : kUnlock);
  is_lock_request_answered_ = IsConnected();
  if (is_lock_request_answered_ && has_lock_) {
    cache_.lock_offset = offset;
    ++cache_.lock_count;
  }
  if (is_lock_request_answered_ && status != Status::kSuccess) {
    cluster_.ReportViolation(
        fmt::format("a handle has other locks than its client: client={} status={}", index_,
                    GetStatusName(status)));
  }
}

Task<> CachingClient::RunOperation() {
  if (random_.DrawBool(0.1)) return ToggleLock();
  if (random_.DrawBool(0.1)) return ReadLockedRange();
  if (!can_write_ || random_.DrawBool(0.5)) return Read();
  if (random_.DrawBool(0.8)) return Write();
  return random_.DrawBool(0.5) ? Truncate() : WriteUnderLock();
}

Task<> CachingClient::Read() {
  if (cache_.value) {
    cluster_.RecordEvent("client.cached_read", daemon_->GetId());
    co_return model_.CheckCache(cache_);
  }
  std::ignore = co_await CallOnNode([this]() -> Task<Status> {
    const Duration start_time = simulation_.GetTime();
    std::string data(kValueSize, '\0');
    const auto size = co_await session_->GetOperations().CallOnHandle(
        handle_id_, &FileService::Read, 0, std::span(data));
    if (!size) co_return size.error();
    const std::optional<std::size_t> value = model_.CheckRead(data, start_time);
    if (HasAny(cache_.caching, Caching::kRead)) cache_.value = value;
    co_return Status::kSuccess;
  });
}

Task<> CachingClient::ReadLockedRange() {
  const std::vector<ClientCache*> holders = model_.ListLockHolders(cache_);
  if (holders.empty()) co_return;
  ClientCache& holder = *random_.DrawElement(holders);
  const std::uint64_t offset = *holder.lock_offset;
  const std::uint64_t lock_count = holder.lock_count;
  const Status status = co_await CallOnNode([this, offset]() -> Task<Status> {
    std::string data(kValueSize, '\0');
    const auto size = co_await session_->GetOperations().CallOnHandle(
        handle_id_, &FileService::Read, offset, std::span(data));
    co_return size ? Status::kSuccess : size.error();
  });
  if (status == Status::kFileLockConflict && holder.daemon == nullptr)
    cluster_.RecordEvent("client.disconnected_lock_conflict", NodeId{});
  if (status != Status::kSuccess && status != Status::kEndOfFile) co_return;
  holder.is_lock_bypassed |= holder.lock_offset && holder.lock_count == lock_count;
  model_.CheckLock(holder);
}

Task<> CachingClient::Write() {
  if (!HasAny(cache_.caching, Caching::kWrite)) {
    std::ignore = co_await SendWrite(model_.StartWrite(&cache_, /*is_cached=*/false));
    co_return;
  }
  cluster_.RecordEvent("client.cached_write", daemon_->GetId());
  DiscardCachedWrite();
  cache_.value = cached_write_ = model_.StartWrite(&cache_, /*is_cached=*/true);
}

Task<> CachingClient::Truncate() {
  co_await Flush();
  cache_.value.reset();
  std::ignore = co_await CallOnNode([this]() -> Task<Status> {
    const std::size_t index = model_.StartWrite(&cache_, /*is_cached=*/false);
    const Status status =
        co_await session_->GetOperations().CallOnHandle(handle_id_, &FileService::SetSize, 0);
    if (status == Status::kSuccess) model_.CompleteWrite(index);
    co_return status;
  });
}

// The lock replaces the write's reservation.
Task<> CachingClient::WriteUnderLock() {
  co_await Flush();
  if (co_await ChangeLock(0, kLock) == Status::kSuccess) {
    std::ignore = co_await SendWrite(model_.StartWrite(&cache_, /*is_cached=*/false));
    std::ignore = co_await ChangeLock(0, kUnlock);
  }
  may_have_write_lock_ |= !IsConnected();
}

Task<Status> CachingClient::SendWrite(std::size_t index) {
  cache_.value.reset();
  return CallOnNode([this, index]() -> Task<Status> {
    const std::string data = CacheModel::EncodeValue(index);
    const Status status =
        co_await session_->GetOperations().CallOnHandle(handle_id_, &FileService::Write, 0, data);
    if (status == Status::kSuccess) model_.CompleteWrite(index);
    co_return status;
  });
}

Task<> CachingClient::Flush() {
  if (cached_write_ && cache_.IsProtected(simulation_.GetTime())) {
    std::ignore = co_await SendWrite(*cached_write_);
  }
  DiscardCachedWrite();
}

void CachingClient::DiscardCachedWrite() {
  if (!cached_write_) return;
  model_.DiscardWrite(*std::exchange(cached_write_, std::nullopt));
  cache_.value.reset();
}

Task<> CachingClient::AnswerBreak() {
  const Caching retained = *std::exchange(unanswered_break_, std::nullopt);
  if (random_.DrawBool(0.003)) co_await SleepFor(scheduler_, 36s);
  co_await Flush();
  std::ignore = co_await CallOnNode([this, retained]() -> Task<Status> {
    StoreCaching(retained & unanswered_break_.value_or(Caching::kAll));
    co_await session_->GetClientCaches().PrepareAcknowledgement(handle_id_, retained);
    // Like the SMB front end, execute no acknowledgement after the session has ended.
    if (session_->HasEnded()) co_return Status::kSessionLost;
    has_expired_write_caching_ = HasAny(retained, Caching::kWrite) && cache_.break_time != kNever &&
                                 simulation_.GetTime() >= cache_.break_time + 35s;
    cache_.break_time = kNever;
    if (request_.is_key_of_inode) {
      if (!co_await session_->GetClientCaches().AcknowledgeFlush(*request_.key, retained))
        StoreCaching(Caching::kNone);
      co_return Status::kSuccess;
    }
    const auto caching = request_.key
                             ? session_->GetClientCaches().AcknowledgeBreak(*request_.key, retained)
                             : session_->GetClientCaches().AcknowledgeBreak(handle_id_, retained);
    if (!caching) StoreCaching(Caching::kNone);
    co_return Status::kSuccess;
  });
}

void CachingClient::StoreCaching(Caching caching) {
  cluster_.GetLogger().debug("caching client {}: path={} caching={}", index_, model_.GetPath(),
                             ToInteger(caching));
  cache_.caching = caching;
  change_time_ = backup_time_ = simulation_.GetTime();
  if (!HasAny(caching, Caching::kRead)) cache_.value.reset();
}

}  // namespace godwit::simulation
