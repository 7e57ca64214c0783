#pragma once

#include <span>

#include "base/task.h"
#include "files/handles/handle.h"

namespace godwit::files {

class ActivityProfiler;
class CacheOwners;
class HandleTable;

// Acquires and releases byte-range locks. See FileService::ChangeLocks.
class RangeLocker {
 public:
  RangeLocker(records::LockService& locks, ActivityProfiler& profiler, HandleTable& handles,
              CacheOwners& cache_owners)
      : locks_(locks), profiler_(profiler), handles_(handles), cache_owners_(cache_owners) {}

  Task<Result<Version>> ChangeLocks(Handle& handle, std::span<const LockElement> elements,
                                    records::LockWait* wait);

 private:
  Task<Status> UnlockRanges(Handle& handle, std::span<const LockElement> elements);

  records::LockService& locks_;
  ActivityProfiler& profiler_;
  HandleTable& handles_;
  CacheOwners& cache_owners_;
};

}  // namespace godwit::files
