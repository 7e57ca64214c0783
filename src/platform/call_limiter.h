#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/function.h"
#include "platform/thread_semaphore.h"

namespace godwit::platform {

// Keeps a node's file operations from occupying all worker threads of a FUSE server, of which
// libfuse has ten. The other three serve the control loop's calls, which are not limited. Further
// calls wait in their threads. Thread-safe. See journal/blocked-storage-calls.md.
class CallLimiter {
 public:
  static constexpr std::size_t kMaxCallCount = 7;
  // Fewer, so that lookups and opens continue however many files are blocked.
  static constexpr std::size_t kMaxFileCallCount = 5;

  struct FileId {
    std::uint64_t device = 0;
    std::uint64_t inode = 0;

    friend auto operator<=>(const FileId&, const FileId&) = default;
  };

  explicit CallLimiter(std::size_t max_deferred_close_count)
      : max_deferred_close_count_(max_deferred_close_count) {}

  auto RunCall(auto call) { return calls_.RunWithPermit(call); }

  // For a call that blocks while the storage withholds the file. Those of one file run one at a
  // time, so a blocked file occupies one worker thread.
  auto RunFileCall(FileId id, auto call) {
    const std::shared_ptr<File> file = AddCaller(id);
    return file->calls.RunWithPermit([&] {
      auto result = file_calls_.RunWithPermit([&] { return RunCall(call); });
      RemoveCaller(id, *file);
      return result;
    });
  }

  // A close blocks behind any other call on its file. If there is one, this returns at once, and
  // that call's thread runs `close` afterwards. Beyond `max_deferred_close_count`, it waits.
  void RunClose(FileId id, Callback close);

 private:
  struct File {
    ThreadSemaphore calls{1};
    std::size_t caller_count = 0;  // Running and waiting.
    std::vector<Callback> deferred_closes;
  };

  std::shared_ptr<File> AddCaller(FileId id);
  // Runs the deferred closes first. Requires: the permit of `file`.
  void RemoveCaller(FileId id, File& file);

  const std::size_t max_deferred_close_count_;
  ThreadSemaphore calls_{kMaxCallCount};
  ThreadSemaphore file_calls_{kMaxFileCallCount};

  std::mutex mutex_;  // Guards the members below, and each File except its semaphore.
  std::map<FileId, std::shared_ptr<File>> files_;
  std::size_t deferred_close_count_ = 0;
};

}  // namespace godwit::platform
