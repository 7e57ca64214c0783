#pragma once

#include "sessions/session_manager.h"
#include "simulation/cluster/cache_model.h"

namespace godwit::simulation {

// A client that opens one file with a lease or an oplock, and caches what that allows. It keeps its
// cache and its lock if it can reconnect a durable handle. It replaces the SMB front end, so it has
// sessions of its own. A connection at a public address moves with that.
class CachingClient final : sessions::ClientLink, MovableSocket {
 public:
  CachingClient(Cluster& cluster, Scheduler& scheduler, CacheModel& model, std::size_t index);

  Task<> Run();

 private:
  using Call = Function<Task<Status>()>;

  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void SendLeaseBreak(SessionId session_id, sessions::HandleId handle_id,
                      const records::LeaseBreak& notification) override;
  void HandleDetached() override;

  bool HasRequest() const override { return has_request_; }
  void HandleExport() override;
  void HandleImport(Daemon& daemon) override;
  void HandleResumption() override { change_.NotifyAll(); }
  void HandleReset() override;
  Task<> WaitForMove();
  sessions::Attachment CreateAttachment() {
    return {.link = this, .server_address = address + ":445", .is_transferable = false};
  }

  bool IsConnected() const { return daemon_ != nullptr; }
  void LoseConnection();
  // Runs `call` on the record loop. Fails with kSessionLost, and disconnects, if the node stops.
  Task<Status> CallOnNode(Call call);
  Task<Status> Connect();
  Task<> Disconnect();
  Task<Status> Open();
  Task<bool> Reconnect();
  Task<> InspectLostFile();
  // Returns true if no conflicting request closes its handle in the grace period.
  bool IsAwaited() const;
  // Returns true if neither a conflict, a timeout nor a failure can have closed its handle.
  bool MustReconnect() const;
  // Returns true if one node has failed since its open, and nothing else has changed the masters.
  bool HasSingleFailure() const;
  bool MustSurviveFailure() const;
  Task<Status> ChangeLock(std::uint64_t offset, std::uint32_t flags);
  Task<> ToggleLock();
  Task<> RunOperation();
  Task<> Read();
  Task<> ReadLockedRange();
  Task<> Write();
  Task<> Truncate();
  Task<> WriteUnderLock();
  Task<Status> SendWrite(std::size_t index);
  Task<> Flush();
  void DiscardCachedWrite();
  Task<> AnswerBreak();
  void StoreCaching(records::Caching caching);

  Cluster& cluster_;
  Simulation& simulation_;
  Random& random_;
  Scheduler& scheduler_;
  CacheModel& model_;
  ClientCache& cache_ = model_.AddCache();
  std::size_t index_;
  records::LeaseRequest request_;
  bool is_durable_ = false;
  bool is_resilient_ = false;
  bool is_persistent_ = false;
  records::Presence presence_;  // Before its open.
  Duration open_time_{};
  Duration backup_time_{};   // Of the latest change that has sent a backup without waiting.
  bool is_drained_ = false;  // From a forced drain until the reconnection.
  bool has_request_ = false;
  bool has_moving_handle_ =
      false;  // Its cache counts as unprotected from the export to the import.
  Duration export_time_{};

  Daemon* daemon_ = nullptr;
  Daemon* previous_daemon_ = nullptr;
  Duration loss_time_{};  // Of the handle's connection.
  sessions::SessionPointer session_;
  sessions::HandleId handle_id_{};
  bool can_write_ = false;
  std::optional<std::uint32_t> grant_id_;  // Of a Linux writer that has got write caching.
  std::uint32_t lock_request_count_ = 0;
  bool has_lock_ = false;  // Beyond the data, and as its latest request has asked.
  bool is_lock_request_answered_ = true;
  std::optional<records::Caching> unanswered_break_;
  std::optional<std::size_t> cached_write_;
  WaitQueue change_{scheduler_};
  TaskScope server_tasks_;
};

}  // namespace godwit::simulation
