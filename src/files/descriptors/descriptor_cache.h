#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "files/descriptors/shared_descriptors.h"
#include "files/handles/handle_table.h"
#include "files/handles/link_locator.h"
#include "files/io/lost_writes.h"

namespace godwit::files {

// Keeps descriptors open for the most recently used handles, and reopens the others on demand.
//
// Handles that can write do not share descriptors, and a written one is synced before it is
// evicted. The kernel therefore reports a failed writeback to every handle whose data it may have
// lost.
//
// While any host has a CephFS file open for writing, no host may cache its metadata, and each open
// of a reader makes the metadata server revoke that writer's capabilities. So a reader's open also
// evicts the descriptor of the file's *editor*, a writer that denies writing, if that is idle.
class DescriptorCache {
 public:
  struct Unpinner {
    void operator()(CachedDescriptor* entry) const;

    DescriptorCache* cache;
  };
  // Keeps a descriptor from being evicted. Its holder also holds a HandleTable::Call, and
  // calls MarkWritten after each modification of the file's data.
  using Pin = std::unique_ptr<CachedDescriptor, Unpinner>;

  DescriptorCache(Environment environment, Storage& storage, HandleTable& handles,
                  LinkLocator& locator, DescriptorBudget& budget, LostWrites& lost_writes,
                  SharedDescriptors& shared, std::size_t max_idle_count)
      : environment_(environment),
        storage_(storage),
        handles_(handles),
        locator_(locator),
        budget_(budget),
        lost_writes_(lost_writes),
        shared_(shared),
        max_idle_count_(max_idle_count),
        sync_completion_(environment.scheduler),
        resumption_(environment.scheduler),
        eviction_timer_(environment.scheduler) {
    shared_.SetExpiryHandler([this] { CloseUnusedDescriptors(); });
  }

  void SetMaxIdleCount(std::size_t max_idle_count) {
    max_idle_count_ = max_idle_count;
    EvictIdleDescriptors();
  }

  // Takes `location.descriptor`, unless the handle has a descriptor.
  Pin AddDescriptor(Handle& handle, Location& location);
  // Requires: the handle's descriptor, if any, is not pinned.
  void RemoveDescriptor(Handle& handle);
  // The same for a handle that is being closed and has no call. On network storage it first syncs
  // a handle that shares nothing.
  Task<> CloseDescriptor(Handle& handle);
  // Closes the descriptor that the readers of `file` have left open, since it is being removed.
  void CloseRetainedDescriptor(records::RecordKey file);
  // Closes a descriptor of the handle's file in the background. On network storage, the close can
  // receive the only report of another handle's lost writes, and then fails that handle.
  void CloseLater(const Handle& handle, OwnedDescriptor descriptor);
  // Syncs and evicts the descriptors of `file`, and delays AcquireDescriptor for its handles until
  // the result is destroyed. A descriptor that a blocked call is using stays open.
  // Requires: the file is on network storage.
  Task<records::ScopedLock> SuspendFile(records::RecordKey file);
  // Syncs the handle's descriptor in the background, as one of its calls, and then removes it.
  void StartEviction(Handle& handle) { tasks_.Spawn(SyncAndEvict(handle)); }

  // While files are written faster than their volume syncs them, its writers wait.
  bool IsCongested(std::uint32_t file_system_id) const {
    const auto entry = evictions_by_volume_.find(file_system_id);
    return entry != evictions_by_volume_.end() && entry->second.size() >= kMaxEvictingFileCount;
  }
  WaitQueue::Awaiter WaitForSync() { return sync_completion_.Wait(); }

  // Returns a descriptor with the handle's access. `has_permit` states that the caller holds a
  // permit for Location::kDescriptorCount descriptors.
  Task<Result<Pin>> AcquireDescriptor(Handle& handle, bool has_permit = false);

  // On network storage these enclose a write's job. A write can receive the only report of a loss,
  // so it does not overlap a sync, which would succeed and be answered first.
  Task<> BeginWrite(CachedDescriptor& entry);
  void EndWrite(CachedDescriptor& entry);

  // Records a modification of the file's data that its client is told has succeeded.
  void MarkWritten(CachedDescriptor& entry);
  // The same for the handle's stream. RemoveStream precedes the destruction of its StreamState.
  void MarkStreamWritten(Handle& handle);
  void RemoveStream(const Handle& handle);
  // Fails every handle of `file` that has unsynced writes.
  void FailWriters(records::RecordKey file, Status status);

  // Makes the handle's completed writes durable, and returns its `sync_status`. With `is_forced` it
  // syncs the file even without such writes, and also returns the error of that.
  Task<Status> SyncWrites(Handle& handle, bool is_forced = false);
  // Syncs the handle's file through the readable or writable `descriptor`, and reports a loss to
  // its writers. `has_own_writes` states that the handle is one of them.
  Task<SystemResult<>> SyncFile(Handle& handle, Descriptor descriptor, bool has_own_writes);

 private:
  struct FileOfEntry {
    using type = records::RecordKey;
    const type& operator()(const CachedDescriptor& entry) const { return entry.file; }
  };

  using Index = boost::intrusive::multiset<
      CachedDescriptor,
      boost::intrusive::member_hook<CachedDescriptor, decltype(CachedDescriptor::index_hook),
                                    &CachedDescriptor::index_hook>,
      boost::intrusive::key_of_value<FileOfEntry>, boost::intrusive::constant_time_size<false>>;

  struct Editor {
    CachedDescriptor* entry = nullptr;
    Time use_time;
  };

  static constexpr std::size_t kIndexCount = 2048;
  static constexpr std::size_t kMaxEvictingFileCount = 64;
  static constexpr Duration kEvictionDelay = 1ms;
  static constexpr Duration kMaxUnpinTime = 1s;
  static constexpr Duration kMinEditorIdleTime = 100ms;

  Index& GetIndex(records::RecordKey file) { return indexes_[hash_value(file) % kIndexCount]; }
  Pin PinDescriptor(CachedDescriptor& entry);
  void EvictIdleDescriptors();
  void EvictIdleEditor(records::RecordKey file);
  void EvictDescriptor(const CachedDescriptor& entry);
  void CloseUnusedDescriptors();
  Task<> SyncAndEvict(Handle& handle);
  Task<> DiscardLostData(Handle& handle);
  Task<> EvictDirtyDescriptor(Handle& handle);
  Task<> CloseAndReportLoss(records::RecordKey file, OwnedDescriptor descriptor);

  Environment environment_;
  Storage& storage_;
  HandleTable& handles_;
  LinkLocator& locator_;
  DescriptorBudget& budget_;
  LostWrites& lost_writes_;
  SharedDescriptors& shared_;
  std::size_t max_idle_count_;
  // The entries that have been written, and all on network storage, by the hash of their file. In
  // one tree, each open and close would miss the processor's cache at every level.
  std::vector<Index> indexes_ = std::vector<Index>(kIndexCount);
  boost::intrusive::list<CachedDescriptor> idle_entries_;          // Least recently used first.
  boost::unordered_flat_map<records::RecordKey, Editor> editors_;  // On CephFS only.
  // The number of running EvictDirtyDescriptor calls, by file system ID and inode.
  std::map<std::uint32_t, std::map<std::uint64_t, std::size_t>> evictions_by_volume_;
  WaitQueue sync_completion_;
  std::multimap<records::RecordKey, Handle*> streams_;  // Those that have been written.
  std::multiset<records::RecordKey> suspended_files_;
  WaitQueue resumption_;
  Timer eviction_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::files
