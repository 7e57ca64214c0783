#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include <boost/intrusive/list.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/check.h"
#include "effects/environment.h"
#include "effects/interruption.h"
#include "effects/operation_tracker.h"
#include "effects/wait_queue.h"
#include "file_store/cache_owner_format.h"
#include "files/file_service.h"
#include "membership/client_lease_marker.h"
#include "membership/node_lease.h"
#include "sessions/access_policy.h"
#include "sessions/attachment.h"
#include "sessions/client_clock.h"
#include "sessions/continuity/durable_request.h"
#include "sessions/handle_extension.h"
#include "sessions/ids.h"
#include "sessions/limits.h"
#include "sessions/requests/replay_log.h"
#include "sessions/requests/request_window.h"
#include "sessions/share_statistics.h"

namespace godwit::proto::handover {
class Durability;
}  // namespace godwit::proto::handover

namespace godwit::sessions {

struct DurableHandle;
class DurableService;
class DurableTable;

// kUnconfirmed is for closes whose status no client receives; see FileService::AbandonHandle.
enum class CloseMode : std::uint8_t { kDurable, kUnconfirmed };

// What the end of a session does with its durable handles.
enum class DurableHandles : std::uint8_t { kKeep, kClose };

// The requests that a move withdraws. A blocking lock request loses its order of arrival by that.
enum class Withdrawals : std::uint8_t { kNone, kExceptBlockingLocks, kAll };

// What the sessions of one node share.
struct Context {
  Environment environment;
  membership::NodeLease& lease;
  files::FileService& files;
  AccessPolicy& policy;
  Limits limits;
  membership::ClientLeaseMarker* client_lease_marker = nullptr;  // For PublishLeaseUse.
  std::shared_ptr<NodeBudget> budget = std::make_shared<NodeBudget>(environment, limits);
  std::shared_ptr<SlowRequestMonitor> slow_request_monitor =
      std::make_shared<SlowRequestMonitor>(environment.scheduler);
  std::shared_ptr<ShareStatisticsMap> share_statistics = std::make_shared<ShareStatisticsMap>();
  // Set by the SessionManager.
  DurableService* durable_service = nullptr;
};

struct OpenedFile {
  HandleId handle_id{};
  files::CreateAction action{};
  Version version;
  files::FileInfo info;
  files::AccessMask maximal_access{};
  std::optional<records::LeaseState> lease;  // If OpenOptions requests one, and it is a file.
  std::optional<Duration> durable_timeout;   // If the open has made the handle durable.
  std::uint32_t grant_id = files::kInvalidGrantId;  // See files::CacheOwners::PrepareGrant.
};

// What the path of a Linux client's lost handle has now.
struct LostFile {
  files::FileInfo info;
  records::LostCache lost_cache{};
};

// The target of a rename, or of a new hard link.
struct NewName {
  std::string_view path;
  bool can_replace = false;
  bool is_link = false;
  bool is_publication = false;  // With a handle only; see FileService::PublishFile.
};

// The options of an open that only the native protocol has.
struct NativeOpenOptions {
  std::optional<RequestId> request_id;  // For Session::CancelOpen.
  bool is_temporary = false;            // The file is delete-pending when the open completes.
};

// Lets a lock request wait; see records::LockWait.
struct WaitOptions {
  RequestId request_id{};
  std::optional<Duration> timeout;
  Callback on_queued;
};

// One user's trees, handles and lock requests on this node, independent of the wire format.
//
// Every task that reads cluster state completes under a valid lease, so its caller answers the
// client without suspending again. The caller holds a SessionPointer meanwhile. An unknown tree
// gives kNetworkNameDeleted and an unknown handle kFileClosed. A share's access lists are checked
// for each use of a tree; as in Windows, a handle keeps the access that it was opened with.
//
// A request is withdrawn while it waits before its first effect (see Interruption) if the session
// is abandoned, or after SetWithdrawals. It then fails with kWithdrawn. While an evicted node is
// not fenced, the end of its tree or handle withdraws it too, with the status of that.
class Session : public boost::intrusive_ref_counter<Session, boost::thread_unsafe_counter> {
 public:
  // Spans each request of a transferable session, until its response is sent and retained.
  class RequestScope {
   public:
    explicit RequestScope(Session& session, bool is_echo = false) : session_(session) {
      GODWIT_CHECK(session_.CanStartRequest(is_echo), "a request started in a quiesced session");
      ++session_.request_count_;
      session_.previous_resume_tokens_.clear();
    }
    RequestScope(const RequestScope&) = delete;
    RequestScope& operator=(const RequestScope&) = delete;
    ~RequestScope() { --session_.request_count_; }

   private:
    Session& session_;
  };

  // The IDs of its handles follow `last_handle_id`.
  Session(Context& context, SessionId id, User user, std::string resume_token,
          std::uint64_t last_handle_id);

  SessionId GetId() const { return id_; }
  const User& GetUser() const { return user_; }
  // For a new logon of the same user, whose groups apply to the next use of each tree. Returns
  // false if it is another user.
  bool Reauthenticate(User user);
  // Returns true once the user's ticket has expired. The front end then asks for another.
  bool HasExpired() const {
    return user_.expiry_time && context_.environment.scheduler.GetWallTime() >= *user_.expiry_time;
  }
  Time GetStartTime() const { return start_time_; }  // On this node.
  const std::string& GetResumeToken() const { return resume_token_; }
  const Attachment& GetAttachment() const { return attachment_; }
  ReplayLog& GetReplayLog() { return replay_log_; }
  RequestWindow& GetRequestWindow() { return request_window_; }  // Of the native protocol.
  std::size_t GetHandleCount() const { return handles_.size(); }
  std::size_t GetLockCount() const { return charge_.GetAmount(Resource::kLocks); }
  // Explains kInsufficientResources.
  std::string DescribeLimits() const;
  NodeId GetHomeNode() const { return home_node_; }
  bool HasEnded() const { return has_ended_; }  // Or has moved to another node.
  // States that its client gets no further answer. Only its committed requests take effect.
  void Abandon() { is_abandoned_ = true; }
  bool IsQuiesced() const { return is_quiesced_; }
  // Echoes confirm this node's lease, so they continue until the session is ready for its export.
  bool CanStartRequest(bool is_echo) const {
    return !is_quiesced_ || (is_echo && !is_export_prepared_);
  }
  // Returns true from the session's import until its client's next request.
  bool IsMoveUnconfirmed() const { return !previous_resume_tokens_.empty(); }

  // Fails with kInvalidParameter if `tree_id` refers to another share. Later calls that name
  // `tree_id` wait for it.
  Task<Status> ConnectTree(TreeId tree_id, std::string share);
  // Closes the tree's handles, and returns the first error of that.
  Task<Status> DisconnectTree(TreeId tree_id);
  // As of the tree's last use. False for an unknown tree.
  bool IsTreeWritable(TreeId tree_id) const;
  bool HidesUnreadableEntries(TreeId tree_id) const;
  std::map<std::string, std::size_t> CountHandlesByShare() const;  // Has each connected share.

  Task<Result<OpenedFile>> Open(TreeId tree_id, std::string_view path, files::OpenOptions options,
                                NativeOpenOptions native_options = {});
  // Makes an open fail with kCancelled if it has not started, or if it needs a lease break.
  void CancelOpen(RequestId request_id);
  // Ends each wait for a lease break, so that the session can move. A request whose effect follows
  // its wait fails with kRetry.
  void InterruptBreakWaits();
  // For a move. Requires: the session is quiesced, unless `withdrawals` is kNone.
  void SetWithdrawals(Withdrawals withdrawals) { withdrawals_ = withdrawals; }
  // Returns true if a request that cannot be withdrawn should fail; see Interruption::is_urgent.
  bool IsMoveUrgent() const;
  // For a request that has failed with kWithdrawn, which gets no response. If the session moves,
  // the destination executes the client's repetition. Otherwise the caller repeats the request.
  Task<> WaitForRepetition(RequestId request_id);
  // With `is_withdrawable` it can fail with kWithdrawn, and the handle then remains open.
  Task<Status> Close(HandleId handle_id, bool is_withdrawable = false);
  // For an administrator. It also ends the client's caching.
  Task<Status> ForceClose(HandleId handle_id);
  // Returns the first failure of such a close, which the client has not received. A save in
  // progress counts as kUnexpectedIoError: a session that moves never gets its outcome.
  Status GetForcedCloseStatus() const;

  // A replay returns the handle of the first execution, on whichever node that is, and kRetry while
  // that runs. Any other use of its create ID fails with kDuplicateObjectId.
  Task<Result<OpenedFile>> OpenDurable(TreeId tree_id, std::string_view path,
                                       files::OpenOptions options, DurableRequest request);
  // Restores a disconnected handle with its ID, lease and locks, or fails.
  Task<Result<OpenedFile>> Reconnect(TreeId tree_id, std::string_view path,
                                     ReconnectRequest request);
  // For a client that reconnects all its handles at once; see DurableService::AnnounceClient.
  Task<> AnnounceReconnections(records::Guid client);
  // Makes an open handle durable. Fails with kNotSupported for a guest or a stream.
  Task<Status> MakeResilient(HandleId handle_id, Duration timeout);
  // For each use of a handle, which proves that its client has the answer to the create.
  void EndReplay(HandleId handle_id);

  // These four are for a Linux client. `key` is present if the lost handle had write access.
  Task<Result<LostFile>> InspectLostFile(TreeId tree_id, std::string_view path,
                                         std::optional<files::VersionTime> version_time,
                                         std::optional<records::LeaseKey> key,
                                         std::uint32_t grant_id);
  // Returns true if a lease of this node accounts for all that the client has cached under `key`.
  bool KnowsCache(const records::LeaseKey& key) const;
  // AcknowledgeBreak, which also records the end of write caching in the file.
  Task<Result<records::Caching>> AcknowledgeFlush(records::LeaseKey key, records::Caching retained);
  // Precedes the client's close.
  Task<> RemoveCacheOwner(HandleId handle_id);

  // See records::LeaseTable::Acknowledge. The second is for an oplock.
  Result<records::Caching> AcknowledgeBreak(const records::LeaseKey& key,
                                            records::Caching retained);
  Result<records::Caching> AcknowledgeBreak(HandleId handle_id, records::Caching retained);
  Task<Result<Version>> ChangeLocks(HandleId handle_id,
                                    std::span<const files::LockElement> elements,
                                    std::optional<WaitOptions> wait_options = std::nullopt,
                                    LockSequence sequence = {});
  // Does nothing unless `request_id` is a waiting lock request.
  void CancelLock(RequestId request_id);
  // Returns the lock requests in progress whose `on_queued` has run.
  std::vector<RequestId> GetQueuedRequests() const;
  // Returns true while a node is absent and a blocking lock request has no queue position.
  bool HasUndecidedLockRequest() const;
  // Returns true for a lock request that another node started. The client repeats it, and the front
  // end passes it to ChangeLocks, which continues it.
  bool HasImportedRequest(RequestId request_id) const;

  // These call the methods of FileService whose effect the audit log records.
  Task<Status> SetDeletePending(HandleId handle_id, bool is_delete_pending);
  Task<Status> DeletePath(TreeId tree_id, std::string_view path);
  // The new name is a path, so it is added with the permissions that the user has now.
  Task<Status> AddName(HandleId handle_id, NewName name);
  Task<Status> AddName(TreeId tree_id, std::string_view path, NewName name);
  Task<Status> SetDescriptor(HandleId handle_id, access::DescriptorUpdate update);
  Task<Status> SetPathDescriptor(TreeId tree_id, std::string_view path,
                                 access::DescriptorUpdate update, bool inherits);

  // These call any other method of FileService:
  //
  //   co_await session.CallOnHandle(handle_id, &files::FileService::Write, offset, data);
  template <typename Value, typename... Parameters>
  Task<Value> CallOnHandle(HandleId handle_id,
                           Task<Value> (files::FileService::*method)(files::Handle&, Parameters...),
                           std::type_identity_t<Parameters>... arguments) {
    const auto entry = handles_.find(handle_id);
    if (entry == handles_.end()) co_return MakeFailure<Value>(Status::kFileClosed);
    std::optional<OperationTracker::Scope> change;
    const auto start_call = [&] {
      Task<Value> call =
          RunWithdrawable((context_.files.*method)(*entry->second.handle, arguments...),
                          entry->second.tree_id, handle_id);
      if constexpr (kIsChange<Value>) {
        change.emplace(handle_changes_);
        if (entry->second.durable) return RunDurableChange(entry->second.durable, std::move(call));
      }
      return call;
    };
    ShareStatistics::Operation operation = StartOperation(entry->second.tree_id);
    Value result = co_await start_call();
    if (IsWithdrawn(result)) co_return result;
    operation.Complete();
    if constexpr (std::is_same_v<decltype(method), decltype(&files::FileService::Read)>) {
      if (method == &files::FileService::Read)
        operation.GetShare().read_byte_count += result.value_or(0);
    } else if constexpr (std::is_same_v<decltype(method), decltype(&files::FileService::Write)>) {
      if (method == &files::FileService::Write && result == Status::kSuccess) {
        operation.GetShare().written_byte_count += std::get<1>(std::tie(arguments...)).size();
      }
    }
    if (!context_.lease.IsValid()) co_await context_.lease.WaitUntilValid();
    co_return result;
  }

  template <typename Value, typename... Parameters>
  Task<Value> CallOnTree(TreeId tree_id,
                         Task<Value> (files::FileService::*method)(const files::Tree&,
                                                                   Parameters...),
                         std::type_identity_t<Parameters>... arguments) {
    const auto tree = co_await FindTree(tree_id);
    if (!tree) co_return MakeFailure<Value>(tree.error());
    std::optional<OperationTracker::Scope> change;
    if constexpr (kIsChange<Value>) change.emplace(path_changes_);
    ShareStatistics::Operation operation = StartOperation(tree_id);
    Value result =
        co_await RunWithdrawable((context_.files.*method)(**tree, arguments...), tree_id);
    operation.Complete();
    if (!context_.lease.IsValid()) co_await context_.lease.WaitUntilValid();
    co_return result;
  }

  identity::PrincipalLookup& GetPrincipalLookup() const {
    return context_.policy.GetPrincipalLookup();
  }
  Result<files::HandleInfo> GetHandleInfo(HandleId handle_id) const;
  std::vector<HandleId> ListHandleIds() const;  // In any order.
  const files::Handle* FindHandle(HandleId handle_id) const;
  std::optional<TreeId> FindTreeId(HandleId handle_id) const;
  // Creates the extension at its first use. Returns null if the handle is not open.
  template <typename Extension>
  Extension* FindExtension(HandleId handle_id) {
    const auto entry = handles_.find(handle_id);
    if (entry == handles_.end()) return nullptr;
    if (!entry->second.extension) entry->second.extension = std::make_unique<Extension>();
    return static_cast<Extension*>(entry->second.extension.get());
  }
  // Returns an ID for a handle that the front end keeps itself.
  HandleId AllocateHandleId() { return HandleId{++last_handle_id_}; }
  // Requires: the handle is open.
  const std::string& GetShareName(HandleId handle_id) const;

  Task<std::vector<std::string>> ListShares() {
    std::vector<std::string> names = co_await context_.policy.ListShares(user_);
    co_await context_.lease.WaitUntilValid();
    co_return names;
  }

  // Returns true if the result of an immediate ConfirmLease will hold even if this process exits.
  Task<bool> PublishLeaseUse(Duration send_time);
  // Returns the time for which the lease remains valid. `send_time` is the request's by the
  // client's clock, if it is positive.
  Task<Duration> ConfirmLease(Duration send_time = {});
  // Returns true if the handle is closed, or an administrator is closing it.
  bool IsClosing(HandleId handle_id) const {
    return !handles_.contains(handle_id) || forced_handle_ids_.contains(handle_id);
  }
  // Makes a forced close keep the handles until the present lease has ended.
  // Returns zero if the request must wait for a renewal.
  Duration MeasureLease(Duration send_time);
  void RecordLeaseUse();

  Task<AdminResult> Administer(const proto::AdminRequest& request);

 private:
  friend class SessionDrainer;
  friend class SessionManager;
  friend class SessionTransfer;

  // The methods of FileService that change a file return only a status.
  template <typename Value>
  static constexpr bool kIsChange = std::is_same_v<Value, Status>;

  struct TreeEntry {
    std::string share;
    files::TreePointer tree;
    std::uint64_t policy_version = 0;       // At which the access was authorized.
    ShareStatistics* statistics = nullptr;  // Set by its first operation.
  };

  struct HandleEntry {
    files::Handle* handle = nullptr;
    TreeId tree_id{};
    std::uint32_t lock_count = 0;  // Held and requested.
    std::uint32_t byte_count = 0;  // Charged for the handle itself.
    std::unique_ptr<HandleExtension> extension;
    std::shared_ptr<DurableHandle> durable;
  };

  struct PendingOpen : boost::intrusive::list_base_hook<
                           boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    TreeId tree_id{};
    records::BreakWait* break_wait = nullptr;
    std::optional<RequestId> request_id;
    std::optional<Status> interruption;  // Replaces kCancelled as its status.
  };

  struct Waiter {
    records::LockWait* wait = nullptr;  // Null once there is an outcome.
    HandleId handle_id{};
    bool is_queued = false;
    bool has_request = true;  // False from its import until the client repeats the request.
    std::optional<Result<Version>> outcome;
    // Exists while its request awaits `outcome`. With a shared queue, each of N outcomes would
    // resume N tasks.
    WaitQueue* outcome_arrival = nullptr;
  };

  template <typename Value>
  static Value MakeFailure(Status status) {
    if constexpr (std::is_same_v<Value, Status>) {
      return status;
    } else {
      return Fail(status);
    }
  }

  static bool IsWithdrawn(Status status) { return status == Status::kWithdrawn; }
  template <typename Value>
  static bool IsWithdrawn(const Result<Value>& result) {
    return !result && IsWithdrawn(result.error());
  }

  using InterruptionCondition = Function<bool() const>;
  // For a request that a move withdraws from `min_withdrawals` on. `is_orphaned` must outlive the
  // result.
  Interruption MakeInterruption(const InterruptionCondition& is_orphaned,
                                Withdrawals min_withdrawals = Withdrawals::kExceptBlockingLocks);
  // For a close, which takes effect without a client too.
  Interruption MakeCloseInterruption(Function<bool()> is_requested);

  template <typename Value>
  Task<Value> RunWithdrawable(Task<Value> call, TreeId tree_id, HandleId handle_id = {},
                              Withdrawals min_withdrawals = Withdrawals::kExceptBlockingLocks) {
    const InterruptionCondition is_orphaned = [&] {
      return !trees_.contains(tree_id) || forced_handle_ids_.contains(handle_id);
    };
    Interruption interruption = MakeInterruption(is_orphaned, min_withdrawals);
    Value result = co_await std::move(call).WithInterruption(&interruption);
    if (!IsWithdrawn(result) || (!is_abandoned_ && !is_orphaned())) co_return result;
    co_return MakeFailure<Value>(handle_id == HandleId{} ? Status::kNetworkNameDeleted
                                                         : Status::kFileClosed);
  }

  audit::Event MakeEvent(std::string_view type) const;
  audit::Event MakeEvent(std::string_view type, TreeId tree_id, std::string_view path) const;
  audit::Event MakeEvent(std::string_view type, HandleId handle_id) const;
  // Records `event` if the change may have taken effect. Returns the status for the client.
  Status RecordChange(audit::Event&& event, Status status);

  // Changes whenever a result of AuthorizeTree may have changed.
  std::uint64_t GetPolicyVersion() const { return context_.policy.GetVersion() + logon_count_; }
  // Reuses `entry.tree` if the user's access has not changed.
  Task<Result<TreeEntry>> AuthorizeTree(TreeEntry entry);
  ShareStatistics::Operation StartOperation(TreeId tree_id,
                                            const records::BreakWait* break_wait = nullptr);
  Task<Result<files::TreePointer>> FindTree(TreeId tree_id);
  Task<> WaitForTreeConnect(TreeId tree_id);
  void CancelBreakWaits(TreeId tree_id);
  // Returns false if the handle is closing, or the session has no connection.
  bool SendLeaseBreak(HandleId handle_id, const records::LeaseBreak& notification) const;
  records::LeaseTable& GetLeases() const;

  // These are in session_durability.cc.
  DurableTable& GetDurableTable() const;
  void AddDurableHandle(HandleId handle_id, proto::handover::Durability durability);
  Task<Result<OpenedFile>> ReplayCreate(TreeId tree_id, const files::OpenOptions& options,
                                        const std::string& create_id, bool awaits_create);
  Task<Result<OpenedFile>> ExecuteDurableOpen(TreeId tree_id, std::string_view path,
                                              files::OpenOptions options, DurableRequest request);
  // Takes a busy handle. Gives it back, and fails, unless `status` is kSuccess.
  Task<Result<OpenedFile>> ConnectHandle(TreeId tree_id, std::shared_ptr<DurableHandle> handle,
                                         Status status);
  // Makes the entry's durable handle busy, or returns false if it must be closed.
  bool SuspendHandle(HandleEntry& entry);
  // Both update the handle's backup before they return.
  Task<Result<Version>> ChangeDurableLocks(std::shared_ptr<DurableHandle> handle,
                                           Task<Result<Version>> change,
                                           std::span<const files::LockElement> elements,
                                           LockSequence sequence);
  Task<Status> RunDurableChange(std::shared_ptr<DurableHandle> handle, Task<Status> change);

  // Only these two change `handles_`.
  void AddHandle(HandleId handle_id, files::Handle& handle, TreeId tree_id, std::size_t path_size);
  files::Handle& RemoveHandle(HandleId handle_id);
  void AdjustLockCount(HandleId handle_id, std::ptrdiff_t difference);
  void ChargeLocks(std::ptrdiff_t difference);
  Task<Result<Version>> Lock(HandleId handle_id, std::span<const files::LockElement> elements,
                             std::optional<WaitOptions> wait_options);
  void StoreOutcome(RequestId request_id, Result<Version> outcome);
  // Removes the waiter once it has an outcome that this node may send.
  Task<Result<Version>> TakeOutcome(RequestId request_id);
  Task<Result<Version>> Unlock(HandleId handle_id, std::span<const files::LockElement> elements);
  // Ends the lock requests of the handles that are no longer in `handles_`.
  Task<> CancelOrphanedWaiters();
  // Closes the handles of trees that are no longer in `trees_`, and waits until concurrent
  // operations have released theirs.
  Task<Status> CloseOrphanedHandles(std::vector<HandleId> handle_ids, CloseMode mode,
                                    DurableHandles durable_handles);
  Task<Status> ReleaseAll(CloseMode mode, DurableHandles durable_handles);

  Context& context_;
  SessionId id_;
  User user_;
  std::uint64_t logon_count_ = 0;  // After the first.
  Time start_time_ = context_.environment.scheduler.GetTime();
  std::string resume_token_;
  std::vector<std::string> previous_resume_tokens_;  // Of other nodes, and still valid.
  NodeId home_node_{};
  Attachment attachment_;
  Duration expiry_time_{};        // On the SessionManager's serving clock, while there is no link.
  Duration remaining_timeout_{};  // Replaces `expiry_time_` while the session is quiesced.
  std::uint32_t forced_save_count_ = 0;  // Forced closes of modified handles, in progress.
  Status forced_close_status_ = Status::kSuccess;
  bool has_ended_ = false;
  bool has_moved_ = false;
  bool is_abandoned_ = false;
  std::optional<Time> drain_time_;  // When a stop or a forced drain disconnected it.
  Time lease_use_end_time_{};  // Until then, the client can rely on a confirmation of the lease.
  bool relies_on_lease_ = false;
  ClientClock client_clock_;
  bool is_force_closed_ = false;
  bool is_quiesced_ = false;
  bool is_export_prepared_ = false;      // PrepareExport has succeeded since it was quiesced.
  bool has_closing_connection_ = false;  // See ClientLink::HandleDrained.
  std::size_t request_count_ = 0;
  std::uint32_t admin_request_count_ = 0;
  Withdrawals withdrawals_ = Withdrawals::kNone;
  std::multiset<RequestId> withdrawn_request_ids_;
  std::multiset<HandleId> forced_handle_ids_;  // Of the forced closes in progress.
  ReplayLog replay_log_;
  // It belongs to the session, so that a client cannot exceed its limits by reconnecting.
  RequestWindow request_window_;
  ResourceCharge charge_;
  boost::unordered_flat_map<TreeId, TreeEntry> trees_;
  boost::unordered_flat_set<TreeId> connecting_tree_ids_;
  boost::unordered_flat_map<HandleId, HandleEntry> handles_;
  // Indexes `handles_`, so that a disconnect costs no more than its own handles.
  boost::unordered_flat_map<TreeId, boost::unordered_flat_set<HandleId>> handle_ids_by_tree_;
  boost::unordered_flat_map<RequestId, Waiter> waiters_;
  boost::intrusive::list<PendingOpen, boost::intrusive::constant_time_size<false>> pending_opens_;
  std::size_t charged_tree_count_ = 0;  // The most that `trees_` has had.
  std::uint64_t last_handle_id_;
  WaitQueue state_change_;  // Of a waiter, `is_quiesced_` or `has_closing_connection_`.
  WaitQueue tree_connect_completion_{context_.environment.scheduler};
  OperationTracker closes_;
  OperationTracker path_changes_;  // Also every open.
  OperationTracker handle_changes_;
};

using SessionPointer = boost::intrusive_ptr<Session>;

}  // namespace godwit::sessions
