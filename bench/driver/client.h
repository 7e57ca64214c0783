#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "base/task.h"
#include "bench/history/data_set.h"
#include "bench/history/history.h"
#include "bench/sessions/protocol_session.h"
#include "platform/runtime/event_loop.h"

namespace godwit::bench {

// A path of the data set.
struct Path {
  Path(PathId path_id, std::string_view text = {}) : id(path_id), spelling(text) {}

  PathId id;
  std::string_view spelling;   // If empty, the data set's.
  bool is_upper_case = false;  // Converts the spelling.
};

// The default value is a refused open.
struct Handle {
  RemoteHandle remote;
  OperationIndex open = 0;
  PathId path = 0;
};

// A listing must have `count` names that end with `suffix`.
struct ExpectedNames {
  std::string_view suffix;
  std::uint32_t count = 0;
};

// What the clients of one worker have in common.
struct ClientContext {
  platform::EventLoop& loop;
  const DataSet& data_set;
  History& history;
  std::uint32_t client_count = 0;  // Of all workers.
};

// A session that records each request in the history. Calls with a refused or lost handle do
// nothing, so a workload needs no error handling.
class Client {
 public:
  Client(const ClientContext& context, std::uint32_t index,
         std::unique_ptr<ProtocolSession> session)
      : context_(context), index_(index), session_(std::move(session)) {}

  std::uint32_t GetIndex() const { return index_; }
  std::uint32_t GetLostSessionCount() const { return session_->GetLossCount(); }
  std::uint32_t GetTimeoutCount() const { return session_->GetTimeoutCount(); }
  std::uint32_t GetFailedLogonCount() const { return session_->GetFailedLogonCount(); }
  std::uint32_t GetBreakCount() const { return session_->GetBreakCount(); }
  ReclaimCounts GetReclaimCounts() const { return session_->GetReclaimCounts(); }

  bool IsOpen(Handle handle) const {
    return handle.remote.id != 0 && session_->IsOpen(handle.remote);
  }

  Status GetOpenStatus(Handle handle) const { return context_.history[handle.open].status; }

  Task<> SleepUntil(Timestamp time);

  // Sleeps until `time`, from which the latency of the next request then runs even if it is past.
  // Time spent queued for a lock is the workload's own delay, and does not count.
  Task<> ScheduleRequest(Timestamp time);
  void ClearSchedule() { scheduled_time_.reset(); }

  // Both record an entry that lasts from `scheduled_time` until now.
  void RecordUnsentRequest(OperationKind kind, Timestamp scheduled_time);
  void RecordSave(Timestamp scheduled_time, Status status);

  Task<Handle> Open(Path path, OpenMode mode);
  Task<Handle> OpenOrExit(PathId path, OpenMode mode);
  Task<> Close(Handle handle);
  // Returns true if the lock was granted.
  Task<bool> Lock(Handle handle, Range range, bool is_exclusive, std::uint32_t timeout_ms = 0);
  Task<> Unlock(Handle handle, Range range);
  Task<> Read(Handle handle, Range range);
  Task<> Write(Handle handle, Range range);
  Task<> Flush(Handle handle);
  Task<> Stat(Path path, std::optional<std::uint64_t> expected_size = {});
  Task<> List(Path path, std::optional<ExpectedNames> expected_names = {});
  Task<> Delete(Path path);
  Task<Status> Rename(Path path, Path new_path, bool is_replacing);
  Task<> Echo();

  // These two require the native protocol. Without `expected_value`, the commit has no comparison.
  // Returns true on success.
  Task<bool> Commit(std::string key, std::optional<std::string> expected_value, std::string value);
  Task<> Get(std::string key, absl::FunctionRef<bool(const std::string&)> is_expected_value);

  Task<> LogOff() { return session_->LogOff(); }

 private:
  std::uint32_t GetSession() const { return index_ + session_->GetEpoch() * context_.client_count; }
  Operation StartOperation(OperationKind kind, PathId path);
  Operation StartOperation(OperationKind kind, Handle handle, Range range = {});
  void EndOperation(Operation& operation, Status status);
  // Ends the operation and appends it to the history.
  void RecordOperation(Operation& operation, Status status);
  Operation MakeFinishedEntry(OperationKind kind, Timestamp scheduled_time) const;
  void RecordRead(Operation operation, std::string_view data);
  std::string GetSpelling(Path path) const;

  const ClientContext& context_;
  std::uint32_t index_;
  std::unique_ptr<ProtocolSession> session_;
  std::optional<Timestamp> scheduled_time_;
  Timestamp wait_end_time_;
  std::uint64_t write_count_ = 0;
};

}  // namespace godwit::bench
