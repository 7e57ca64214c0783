#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "simulation/cluster/client_connection.h"

namespace godwit::simulation {

struct OpenArguments {
  std::string path;
  std::uint64_t file_id = 0;  // If the path always names this file, a refusal is checked too.
  std::uint32_t access = kReadAccess | kWriteAccess;
  std::uint32_t share = kAllAccess;
  proto::OpenRequest::Disposition disposition = proto::OpenRequest::OPEN;
  bool delete_on_close = false;
};

struct LockArguments {
  // What the client does a short time after it has sent the request.
  enum class Interruption : std::uint8_t { kNone, kCancel, kClose };

  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  bool is_exclusive = true;
  Duration timeout{};  // Whole milliseconds, or kNever.
  Interruption interruption = Interruption::kNone;
};

struct ClientHandle {
  bool IsClosed() const { return open->release_request_time != kNever; }

  Acquisition* open = nullptr;
  std::vector<Acquisition*> locks;  // Granted or pending.
};

inline bool IsStorageError(Status status) {
  return status == Status::kUnexpectedIoError || status == Status::kDiskFull;
}

// One session of a simulated client. It records each request in the lock history, and reports a
// status that the request can never have. Once the session is lost, requests fail with
// kSessionLost.
class ClientSession {
 public:
  static constexpr std::uint32_t kTreeId = 1;

  ClientSession(Cluster& cluster, Daemon& daemon, Scheduler& scheduler,
                std::deque<Acquisition>& history, int index);

  Scheduler& GetScheduler() { return scheduler_; }
  ClientConnection& GetConnection() { return connection_; }
  bool IsLost() const { return connection_.IsLost(); }

  // The session tries to use `handle_id`, of an earlier session, after its own first open.
  void SetOldHandleId(std::uint64_t handle_id) { old_handle_id_ = handle_id; }
  std::uint64_t GetFirstHandleId() const { return first_handle_id_; }  // Or zero.

  // Whether an injected error can have affected the session's handles.
  bool MayHaveLostWrite() { return cluster_.GetShareFaults().HasWriteErrorSince(start_time_); }

  Task<> Start();
  Task<> LogOff();
  Task<> SleepForThinkTime();
  Task<> SleepUpTo(Duration max_duration);

  Task<Result<ClientHandle>> Open(OpenArguments arguments);
  Task<Status> Close(ClientHandle& handle);
  Task<Status> Lock(ClientHandle& handle, LockArguments arguments);
  // Requires: the handle has a lock on exactly this range.
  Task<> Unlock(ClientHandle& handle, std::uint64_t offset, std::uint64_t length);
  Task<Result<std::string>> Read(ClientHandle& handle, std::uint64_t offset, std::uint32_t length);
  // Write, Flush and Rename repeat their request once after a storage error, as a user does.
  Task<Status> Write(ClientHandle& handle, std::uint64_t offset, std::string data);
  Task<Status> Flush(ClientHandle& handle);
  Task<Status> Rename(ClientHandle& handle, std::string new_path, bool can_replace);
  Task<Status> RenamePath(std::string path, std::string new_path, bool can_replace);
  Task<Status> RemovePath(std::string path);
  Task<Result<proto::AdminResponse>> Administer(proto::AdminRequest admin_request);
  // Only a request with an `acquisition` is in the lock history.
  Task<proto::Response> Call(proto::Request request, Acquisition* acquisition = nullptr);

 private:
  struct OpenFile {
    std::uint64_t file_id = 0;
    Duration open_time{};
  };

  // Returns true if `request` changes or closes a file that a rename has begun to replace.
  bool CanUseReplacedFile(const proto::Request& request) const;
  Task<> UseOldHandle();
  Task<Status> CallWithRepetition(proto::Request request);
  Acquisition& AddAcquisition(Acquisition::Type type, const ClientHandle& handle,
                              std::uint64_t offset, std::uint64_t length);
  Task<> InterruptLock(ClientHandle& handle, Acquisition& lock, std::uint64_t request_id,
                       LockArguments::Interruption interruption);

  Cluster& cluster_;
  Simulation& simulation_;
  Scheduler& scheduler_;
  std::deque<Acquisition>& history_;
  ClientConnection connection_;
  Duration start_time_ = simulation_.GetTime();
  std::uint64_t old_handle_id_ = 0;
  std::uint64_t first_handle_id_ = 0;
  std::map<std::uint64_t, OpenFile> replaceable_files_;  // By handle ID.
  WaitQueue interruption_end_{scheduler_};
};

}  // namespace godwit::simulation
