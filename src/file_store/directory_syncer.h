#pragma once

#include <map>
#include <memory>

#include "effects/environment.h"
#include "effects/storage.h"
#include "effects/wait_queue.h"
#include "file_store/location.h"

namespace godwit::files {

// Runs inside a Storage job. `directory` can have any mode.
SystemResult<> SyncDirectory(FileSystem& file_system, Descriptor directory);

// Makes the names in a directory durable. The calls that arrive while one sync of a directory runs
// share the next one, and its result: the storage would report a failure to only one of them.
class DirectorySyncer {
 public:
  DirectorySyncer(Environment environment, Storage& storage)
      : environment_(environment), storage_(storage) {}

  // Covers the changes that completed before this call. Requires: `directory` is open.
  Task<SystemResult<>> SyncNames(const Directory& directory);

 private:
  using SharedResult = std::shared_ptr<std::optional<SystemResult<>>>;

  // Exists while a call waits for the directory.
  struct Queue {
    explicit Queue(Scheduler& scheduler) : completion(scheduler) {}

    SharedResult next_result;  // Of the sync that has not started, if a call waits for it.
    std::size_t call_count = 0;
    bool is_syncing = false;
    WaitQueue completion;
  };

  Environment environment_;
  Storage& storage_;
  std::map<records::RecordKey, Queue> queues_;
};

}  // namespace godwit::files
