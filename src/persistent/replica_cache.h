#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "persistent/context.h"
#include "persistent/store.h"

namespace godwit::persistent {

// Verifies the Replica at the start, and then updates it in the background, so that no commit
// waits for a local disk. After a failed write the replica keeps its older state.
class ReplicaCache {
 public:
  explicit ReplicaCache(Context& context)
      : context_(context), load_completion_(context.environment.scheduler) {}

  // Returns an empty store unless the replica loads in time, is intact, and its position is in the
  // cluster log.
  Task<Store> LoadStore();

  // `checksum` is that of the store after the batch or snapshot.
  void AddBatch(BatchPointer batch, std::uint64_t checksum);
  void AddSnapshot(BatchPointer snapshot, std::uint64_t checksum);

 private:
  Task<> RunLoadJob();
  Result<Store, std::string> LoadAndVerify(FileSystem& file_system) const;
  Task<> WriteBatches();
  void DisableWrites(std::string_view reason);

  Context& context_;
  std::optional<Result<Store, std::string>> loaded_store_;
  WaitQueue load_completion_;
  std::vector<BatchPointer> unwritten_batches_;
  std::uint64_t checksum_ = 0;
  bool should_discard_ = false;  // Before the next write.
  bool is_disabled_ = false;
  TaskScope tasks_;
};

}  // namespace godwit::persistent
