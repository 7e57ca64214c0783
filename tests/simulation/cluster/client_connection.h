#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "godwit/proto/client.pb.h"
#include "sessions/session_manager.h"
#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// Replaces the socket between one client and one node. Requests run through the native front
// end's operations on the node's record loop. With failures enabled, it closes at random, or
// resets and then resumes or abandons the session, also while requests are in progress. It follows
// a planned move as the client libraries do.
class ClientConnection final : sessions::ClientLink {
 public:
  ClientConnection(Cluster& cluster, Daemon& daemon, Scheduler& client_scheduler, int index);

  SessionHistory& GetHistory() { return history_; }
  bool IsLost() const;
  // A dead node that resumes can still deliver an answer from before its death.
  bool IsNodeDead() const { return daemon_->GetHistory().death_generation.has_value(); }
  std::uint64_t GetNextRequestId() const { return next_request_id_; }

  // Stores the times and the status in `acquisition`, unless that is null.
  Task<proto::Response> Call(proto::Request request, Acquisition* acquisition);

  // Returns true if a stop beside an unfenced node can have caused the request's I/O error.
  bool MayHaveBeenInterrupted(std::uint64_t request_id) const {
    return interruptible_request_ids_.contains(request_id);
  }

  // For what the native protocol lacks: runs `task` on the record loop of the session's node,
  // unless the session has left it by then.
  void RunOnNode(Function<Task<>(sessions::SessionPointer, Process&)> task);

  void EnableFailures() { can_fail_ = true; }

  // An orderly close, which ends the session.
  void Close();

  // These complete the SessionHistory; see Clients.
  void RecordHealthyPeriod(Duration start_time);
  void RecordNodeFailure();

 private:
  struct PendingCall {
    proto::Request request;
    Acquisition* acquisition = nullptr;
    bool is_started = false;
    std::optional<proto::Response> response;
    Generation start_generation{};  // In which its node had last thawed.
    Duration start_time{};
  };

  void SendResponse(std::string_view head, std::string_view tail) override;
  void HandleDetached() override;
  void UpdateFlowControl() override { PostTask(StartCalls()); }
  void HandleMoved(const std::string& server_address) override;

  void PollLoss();
  void BreakConnection();
  void MarkAbandoned(Duration release_delay);
  // Starts `task` on the node's record loop.
  void PostTask(Task<> task);
  sessions::SessionManager& GetSessionManager() { return daemon_->GetNode().GetSessionManager(); }

  Task<> StartCalls();
  Task<> ServeRequest(proto::Request request, Acquisition* acquisition);
  Task<Status> StartSession(const proto::SessionSetupRequest& request);
  Task<> AbandonSession();
  Task<> DetachSession(std::optional<Duration> resume_delay);
  Task<> ResumeSession();
  // Returns the nodes that have imported the session since the client last reached it.
  std::span<Daemon* const> GetNewHosts() const;
  bool MayHaveMoved() const;
  // Asks its node and then all nodes, and follows their redirects, until one resumes the session
  // or reports its loss.
  Task<> FollowSession(Duration delay);
  void SendResume(NodeId node, bool is_redirected);
  Task<> ResumeMovedSession(Daemon& daemon, bool is_redirected);
  void AdoptMovedSession(Daemon& daemon, sessions::SessionPointer session);
  void RecordLossDuringMove(Daemon& reporter);
  void RecordAnswer(Acquisition& acquisition, Status status);

  Cluster& cluster_;
  Simulation& simulation_;
  Scheduler& client_scheduler_;
  Daemon* daemon_;
  int index_;
  SessionHistory history_;
  sessions::SessionPointer session_;
  sessions::SessionId session_id_{};
  std::size_t known_host_count_ = 0;  // Of Cluster::GetSessionImporters.
  std::map<std::uint64_t, PendingCall> calls_;
  std::set<std::uint64_t> interruptible_request_ids_;
  std::uint64_t next_request_id_ = 1;
  bool can_fail_ = false;
  bool is_detached_ = false;
  bool is_following_ = false;
  Duration release_delay_{};  // How long the node may keep the abandoned session.
  WaitQueue change_;
  Timer loss_timer_;
  TaskScope server_tasks_;
};

}  // namespace godwit::simulation
