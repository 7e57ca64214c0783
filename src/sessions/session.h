#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "base/check.h"
#include "sessions/client_caches.h"
#include "sessions/durable_opener.h"
#include "sessions/requests/replay_log.h"
#include "sessions/requests/request_window.h"

namespace godwit::sessions {

// What the sessions of one node share.
struct Context {
  Environment environment;
  membership::NodeLease& lease;
  files::FileService& files;
  AccessPolicy& policy;
  Limits limits;
  membership::ClientLeaseMarker* client_lease_marker = nullptr;  // For LeaseConfirmer::PublishUse.
  std::shared_ptr<NodeBudget> budget = std::make_shared<NodeBudget>(environment, limits);
  std::shared_ptr<SlowRequestMonitor> slow_request_monitor =
      std::make_shared<SlowRequestMonitor>(environment.scheduler);
  std::shared_ptr<ShareStatisticsMap> share_statistics = std::make_shared<ShareStatisticsMap>();
  // Set by the SessionManager.
  DurableService* durable_service = nullptr;
};

// One user's trees, handles and lock requests on this node, independent of the wire format. It
// consists of parts with one job each, and a part uses only those that are declared before it.
//
// Every task of a part that reads cluster state completes under a valid lease, so its caller
// answers the client without suspending again. The caller holds a SessionPointer meanwhile. An
// unknown tree gives kNetworkNameDeleted and an unknown handle kFileClosed.
class Session : public boost::intrusive_ref_counter<Session, boost::thread_unsafe_counter> {
 public:
  // Spans each request of a transferable session, until its response is sent and retained.
  class RequestScope {
   public:
    explicit RequestScope(Session& session, bool is_echo = false) : session_(session) {
      GODWIT_CHECK(session_.CanStartRequest(is_echo), "a request started in a quiesced session");
      ++session_.state_.request_count;
      session_.previous_resume_tokens_.clear();
    }
    RequestScope(const RequestScope&) = delete;
    RequestScope& operator=(const RequestScope&) = delete;
    ~RequestScope() { --session_.state_.request_count; }

   private:
    Session& session_;
  };

  // The IDs of its handles follow `last_handle_id`.
  Session(Context& context, SessionId id, User user, std::string resume_token,
          std::uint64_t last_handle_id);

  SessionId GetId() const { return state_.id; }
  const User& GetUser() const { return state_.user; }
  // For a new logon of the same user, whose groups apply to the next use of each tree. Returns
  // false if it is another user.
  bool Reauthenticate(User user);
  // Returns true once the user's ticket has expired. The front end then asks for another.
  // A native client must present a new ticket only once it has sent a request that needs one.
  bool IsTicketDemanded() const { return is_ticket_demanded_ && HasExpired(); }
  void SetTicketDemanded(bool is_demanded) { is_ticket_demanded_ = is_demanded; }
  bool HasExpired() const {
    return state_.user.expiry_time &&
           state_.environment.scheduler.GetWallTime() >= *state_.user.expiry_time;
  }
  Time GetStartTime() const { return start_time_; }  // On this node.
  const std::string& GetResumeToken() const { return resume_token_; }
  const Attachment& GetAttachment() const { return state_.attachment; }
  ReplayLog& GetReplayLog() { return replay_log_; }
  RequestWindow& GetRequestWindow() { return request_window_; }  // Of the native protocol.
  std::size_t GetHandleCount() const { return handles_.GetCount(); }
  std::size_t GetLockCount() const { return handles_.GetLockCount(); }
  // Explains kInsufficientResources.
  std::string DescribeLimits() const;
  NodeId GetHomeNode() const { return home_node_; }
  bool HasEnded() const { return state_.has_ended; }  // Or has moved to another node.
  // States that its client gets no further answer. Only its committed requests take effect.
  void Abandon() { state_.is_abandoned = true; }
  bool IsAbandoned() const { return state_.is_abandoned; }
  bool IsQuiesced() const { return state_.is_quiesced; }
  Task<> WaitWhileQuiesced() {
    while (state_.is_quiesced) co_await state_.change.Wait();
  }
  // Echoes confirm this node's lease, so they continue until the session is ready for its export.
  bool CanStartRequest(bool is_echo) const {
    return !state_.is_quiesced || (is_echo && !is_export_prepared_);
  }
  // Returns true from the session's import until its client's next request.
  bool IsMoveUnconfirmed() const { return !previous_resume_tokens_.empty(); }

  TreeTable& GetTrees() { return trees_; }
  HandleTable& GetHandles() { return handles_; }
  const HandleTable& GetHandles() const { return handles_; }
  RequestWithdrawer& GetWithdrawer() { return withdrawer_; }
  LeaseConfirmer& GetLeaseConfirmer() { return lease_confirmer_; }
  FileOperations& GetOperations() { return operations_; }
  LockRequests& GetLocks() { return locks_; }
  const LockRequests& GetLocks() const { return locks_; }
  HandleCloser& GetCloser() { return closer_; }
  const HandleCloser& GetCloser() const { return closer_; }
  HandleOpener& GetOpener() { return opener_; }
  DurableOpener& GetDurableOpener() { return durable_opener_; }
  ClientCaches& GetClientCaches() { return client_caches_; }

  // Spans a request that makes several calls on its handles in turn, such as a server-side copy. A
  // later logoff or tree disconnect waits for it.
  OperationTracker::Scope TrackMultiStepRequest() {
    return OperationTracker::Scope(state_.multi_step_requests);
  }
  // Closes the tree's handles, and returns the first error of that.
  Task<Status> DisconnectTree(TreeId tree_id);
  std::map<std::string, std::size_t> CountHandlesByShare() const;  // Has each connected share.
  // Requires: the handle is open.
  const std::string& GetShareName(HandleId handle_id) const {
    return trees_.GetShareName(handles_.FindTreeId(handle_id).value());
  }

  identity::PrincipalLookup& GetPrincipalLookup() const { return policy_.GetPrincipalLookup(); }
  Task<std::vector<std::string>> ListShares();
  Task<AdminResult> Administer(const proto::AdminRequest& request);

 private:
  friend class ResumeTimeouts;
  friend class SessionDrainer;
  friend class SessionManager;
  friend class SessionMessenger;
  friend class SessionTransfer;

  membership::NodeLease& lease_;
  AccessPolicy& policy_;
  SessionState state_;
  Time start_time_ = state_.environment.scheduler.GetTime();
  std::string resume_token_;
  std::vector<std::string> previous_resume_tokens_;  // Of other nodes, and still valid.
  NodeId home_node_{};
  Time expiry_time_;                 // On Environment::serving_clock, while there is no link.
  Duration remaining_timeout_{};     // Replaces `expiry_time_` while the session is quiesced.
  bool is_export_prepared_ = false;  // PrepareExport has succeeded since it was quiesced.
  bool is_ticket_demanded_ = false;
  std::uint32_t admin_request_count_ = 0;
  ReplayLog replay_log_;
  // It belongs to the session, so that a client cannot exceed its limits by reconnecting.
  RequestWindow request_window_;

  TreeTable trees_;
  HandleTable handles_;
  SessionAuditor auditor_;
  RequestWithdrawer withdrawer_;
  LeaseConfirmer lease_confirmer_;
  FileOperations operations_;
  LockRequests locks_;
  HandleCloser closer_;
  HandleOpener opener_;
  DurableOpener durable_opener_;
  ClientCaches client_caches_;
};

using SessionPointer = boost::intrusive_ptr<Session>;

}  // namespace godwit::sessions
