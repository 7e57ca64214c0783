#pragma once

#include <compare>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/function.h"
#include "base/time.h"
#include "effects/file_system.h"
#include "platform/runtime/thread_semaphore.h"

namespace godwit::platform {

// Keeps a node's blocked files from occupying all worker threads of the FUSE server that also
// serves its lease. Further calls wait in their threads. The control loop's calls are not limited.
// Thread-safe. See journal/blocked-storage-calls.md and journal/hot-files.md.
//
// Half of the server's threads are for one *primary* call per file, so that fewer blocked files
// stop no other. The rest, less a reserve, are for the *additional* calls of files that have one.
class CallLimiter {
 public:
  // Calls on names and attributes do not block while the storage withholds a file. This bounds
  // only the queue in which a lease renewal can wait.
  static constexpr std::size_t kMaxCallCount = 256;
  // Those of libfuse 3. A server counts as having so many until a measurement shows more.
  static constexpr std::size_t kDefaultThreadCount = 10;

  // The files of the cluster log and the intents have one further permit, so that blocked files of
  // shares delay no commit.
  enum class FileKind : std::uint8_t { kShare, kCluster };

  struct FileId {
    std::uint64_t device = 0;
    std::uint64_t inode = 0;

    friend auto operator<=>(const FileId&, const FileId&) = default;
  };

  // Returns a lower bound of the server's thread count, or nullopt if the attempt has cost nothing.
  using MeasureServer = Function<std::optional<std::size_t>()>;

  // Limits the calls on `device`. Unless `measure_server` is null, it runs now and then in a thread
  // of its own while calls wait.
  CallLimiter(std::uint64_t device, std::size_t max_deferred_close_count,
              std::string cluster_directory = "", MeasureServer measure_server = nullptr)
      : device_(device),
        max_deferred_close_count_(max_deferred_close_count),
        cluster_directory_(std::move(cluster_directory)),
        measure_server_(std::move(measure_server)) {}

  std::uint64_t GetDevice() const { return device_; }
  // Returns the kind of the files in the directory at `path`.
  FileKind GetFileKind(std::string_view path) const;

  // Measures the server before any call waits, and so probably while the host is idle.
  void StartMeasurement();
  // Raises the limits, if `thread_count` exceeds the earlier ones.
  void RaiseThreadCount(std::size_t thread_count);

  auto RunCall(auto call) { return calls_.RunWithPermit(std::move(call)); }

  // For a call that blocks while the storage withholds the file.
  auto RunFileCall(FileId id, auto call, FileKind kind = FileKind::kShare) {
    const CallPosition position = BeginFileCall(id, std::unique_lock(mutex_));
    const auto run_call = [&] { return RunCall(call); };
    const auto run_primary_call = [&] { return file_calls_.RunWithPermit(run_call); };
    auto result = !position.call->is_primary ? run_call()
                  : kind == FileKind::kShare ? share_file_calls_.RunWithPermit(run_primary_call)
                                             : run_primary_call();
    EndFileCall(position);
    return result;
  }

  // A close blocks behind a blocked call on its file. If there may be one, this returns at once,
  // and the thread of the file's last call runs `close` afterwards, alone. Beyond
  // `max_deferred_close_count`, it waits.
  void RunClose(FileId id, Callback close);

  // An open can block in the same way. This runs `open` unless the file may have a blocked call.
  // Then it returns false, and the caller defers the open until the descriptor's first RunFileCall.
  bool TryRunOpen(FileId id, Callback open);
  void DeferOpen(Descriptor file, OpenMode mode, IoMode io_mode);
  // Runs `open` if the open of `file` is still deferred. Concurrent callers wait for each other.
  SystemResult<> FinishDeferredOpen(Descriptor file,
                                    absl::FunctionRef<SystemResult<>(OpenMode, IoMode)> open);
  void RemoveDeferredOpen(Descriptor file);

  // The close of a descriptor with unsynced writes can report their loss, so it is not deferred.
  void AddUnsyncedDescriptor(Descriptor file, FileId id);
  // Returns true if the descriptor had been added.
  bool RemoveUnsyncedDescriptor(Descriptor file);

  // A deferred close has no caller to return its error to. Each descriptor of the file that has
  // unsynced writes receives it instead, once, from ExtractCloseError.
  void AddCloseError(FileId id, std::errc error);
  SystemResult<> ExtractCloseError(Descriptor file);

 private:
  struct Call {
    ThreadSignal* wakeup = nullptr;  // Of a waiting call.
    Time start_time;
    bool is_primary = false;
  };

  // Exists while a call on the file runs.
  struct File {
    std::list<Call> running_calls;  // By start time.
    std::list<Call> waiting_calls;
    std::vector<Callback> deferred_closes;
    std::size_t additional_call_count = 0;
    bool is_closing = false;  // Deferred closes are running.
  };

  struct CallPosition {
    std::map<FileId, File>::iterator file;
    std::list<Call>::iterator call;
  };

  struct DeferredOpen {
    OpenMode mode{};
    IoMode io_mode{};
    std::mutex mutex;  // Held during the open. Guards `is_finished`.
    bool is_finished = false;
  };

  using Lock = std::unique_lock<AdaptiveMutex>;

  // Waits until the call may start. `lock` holds `mutex_`.
  CallPosition BeginFileCall(FileId id, Lock lock);
  // The file's last call runs the deferred closes.
  void EndFileCall(CallPosition position);

  // These require that `mutex_` is locked.
  bool CanStartCall(const File& file) const;
  bool CanOpenOrClose(FileId id) const;
  void StartWaitingCalls(File& file);
  void RunDeferredCloses(File& file, Lock& lock);
  void RequestMeasurement();

  void RunMeasurement();

  const std::uint64_t device_;
  const std::size_t max_deferred_close_count_;
  const std::string cluster_directory_;
  MeasureServer measure_server_;
  ThreadSemaphore calls_{kMaxCallCount};
  // For primary calls.
  ThreadSemaphore file_calls_{kDefaultThreadCount / 2 + 1};
  ThreadSemaphore share_file_calls_{kDefaultThreadCount / 2};

  AdaptiveMutex mutex_;  // Guards the members below.
  std::size_t thread_count_ = kDefaultThreadCount;
  std::map<FileId, File> files_;
  std::size_t additional_call_count_ = 0;
  std::size_t concurrent_file_count_ = 0;  // The files with additional calls.
  std::size_t deferred_close_count_ = 0;
  std::map<Descriptor, std::shared_ptr<DeferredOpen>> deferred_opens_;
  std::map<Descriptor, FileId> unsynced_descriptors_;
  std::map<Descriptor, std::errc> close_errors_;
  std::size_t required_wait_count_ = 0;  // Before the next measurement.
  Time next_measurement_time_;
  Duration measurement_interval_{};
  std::jthread measurement_;
};

}  // namespace godwit::platform
