#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/function.h"
#include "base/task.h"
#include "bench/history/operation.h"

namespace godwit::client {
class Session;
}

namespace godwit::bench {

inline constexpr std::string_view kShareName = "data";

// An open file on the server. Its IDs have a meaning only in one epoch.
struct RemoteHandle {
  std::uint64_t id = 0;
  std::uint64_t persistent_id = 0;  // The other half of an SMB file ID.
  std::uint32_t epoch = 0;
};

struct OpenAnswer {
  Status status{};
  RemoteHandle handle;  // Its `id` is 0 unless `status` is kSuccess.
  bool was_created = false;
  bool is_durable = false;
};

struct LockOptions {
  Range range;
  bool is_exclusive = false;
  std::uint32_t timeout_ms = 0;
  Callback queued_handler;  // Runs if the request has to wait, when it has its queue position.
};

// Of the durable handles that SMB clients had when they lost their sessions.
struct ReclaimCounts {
  std::size_t granted_count = 0;
  std::size_t refused_count = 0;
};

// The operations of a workload on the share kShareName, in one wire protocol. Paths have slashes.
// Requests can overlap. One that the server answers with kRetry is repeated. If the node fails, the
// requests in progress get kSessionLost, and later ones go to another node.
class ProtocolSession {
 public:
  virtual ~ProtocolSession() = default;

  // Increases when the session is lost, which ends its handles unless they are durable.
  virtual std::uint32_t GetEpoch() const = 0;
  virtual bool IsOpen(RemoteHandle handle) const { return handle.epoch == GetEpoch(); }
  virtual ReclaimCounts GetReclaimCounts() const { return {}; }
  virtual std::uint32_t GetLossCount() const = 0;
  // Counts the SMB requests that got kRetry, or no response in time.
  virtual std::uint32_t GetTimeoutCount() const { return 0; }
  virtual std::uint32_t GetFailedLogonCount() const { return 0; }
  // Counts the lease breaks of the present SMB session.
  virtual std::uint32_t GetBreakCount() const { return 0; }
  // Returns null unless the protocol is the native one.
  virtual client::Session* GetNativeSession() { return nullptr; }

  virtual Task<OpenAnswer> Open(std::string path, OpenMode mode) = 0;

  // These require IsOpen(handle).
  virtual Task<Status> Close(RemoteHandle handle) = 0;
  // Returns kCancelled if the client, not the server, has enforced the timeout.
  virtual Task<Status> Lock(RemoteHandle handle, LockOptions options) = 0;
  virtual Task<Status> Unlock(RemoteHandle handle, Range range) = 0;
  // A transfer has at most 1 MiB.
  virtual Task<Result<std::string>> Read(RemoteHandle handle, Range range) = 0;
  virtual Task<Status> Write(RemoteHandle handle, std::uint64_t offset, std::string_view data) = 0;
  virtual Task<Status> Flush(RemoteHandle handle) = 0;

  virtual Task<Result<std::uint64_t>> GetSize(std::string path) = 0;
  // Lists the whole directory, and returns the number of names that end with `suffix`.
  virtual Task<Result<std::size_t>> CountNames(std::string path, std::string_view suffix) = 0;
  virtual Task<Status> Delete(std::string path) = 0;
  virtual Task<Status> Rename(std::string path, std::string new_path, bool is_replacing) = 0;

  virtual Task<Status> Echo() = 0;
  // Fails only if the session is lost, which releases its handles too.
  virtual Task<> LogOff() = 0;
};

}  // namespace godwit::bench
