#pragma once

#include <map>

#include "effects/interruption.h"
#include "effects/semaphore.h"
#include "file_store/types.h"
#include "records/lock_service.h"

namespace godwit::files {

// Held by an append from reading the size until its write completes, and by a change of the size
// that another handle's append could overlap. A file has no entries, so one of its name keys
// serves.
inline Task<records::ScopedLock> LockEndOfFile(records::LockService& locks,
                                               records::RecordKey file) {
  return locks.LockName(records::MakeNameKey(file.file_system_id, file.inode, locking::NameHash{}));
}

// Runs each handle's appends in call order, since a client sends a large one in several parts.
class AppendQueues {
 public:
  explicit AppendQueues(Scheduler& scheduler) : scheduler_(scheduler) {}

  Task<Result<std::size_t>> RunInOrder(const Handle& handle, Task<Result<std::size_t>> append) {
    const auto queue = queues_.try_emplace(&handle, scheduler_, 1).first;
    const bool has_predecessor = queue->second.GetTaskCount() > 0;
    const auto run_append = [&]() -> Task<Result<std::size_t>> {
      if (has_predecessor && HasWithdrawnPredecessor(co_await GetInterruption()))
        co_return Fail(Status::kWithdrawn);
      co_return co_await append;
    };
    const Result<std::size_t> result = co_await queue->second.RunWithPermit(run_append());
    if (queue->second.GetTaskCount() == 0) queues_.erase(queue);
    co_return result;
  }

 private:
  Scheduler& scheduler_;
  std::map<const Handle*, Semaphore> queues_;
};

}  // namespace godwit::files
