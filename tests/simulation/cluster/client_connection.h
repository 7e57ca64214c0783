#pragma once

#include <map>
#include <optional>

#include "godwit/proto/client.pb.h"
#include "sessions/session_manager.h"
#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// Replaces the socket between one client and one node. Requests run through the native front
// end's operations on the node's record loop. With failures enabled, it closes at random, or
// resets and then resumes or abandons the session, also while requests are in progress.
class ClientConnection final : sessions::ClientLink {
 public:
  ClientConnection(Cluster& cluster, Daemon& daemon, Scheduler& client_scheduler, int index);

  SessionHistory& GetHistory() { return history_; }
  bool IsLost() const;
  std::uint64_t GetNextRequestId() const { return next_request_id_; }

  // Stores the times and the status in `acquisition`, unless that is null.
  Task<proto::Response> Call(proto::Request request, Acquisition* acquisition);

  void EnableFailures() { can_fail_ = true; }

  // An orderly close, which ends the session.
  void Close();

  // These complete the SessionHistory; see Clients.
  void RecordHealthyPeriod(Duration start_time);
  void RecordNodeFailure();

 private:
  struct PendingCall {
    Acquisition* acquisition = nullptr;
    std::optional<proto::Response> response;
  };

  void SendResponse(std::string_view head, std::string_view tail) override;
  void HandleDetached() override;

  void PollLoss();
  void BreakConnection();
  void MarkAbandoned(Duration release_delay);
  // Starts `task` on the node's record loop.
  void PostTask(Task<> task);
  sessions::SessionManager& GetSessionManager() { return daemon_.GetNode().GetSessionManager(); }

  Task<> ServeRequest(proto::Request request, Acquisition* acquisition);
  Task<Status> StartSession(const proto::SessionSetupRequest& request);
  Task<> AbandonSession();
  Task<> DetachSession(std::optional<Duration> resume_delay);
  void RecordAnswer(Acquisition& acquisition, Status status);

  Cluster& cluster_;
  Simulation& simulation_;
  Daemon& daemon_;
  int index_;
  SessionHistory history_;
  sessions::SessionPointer session_;
  std::map<std::uint64_t, PendingCall> calls_;
  std::uint64_t next_request_id_ = 1;
  bool can_fail_ = false;
  bool is_detached_ = false;
  Duration release_delay_{};  // How long the node may keep the abandoned session.
  WaitQueue change_;
  Timer loss_timer_;
  TaskScope server_tasks_;
};

}  // namespace godwit::simulation
