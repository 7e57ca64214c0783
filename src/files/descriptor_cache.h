#pragma once

#include <memory>

#include "effects/environment.h"
#include "files/handle_table.h"
#include "files/link_locator.h"

namespace godwit::files {

// Keeps descriptors open for the most recently used handles, and reopens the others on demand.
//
// Handles do not share descriptors, and a written one is synced before it is evicted. The kernel
// therefore reports a failed writeback to every handle whose data it may have lost.
class DescriptorCache {
 public:
  struct Unpinner {
    void operator()(CachedDescriptor* entry) const;

    DescriptorCache* cache;
  };
  // Keeps a descriptor from being evicted. Its holder also holds a HandleTable::Call, and
  // increments `write_count` after each modification of the file's data.
  using Pin = std::unique_ptr<CachedDescriptor, Unpinner>;

  DescriptorCache(Environment environment, Storage& storage, HandleTable& handles,
                  LinkLocator& locator, DescriptorBudget& budget, std::size_t max_idle_count)
      : environment_(environment),
        storage_(storage),
        handles_(handles),
        locator_(locator),
        budget_(budget),
        max_idle_count_(max_idle_count),
        sync_completion_(environment.scheduler),
        eviction_timer_(environment.scheduler) {}

  // Takes `location.descriptor`, unless the handle has a descriptor.
  Pin AddDescriptor(Handle& handle, Location& location);
  // Requires: the handle's descriptor, if any, is not pinned.
  void RemoveDescriptor(Handle& handle);
  // Syncs the handle's descriptor in the background, as one of its calls, and then removes it.
  void StartEviction(Handle& handle) { tasks_.Spawn(SyncAndEvict(handle)); }

  // While descriptors are written faster than the storage syncs them, writers wait.
  bool IsCongested() const { return evicting_count_ >= kMaxEvictingCount; }
  WaitQueue::Awaiter WaitForSync() { return sync_completion_.Wait(); }

  // Returns a descriptor with the handle's access. `has_permit` states that the caller holds a
  // permit for Location::kDescriptorCount descriptors.
  Task<Result<Pin>> AcquireDescriptor(Handle& handle, bool has_permit = false);

  // Makes the handle's completed writes durable, and returns its `sync_status`.
  Task<Status> SyncWrites(Handle& handle);

 private:
  static constexpr std::size_t kMaxEvictingCount = 64;
  static constexpr Duration kEvictionDelay = 1ms;

  Pin PinDescriptor(CachedDescriptor& entry);
  void EvictIdleDescriptors();
  Task<> SyncAndEvict(Handle& handle);

  Environment environment_;
  Storage& storage_;
  HandleTable& handles_;
  LinkLocator& locator_;
  DescriptorBudget& budget_;
  std::size_t max_idle_count_;
  boost::intrusive::list<CachedDescriptor> idle_entries_;  // Least recently used first.
  std::size_t evicting_count_ = 0;
  WaitQueue sync_completion_;
  Timer eviction_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::files
