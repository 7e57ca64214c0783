#include "files/descriptor_cache.h"

namespace godwit::files {

void DescriptorCache::Unpinner::operator()(CachedDescriptor* entry) const {
  if (--entry->pin_count > 0) return;
  cache->idle_entries_.push_back(*entry);
  // The excess can occupy the whole budget, and then no AddDescriptor would evict it.
  if (cache->idle_entries_.size() > cache->max_idle_count_ && !cache->eviction_timer_.IsPending()) {
    cache->eviction_timer_.Start(kEvictionDelay,
                                 [owner = cache] { owner->EvictIdleDescriptors(); });
  }
}

DescriptorCache::Pin DescriptorCache::AddDescriptor(Handle& handle, Location& location) {
  if (!handle.cached_descriptor) {
    handle.cached_descriptor =
        std::make_unique<CachedDescriptor>(handle, std::move(location.descriptor));
    handle.cached_descriptor->has_set_id_bit = HasSetIdBit(*location.metadata);
    idle_entries_.push_back(*handle.cached_descriptor);
    budget_.AddUsage(1);
  }
  Pin pin = PinDescriptor(*handle.cached_descriptor);
  EvictIdleDescriptors();
  return pin;
}

void DescriptorCache::RemoveDescriptor(Handle& handle) {
  if (!handle.cached_descriptor) return;
  idle_entries_.erase(idle_entries_.iterator_to(*handle.cached_descriptor));
  handle.cached_descriptor.reset();
  budget_.RemoveUsage(1);
}

Task<Result<DescriptorCache::Pin>> DescriptorCache::AcquireDescriptor(Handle& handle,
                                                                      bool has_permit) {
  while (IsCongested() && HasAccess(handle, locking::Access::kWrite)) co_await WaitForSync();
  if (handle.cached_descriptor) co_return PinDescriptor(*handle.cached_descriptor);
  environment_.counters.Increment("files.descriptor_reopens");
  DescriptorBudget::Permit permit(budget_, Location::kDescriptorCount);
  if (!has_permit) co_await permit.Acquire();
  auto location =
      co_await locator_.LocateLink(handle, GetOpenMode(GetAccessClasses(handle.access)));
  if (!location) co_return Fail(location.error());
  co_return AddDescriptor(handle, *location);
}

Task<Status> DescriptorCache::SyncWrites(Handle& handle) {
  if (!handle.cached_descriptor) co_return handle.sync_status;
  const Pin entry = PinDescriptor(*handle.cached_descriptor);
  const std::uint64_t required_count = entry->write_count;
  // Of concurrent syncs of one descriptor, only one would report a failure.
  while (entry->is_syncing && entry->synced_write_count < required_count) {
    co_await sync_completion_.Wait();
  }
  if (entry->synced_write_count >= required_count) co_return handle.sync_status;

  entry->is_syncing = true;
  const std::uint64_t write_count = entry->write_count;
  const SystemResult<> synced = co_await storage_.Run(
      [&](FileSystem& file_system) { return file_system.SyncFile(*entry->descriptor); });
  entry->is_syncing = false;
  entry->synced_write_count = write_count;
  sync_completion_.NotifyAll();
  // The kernel has discarded the data, so a later sync would succeed without storing it.
  if (!synced && handle.sync_status == Status::kSuccess) {
    handle.sync_status = ToStatus(synced);
    environment_.counters.Increment("files.sync_failures");
    environment_.logger.error("sync of path={:?} failed: {}",
                              GetCandidatePaths(handle, nullptr).front(),
                              std::make_error_code(synced.error()).message());
  }
  co_return handle.sync_status;
}

DescriptorCache::Pin DescriptorCache::PinDescriptor(CachedDescriptor& entry) {
  if (entry.pin_count++ == 0) idle_entries_.erase(idle_entries_.iterator_to(entry));
  return Pin(&entry, Unpinner{this});
}

void DescriptorCache::EvictIdleDescriptors() {
  while (idle_entries_.size() > max_idle_count_) {
    environment_.counters.Increment("files.descriptor_evictions");
    if (const CachedDescriptor& entry = idle_entries_.front(); entry.IsDirty()) {
      StartEviction(entry.handle);
    } else {
      RemoveDescriptor(entry.handle);
    }
  }
}

Task<> DescriptorCache::SyncAndEvict(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  ++evicting_count_;
  std::ignore = co_await SyncWrites(handle);
  --evicting_count_;
  const CachedDescriptor& entry = *handle.cached_descriptor;
  if (entry.pin_count == 0 && !entry.IsDirty()) RemoveDescriptor(handle);
}

}  // namespace godwit::files
