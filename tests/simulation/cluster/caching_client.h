#pragma once

#include <set>

#include "sessions/continuity/durable_handle.h"
#include "simulation/cluster/cache_model.h"
#include "simulation/cluster/node_client.h"

namespace godwit::simulation {

// A client that opens one file with a lease or an oplock, and caches what that allows. It keeps its
// cache and its lock if it can reconnect a durable handle.
class CachingClient final : NodeClient {
 public:
  CachingClient(Cluster& cluster, Scheduler& scheduler, CacheModel& model, std::size_t index);

  // Once, it leaves its handle unchanged for `idle_duration`.
  Task<> Run(Duration idle_duration = {});

 private:
  void SendLeaseBreak(SessionId session_id, sessions::HandleId handle_id,
                      const records::LeaseBreak& notification) override;
  void HandleDetached() override;
  void HandleExport() override;
  void HandleImport(Daemon& daemon) override;
  void HandleReset() override;
  void LoseConnection() override;
  records::ScopedLock TrackRequest() override { return model_.TrackRequest(cache_); }

  Task<Status> Open();
  Task<> WaitWhileConnected(Duration duration);
  Task<bool> Reconnect();
  void CheckRefusal(Status status);
  sessions::DurableHandlePointer FindHandle(Daemon& daemon) const;
  Task<> InspectLostFile();
  // Returns true if no conflicting request closes its handle in the grace period.
  bool IsAwaited() const;
  // Returns true if neither a conflict, a timeout nor a failure can have closed its handle.
  bool MustReconnect() const;
  // Returns the nodes that have failed or stopped since its open, in that order.
  std::vector<Daemon*> ListFailures() const;
  // Returns the nodes of `failures`, and the others that have not been present since its open.
  std::set<NodeId> ListAbsentNodes(std::span<Daemon* const> failures) const;
  // Returns true if only `failures` have changed the masters, and left time for new copies.
  bool HasCopiesAtEachFailure(std::span<Daemon* const> failures) const;
  // Returns true if the handle had its further backups, and not all of those can have been absent.
  bool HasAllCopies(std::span<Daemon* const> failures) const;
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

  CacheModel& model_;
  ClientCache& cache_ = model_.AddCache();
  std::size_t index_;
  records::LeaseRequest request_;
  bool is_durable_ = false;
  bool is_resilient_ = false;
  bool is_persistent_ = false;
  records::Presence presence_;  // Before its open.
  Duration open_time_{};
  Duration backup_time_{};        // Of the latest change that has sent a backup without waiting.
  Duration change_time_{};        // Of the latest change of any backup.
  Duration reconnection_time_{};  // When the latest began.
  bool is_drained_ = false;       // From a forced drain until the reconnection.
  bool has_moving_handle_ =
      false;  // Its cache counts as unprotected from the export to the import.

  // On the node of its lost connection. Each move replaces it, also one back to that node.
  std::weak_ptr<sessions::DurableHandle> previous_handle_;
  Duration loss_time_{};  // Of the handle's connection.
  sessions::HandleId handle_id_{};
  bool can_write_ = false;
  // A break has timed out, and no acknowledgement has given write caching up since. The handle then
  // cannot reconnect.
  bool has_expired_write_caching_ = false;
  bool is_only_writer_ = false;            // Its handle is awaited for a short time.
  std::optional<std::uint32_t> grant_id_;  // Of a Linux writer that has got write caching.
  std::uint32_t lock_request_count_ = 0;
  bool has_lock_ = false;             // Beyond the data, and as its latest request has asked.
  bool may_have_write_lock_ = false;  // A disconnection has interrupted WriteUnderLock.
  bool is_lock_request_answered_ = true;
  std::optional<records::Caching> unanswered_break_;
  std::optional<std::size_t> cached_write_;
};

}  // namespace godwit::simulation
