#pragma once

#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include <boost/unordered/unordered_map.hpp>

#include "base/segmented_lru.h"
#include "effects/call_groups.h"
#include "file_store/location.h"
#include "file_store/tree.h"

namespace godwit::files {

// Keeps the most recently used directories open, because network storage makes a call for each name
// of a path. A descriptor is reused only for the same path and identity: some FUSE file systems
// bind it to the path, and others to the directory.
class DirectoryDescriptors {
 public:
  DirectoryDescriptors(Scheduler& scheduler, Storage& storage, DescriptorCloser& closer,
                       std::size_t capacity)
      : scheduler_(scheduler),
        storage_(storage),
        closer_(closer),
        capacity_(capacity),
        open_completion_(scheduler),
        verifications_(scheduler),
        sweep_timer_(scheduler) {}

  // Fails with kRetry if the directory no longer has its path.
  Task<Result<OwnedDescriptor>> AcquireDescriptor(const Tree& tree, const Directory& directory);

  // Returns true if AcquireDescriptor would make no call.
  bool HasDescriptor(const Tree& tree, const Directory& directory);

  // Returns kRetry if the directory no longer has its path, whatever is cached. On network storage
  // it looks up all names of the path at once, each in the open directory above it, and concurrent
  // calls share that. It keeps the directories open.
  Task<Status> VerifyPath(const Tree& tree, const Directory& directory);

  void SetCapacity(std::size_t capacity);
  void DiscardDescriptor(const std::string& path) { entries_.erase(path); }
  void DiscardAllDescriptors() { entries_.clear(); }

 private:
  struct Entry : SegmentedLruHook {
    const std::string* path = nullptr;
    std::shared_ptr<const OwnedDescriptor> descriptor;
    FileIdentity identity;
    WallTime change_time;  // The directory's latest one for which `descriptor` has been checked.
    std::uint64_t device = 0;  // Differs from the root's once the volume is mounted again.
    std::weak_ptr<const ShareRoot> root;
  };

  struct PathSegment;

  Task<> CheckDescriptor(const Tree& tree, const Directory& directory, Entry& entry);
  Task<Status> VerifyAllNames(const Tree& tree, const Directory& directory);
  std::vector<PathSegment> SplitPath(const Tree& tree, const std::string& path);
  Task<Status> WalkPath(const Tree& tree, const Directory& directory);
  Task<Result<OwnedDescriptor>> OpenBelowAncestor(const Tree& tree, const Directory& directory);
  Entry* FindEntry(const Tree& tree, const std::string& path);
  OwnedDescriptor MarkUsed(Entry& entry);
  Task<Result<OwnedDescriptor>> OpenAndCache(const Tree& tree, const Directory& directory,
                                             OwnedDescriptor base, std::size_t base_path_size);
  OwnedDescriptor AddEntry(const Tree& tree, const std::string& path, Descriptor descriptor,
                           const FileMetadata& metadata, std::uint64_t device);
  void DiscardUnusedDescriptors();

  Scheduler& scheduler_;
  Storage& storage_;
  DescriptorCloser& closer_;
  std::size_t capacity_;
  boost::unordered_map<std::string, Entry> entries_;
  SegmentedLru<Entry> use_order_;
  std::set<std::string> opening_paths_;
  WaitQueue open_completion_;
  // By the tree's root, and the directory's path and inode number.
  CallGroups<std::tuple<const ShareRoot*, std::string, std::uint64_t>, Status> verifications_;
  Timer sweep_timer_;
};

}  // namespace godwit::files
