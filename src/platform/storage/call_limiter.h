#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/function.h"
#include "effects/file_system.h"
#include "platform/runtime/thread_semaphore.h"

namespace godwit::platform {

// Keeps a node's blocked files from occupying all worker threads of the FUSE server that also
// serves its lease; libfuse 3 has ten. Further calls wait in their threads. The control loop's
// calls are not limited. Thread-safe. See journal/blocked-storage-calls.md.
class CallLimiter {
 public:
  // Calls on names and attributes do not block while the storage withholds a file. This bounds
  // only the queue in which a lease renewal can wait.
  static constexpr std::size_t kMaxCallCount = 256;
  static constexpr std::size_t kMaxFileCallCount = 5;

  // The files of the cluster log and the intents have one further permit, so that blocked files of
  // shares delay no commit.
  enum class FileKind : std::uint8_t { kShare, kCluster };

  struct FileId {
    std::uint64_t device = 0;
    std::uint64_t inode = 0;

    friend auto operator<=>(const FileId&, const FileId&) = default;
  };

  struct DeferredOpen {
    OpenMode mode{};
    IoMode io_mode{};
  };

  // Limits the calls on `device`.
  CallLimiter(std::uint64_t device, std::size_t max_deferred_close_count,
              std::string cluster_directory = "")
      : device_(device),
        max_deferred_close_count_(max_deferred_close_count),
        cluster_directory_(std::move(cluster_directory)) {}

  std::uint64_t GetDevice() const { return device_; }
  // Returns the kind of the files in the directory at `path`.
  FileKind GetFileKind(std::string_view path) const;

  auto RunCall(auto call) { return calls_.RunWithPermit(std::move(call)); }

  // For a call that blocks while the storage withholds the file. Those of one file run one at a
  // time, so a blocked file occupies one worker thread.
  auto RunFileCall(FileId id, auto call, FileKind kind = FileKind::kShare) {
    BeginFileCall(id, std::unique_lock(mutex_));
    const auto run_call = [&] { return file_calls_.RunWithPermit([&] { return RunCall(call); }); };
    auto result = kind == FileKind::kShare ? share_file_calls_.RunWithPermit(run_call) : run_call();
    EndFileCall(id);
    return result;
  }

  // A close blocks behind any other call on its file. If there is one, this returns at once, and
  // that call's thread runs `close` afterwards. Beyond `max_deferred_close_count`, it waits.
  void RunClose(FileId id, Callback close);

  // An open can block in the same way. This runs `open` unless the file has another call. Then it
  // returns false, and the caller defers the open until the descriptor's first RunFileCall.
  bool TryRunOpen(FileId id, Callback open);
  void DeferOpen(Descriptor file, DeferredOpen open);
  std::optional<DeferredOpen> ExtractDeferredOpen(Descriptor file);

  // The close of a descriptor with unsynced writes can report their loss, so it is not deferred.
  void AddUnsyncedDescriptor(Descriptor file, FileId id);
  // Returns true if the descriptor had been added.
  bool RemoveUnsyncedDescriptor(Descriptor file);

  // A deferred close has no caller to return its error to. Each descriptor of the file that has
  // unsynced writes receives it instead, once, from ExtractCloseError.
  void AddCloseError(FileId id, std::errc error);
  SystemResult<> ExtractCloseError(Descriptor file);

 private:
  // Exists while a call on the file runs.
  struct File {
    ThreadQueue waiters;
    std::vector<Callback> deferred_closes;
  };

  // Waits for the earlier calls on the file. `lock` holds `mutex_`.
  void BeginFileCall(FileId id, std::unique_lock<std::mutex> lock);
  // Runs the deferred closes first.
  void EndFileCall(FileId id);

  const std::uint64_t device_;
  const std::size_t max_deferred_close_count_;
  const std::string cluster_directory_;
  ThreadSemaphore calls_{kMaxCallCount};
  ThreadSemaphore file_calls_{kMaxFileCallCount + 1};
  ThreadSemaphore share_file_calls_{kMaxFileCallCount};

  std::mutex mutex_;  // Guards the members below.
  std::map<FileId, File> files_;
  std::size_t deferred_close_count_ = 0;
  std::map<Descriptor, DeferredOpen> deferred_opens_;
  std::map<Descriptor, FileId> unsynced_descriptors_;
  std::map<Descriptor, std::errc> close_errors_;
};

}  // namespace godwit::platform
