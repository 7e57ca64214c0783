#pragma once

#include "records/lock_service.h"
#include "sessions/session_manager.h"
#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// A client that replaces the SMB front end, and so calls a session of its own. A connection at a
// public address moves with that.
class NodeClient : public sessions::ClientLink, public MovableSocket {
 protected:
  using Call = Function<Task<Status>()>;

  static constexpr sessions::TreeId kTreeId{1};

  NodeClient(Cluster& cluster, Scheduler& scheduler) : cluster_(cluster), scheduler_(scheduler) {}

  void HandleDetached() override { LoseConnection(); }
  void HandleExport() override { export_time_ = simulation_.GetTime(); }
  void HandleImport(Daemon& daemon) override;
  void HandleReset() override;
  virtual void LoseConnection();
  // The result exists for as long as a request runs on the node.
  virtual records::ScopedLock TrackRequest() { return {}; }

  bool IsConnected() const { return daemon_ != nullptr; }
  // Runs `call` on the record loop. Fails with kSessionLost, and disconnects, if the node stops.
  Task<Status> CallOnNode(Call call);
  // Logs on to any node.
  Task<Status> Connect();
  Task<> Disconnect();

  Cluster& cluster_;
  Simulation& simulation_ = cluster_.GetSimulation();
  Random& random_ = simulation_.GetRandom();
  Scheduler& scheduler_;
  Daemon* daemon_ = nullptr;
  sessions::SessionPointer session_;
  Duration export_time_{};
  WaitQueue change_{scheduler_};

 private:
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  bool HasRequest() const override { return has_request_; }
  void HandleResumption() override { change_.NotifyAll(); }
  Task<> WaitForMove();
  sessions::Attachment CreateAttachment() {
    return {.link = this, .server_address = address + ":445", .is_transferable = false};
  }

  bool has_request_ = false;
  TaskScope server_tasks_;
};

}  // namespace godwit::simulation
