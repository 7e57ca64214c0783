#include "files/descriptors/descriptor_cache.h"

#include "volumes/mount_session.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

bool IsOnOldMount(const CachedDescriptor& entry) {
  const ShareRoot& root = *entry.handle.tree->root;
  return root.has_moved && entry.device != root.device;
}

bool IsCephfsEditor(const Handle& handle) {
  return HasAccess(handle, locking::Access::kWrite) &&
         !HasAny(handle.share, locking::Access::kWrite) && !handle.is_directory && !handle.stream &&
         IsCephfs(handle.tree->root->mount.info);
}

}  // namespace

void DescriptorCache::Unpinner::operator()(CachedDescriptor* entry) const {
  if (--entry->pin_count > 0) return;
  cache->idle_entries_.push_back(*entry);
  if (IsCephfsEditor(entry->handle))
    cache->editors_[entry->file] = {entry, cache->environment_.scheduler.GetTime()};
  // The excess can occupy the whole budget, and then no AddDescriptor would evict it.
  if (cache->idle_entries_.size() > cache->max_idle_count_ && !cache->eviction_timer_.IsPending()) {
    cache->eviction_timer_.Start(kEvictionDelay,
                                 [owner = cache] { owner->EvictIdleDescriptors(); });
  }
}

DescriptorCache::Pin DescriptorCache::AddDescriptor(Handle& handle, Location& location) {
  if (!handle.cached_descriptor) {
    handle.cached_descriptor = std::make_unique<CachedDescriptor>(
        handle, std::move(location.descriptor), location.metadata->device, GetFileKey(handle));
    if (!handle.tree->root->mount.info.is_local)
      GetIndex(handle.cached_descriptor->file).insert(*handle.cached_descriptor);
    handle.cached_descriptor->has_set_id_bit = HasSetIdBit(*location.metadata);
    idle_entries_.push_back(*handle.cached_descriptor);
    if (!handle.cached_descriptor->descriptor.IsAlias()) budget_.AddUsage(1);
  }
  Pin pin = PinDescriptor(*handle.cached_descriptor);
  if (pin->descriptor.IsAlias()) EvictIdleEditor(pin->file);
  EvictIdleDescriptors();
  return pin;
}

void DescriptorCache::RemoveDescriptor(Handle& handle) {
  if (!handle.cached_descriptor) return;
  idle_entries_.erase(idle_entries_.iterator_to(*handle.cached_descriptor));
  const std::unique_ptr<CachedDescriptor> entry = std::move(handle.cached_descriptor);
  entry->index_hook.unlink();
  if (const auto editor = editors_.find(entry->file);
      editor != editors_.end() && editor->second.entry == entry.get())
    editors_.erase(editor);
  if (entry->descriptor.IsAlias()) {
    entry->descriptor = {};
    return CloseUnusedDescriptors();
  }
  // Any other handle's descriptor has OpenMode::kPath.
  if (HasAccess(handle, locking::kDataAccess) || entry->write_count > 0)
    CloseLater(handle, std::move(entry->descriptor));
  entry->descriptor = {};
  budget_.RemoveUsage(1);
}

void DescriptorCache::CloseRetainedDescriptor(records::RecordKey file) {
  shared_.DiscardDescriptor(file);
  CloseUnusedDescriptors();
}

// Those that no handle uses take only the room that the handles leave.
void DescriptorCache::CloseUnusedDescriptors() {
  const std::size_t max_count =
      budget_.IsOperationShareReduced()
          ? 0
          : max_idle_count_ - std::min(max_idle_count_, idle_entries_.size());
  while (auto unused = shared_.TakeUnusedDescriptor(max_count)) {
    if (!unused->is_local)
      tasks_.Spawn(CloseAndReportLoss(unused->file, std::move(unused->descriptor)));
  }
}

void DescriptorCache::CloseLater(const Handle& handle, OwnedDescriptor descriptor) {
  if (descriptor.IsOpen() && !handle.is_directory && !handle.tree->root->mount.info.is_local)
    tasks_.Spawn(CloseAndReportLoss(GetFileKey(handle), std::move(descriptor)));
}

Task<> DescriptorCache::CloseDescriptor(Handle& handle) {
  if (handle.sync_status != Status::kSuccess) co_await DiscardLostData(handle);
  // Another node may open the file as soon as the share mode is released, and this host can have
  // cached a size; see ChangeSize.
  if (!handle.tree->root->mount.info.is_local && !HasAny(handle.share, locking::kDataAccess))
    std::ignore = co_await SyncWrites(handle);
  // A sync includes what a close does, so the close itself can only report other handles' losses.
  RemoveDescriptor(handle);
}

Task<records::ScopedLock> DescriptorCache::SuspendFile(records::RecordKey file) {
  records::ScopedLock suspension([this, position = suspended_files_.insert(file)] {
    suspended_files_.erase(position);
    resumption_.NotifyAll();
  });
  const Time deadline = environment_.scheduler.GetTime() + kMaxUnpinTime;
  while (true) {
    const auto [begin, end] = GetIndex(file).equal_range(file);
    const auto entry =
        std::find_if(begin, end, [](const CachedDescriptor& each) { return each.pin_count == 0; });
    if (entry != end) {
      co_await SyncAndEvict(entry->handle);
    } else if (begin != end && environment_.scheduler.GetTime() < deadline) {
      co_await SleepFor(environment_.scheduler, kEvictionDelay);
    } else {
      co_return suspension;
    }
  }
}

Task<Result<DescriptorCache::Pin>> DescriptorCache::AcquireDescriptor(Handle& handle,
                                                                      bool has_permit) {
  while (IsCongested(handle.tree->options.file_system_id) &&
         HasAccess(handle, locking::Access::kWrite))
    co_await WaitForSync();
  while (suspended_files_.contains(GetFileKey(handle))) co_await resumption_.Wait();
  if (handle.cached_descriptor && IsOnOldMount(*handle.cached_descriptor))
    co_await SyncAndEvict(handle);
  if (handle.cached_descriptor) co_return PinDescriptor(*handle.cached_descriptor);
  environment_.counters.Increment("files.descriptor_reopens");
  DescriptorBudget::Permit permit(budget_, Location::kDescriptorCount, GetJobKey(handle));
  if (!has_permit) co_await permit.Acquire();
  const OpenMode mode = GetOpenMode(GetAccessClasses(handle.access));
  auto location = co_await locator_.LocateLink(handle, mode);
  if (!location) co_return Fail(location.error());
  if (mode == OpenMode::kRead && !handle.is_directory)
    shared_.AddDescriptor(*handle.tree, *location);
  co_return AddDescriptor(handle, *location);
}

Task<> DescriptorCache::BeginWrite(CachedDescriptor& entry) {
  if (entry.unsynced_writes && entry.unsynced_writes->IsFull())
    std::ignore = co_await SyncWrites(entry.handle);
  while (entry.is_syncing) co_await sync_completion_.Wait();
  ++entry.running_write_count;
}

void DescriptorCache::EndWrite(CachedDescriptor& entry) {
  if (--entry.running_write_count > 0) return;
  entry.concurrent_write_error.reset();
  if (entry.is_syncing) sync_completion_.NotifyAll();
}

void DescriptorCache::MarkWritten(CachedDescriptor& entry) {
  ++entry.write_count;
  if (!entry.index_hook.is_linked()) GetIndex(entry.file).insert(entry);
  entry.handle.is_modified = true;
  if (!entry.handle.is_write_through) entry.handle.has_unflushed_changes = true;
}

void DescriptorCache::FailWriters(records::RecordKey file, Status status) {
  for (auto [entry, end] = GetIndex(file).equal_range(file); entry != end; ++entry) {
    if (entry->IsDirty()) lost_writes_.AddHandle(entry->handle, status);
  }
  for (auto [entry, end] = streams_.equal_range(file); entry != end; ++entry) {
    if (entry->second->stream->IsDirty()) lost_writes_.AddHandle(*entry->second, status);
  }
}

void DescriptorCache::MarkStreamWritten(Handle& handle) {
  if (handle.stream->change_count++ == 0) streams_.emplace(GetFileKey(handle), &handle);
}

void DescriptorCache::RemoveStream(const Handle& handle) {
  const auto [begin, end] = streams_.equal_range(GetFileKey(handle));
  const auto entry =
      std::find_if(begin, end, [&](const auto& each) { return each.second == &handle; });
  if (entry != end) streams_.erase(entry);
}

Task<Status> DescriptorCache::SyncWrites(Handle& handle, bool is_forced) {
  if (!handle.cached_descriptor && !is_forced) co_return handle.sync_status;
  Result<Pin> pin;
  if (is_forced) {
    pin = co_await AcquireDescriptor(handle);
  } else {
    pin = PinDescriptor(*handle.cached_descriptor);
  }
  if (!pin) co_return pin.error();
  const Pin& entry = *pin;
  const std::uint64_t required_count = entry->write_count;
  const auto needs_sync = [&] { return is_forced || entry->synced_write_count < required_count; };
  // Of concurrent syncs of one descriptor, only one would report a failure.
  while (entry->is_syncing && needs_sync()) co_await sync_completion_.Wait();
  if (!needs_sync()) co_return handle.sync_status;

  entry->is_syncing = true;
  while (entry->running_write_count > 0) co_await sync_completion_.Wait();
  const std::uint64_t write_count = entry->write_count;
  const SystemResult<> synced = co_await SyncFile(handle, *entry->descriptor, entry->IsDirty());
  entry->is_syncing = false;
  entry->synced_write_count = write_count;
  entry->unsynced_writes.reset();
  sync_completion_.NotifyAll();
  co_return handle.sync_status != Status::kSuccess ? handle.sync_status : ToStatus(synced);
}

Task<SystemResult<>> DescriptorCache::SyncFile(Handle& handle, Descriptor descriptor,
                                               bool has_own_writes) {
  const records::RecordKey file = GetFileKey(handle);
  const bool is_local = handle.tree->root->mount.info.is_local;
  records::ScopedLock call;
  if (!is_local) call = lost_writes_.TrackCall(file);
  const SystemResult<> synced = co_await storage_.Run(
      GetJobKey(handle), [=](FileSystem& file_system) { return file_system.SyncFile(descriptor); });
  if (synced) {
    call = {};
    if (!is_local) co_await lost_writes_.WaitForTrackedCalls(file);
  } else if (has_own_writes || !IsMountError(synced.error())) {
    co_await lost_writes_.ReportLoss(handle, synced.error());
  } else {
    co_await lost_writes_.ReportLoss(file, synced.error());
  }
  co_return synced;
}

DescriptorCache::Pin DescriptorCache::PinDescriptor(CachedDescriptor& entry) {
  if (entry.pin_count++ == 0) idle_entries_.erase(idle_entries_.iterator_to(entry));
  return Pin(&entry, Unpinner{this});
}

void DescriptorCache::EvictIdleDescriptors() {
  // Not all at once, because an evicted descriptor counts until its close has returned.
  constexpr std::size_t kMaxExtraEvictionCount = 32;
  const std::size_t extra_count = budget_.IsOperationShareReduced() ? kMaxExtraEvictionCount : 0;
  const std::size_t max_count =
      std::min(max_idle_count_, idle_entries_.size() - std::min(idle_entries_.size(), extra_count));
  while (idle_entries_.size() > max_count) EvictDescriptor(idle_entries_.front());
  CloseUnusedDescriptors();
}

void DescriptorCache::EvictIdleEditor(records::RecordKey file) {
  const auto editor = editors_.find(file);
  if (editor != editors_.end() && editor->second.entry->pin_count == 0 &&
      environment_.scheduler.GetTime() - editor->second.use_time >= kMinEditorIdleTime)
    EvictDescriptor(*editor->second.entry);
}

void DescriptorCache::EvictDescriptor(const CachedDescriptor& entry) {
  environment_.counters.Increment("files.descriptor_evictions");
  if (entry.IsDirty()) {
    tasks_.Spawn(EvictDirtyDescriptor(entry.handle));
  } else {
    RemoveDescriptor(entry.handle);
  }
}

Task<> DescriptorCache::SyncAndEvict(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  if (co_await SyncWrites(handle) != Status::kSuccess) co_await DiscardLostData(handle);
  const CachedDescriptor* entry = handle.cached_descriptor.get();
  if (entry != nullptr && entry->pin_count == 0 && !entry->IsDirty()) RemoveDescriptor(handle);
}

// The kernel keeps the pages that it could not store. Once the loss is forgotten, a sync would
// confirm data that only reads can see.
Task<> DescriptorCache::DiscardLostData(Handle& handle) {
  if (!handle.cached_descriptor || !handle.tree->root->mount.info.is_local) co_return;
  const Pin entry = PinDescriptor(*handle.cached_descriptor);
  std::ignore = co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    return file_system.DiscardCachedData(*entry->descriptor);
  });
}

Task<> DescriptorCache::EvictDirtyDescriptor(Handle& handle) {
  const records::RecordKey file = GetFileKey(handle);
  auto& counts = evictions_by_volume_[file.file_system_id];
  ++counts[file.inode];
  co_await SyncAndEvict(handle);
  if (--counts[file.inode] == 0) counts.erase(file.inode);
}

Task<> DescriptorCache::CloseAndReportLoss(records::RecordKey file, OwnedDescriptor descriptor) {
  const records::ScopedLock call = lost_writes_.TrackCall(file);
  const SystemResult<> closed =
      co_await descriptor.Close(MakeFileJobKey(file.file_system_id, file.inode));
  // The writers may use a new mount. If they use the broken one, their own syncs fail.
  if (!closed && !IsMountError(closed.error()))
    co_await lost_writes_.ReportLoss(file, closed.error());
}

}  // namespace godwit::files
