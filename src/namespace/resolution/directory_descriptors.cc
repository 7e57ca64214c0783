#include "namespace/resolution/directory_descriptors.h"

#include "file_store/entry_jobs.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr Duration kMaxDescriptorIdleTime = 60s;
constexpr Duration kSweepInterval = 2s;
// VerifyAllNames holds a descriptor for each name, so a longer path is walked by one call.
constexpr std::ptrdiff_t kMaxConcurrentNameCount = 16;

// Opens the part of the directory's path that follows `base`, or all of it if `base` is closed.
Result<ScopedDescriptor> OpenAndCompare(FileSystem& file_system, const ShareRoot& root,
                                        const Directory& directory, const OwnedDescriptor& base,
                                        std::size_t base_path_size) {
  const auto to_failure = [](std::errc error) {
    const bool is_outdated = IsRemovalError(error) || error == std::errc::not_a_directory ||
                             error == std::errc::too_many_symbolic_link_levels;
    return Fail(is_outdated ? Status::kRetry : ToStatus(error));
  };
  const auto opened =
      base.IsOpen()
          ? file_system.OpenFile(*base, directory.path.substr(base_path_size + 1), OpenMode::kPath)
          : file_system.OpenRoot(ToSystemPath(directory.path));
  if (!opened) return to_failure(opened.error());
  ScopedDescriptor descriptor(file_system, *opened);
  const auto metadata = file_system.GetMetadata(
      *descriptor, root.is_on_fuse ? GetIdentityCoherence(GetIdentity(directory.metadata))
                                   : Coherence::kEnforced);
  if (!metadata) return to_failure(metadata.error());
  if (!IsDirectory(*metadata) || GetIdentity(*metadata) != GetIdentity(directory.metadata)) {
    return Fail(Status::kRetry);
  }
  return descriptor;
}

// Network storage can give a removed directory's inode number to a new one while this host has the
// old one open. Without birth times, only a later change time hints at that.
bool MayHaveBeenRecreated(const Tree& tree, const Directory& directory, WallTime checked_time) {
  return !tree.root->mount.info.is_local && directory.metadata.birth_time == WallTime() &&
         directory.metadata.change_time > checked_time;
}

// A handle's directory can have left its share, through another share that contains that one.
OwnedDescriptor BorrowRoot(const Tree& tree, const Directory& directory) {
  return IsBelow(directory.path, tree.root->path) ? tree.root->descriptor.Borrow()
                                                  : OwnedDescriptor();
}

}  // namespace

// The names of a path between two directories that are open, or up to its end.
struct DirectoryDescriptors::PathSegment {
  // Runs inside a Storage job. A lookup always reaches the storage, and returns the identity.
  void Verify(FileSystem& file_system, const ShareRoot& root) {
    Descriptor parent = *base;
    SystemResult<FileMetadata> entry;
    for (const std::string_view path : paths) {
      const std::string name(GetLastName(path));
      if (is_last_open && path == paths.back()) {
        entry = file_system.GetMetadataAt(parent, name, Coherence::kSkipped);
      } else {
        const auto child = file_system.OpenFile(parent, name, OpenMode::kPath);
        if (!child) return;
        entry = file_system.GetMetadata(*child, Coherence::kSkipped);
        opened.emplace_back(parent = *child, entry.value_or(FileMetadata()));
      }
      if (!entry || !IsDirectory(*entry) || !root.HasDevice(entry->device)) return;
    }
    // The answer to a lookup can lack the birth time.
    is_verified = entry->inode == expected.inode &&
                  (entry->birth_time == expected.birth_time || entry->birth_time == WallTime() ||
                   expected.birth_time == WallTime());
  }

  OwnedDescriptor base;
  std::vector<std::string_view> paths;  // Of the directories below `base`, in order.
  FileIdentity expected;                // Of the last of them.
  bool is_last_open = false;            // The others are not.
  std::vector<std::pair<Descriptor, FileMetadata>> opened;  // Those that were not open.
  bool is_verified = false;
};

Task<Result<OwnedDescriptor>> DirectoryDescriptors::AcquireDescriptor(const Tree& tree,
                                                                      const Directory& directory) {
  if (directory.path == tree.root->path) co_return tree.root->descriptor.Borrow();
  // A burst of requests for one directory shares one open.
  while (true) {
    Entry* entry = FindEntry(tree, directory.path);
    const bool is_cached = entry != nullptr && entry->identity == GetIdentity(directory.metadata);
    if (is_cached && !MayHaveBeenRecreated(tree, directory, entry->change_time))
      co_return MarkUsed(*entry);
    if (!opening_paths_.insert(directory.path).second) {
      co_await open_completion_.Wait();
    } else if (is_cached) {
      co_await CheckDescriptor(tree, directory, *entry);
      opening_paths_.erase(directory.path);
      open_completion_.NotifyAll();
    } else {
      break;
    }
  }
  auto descriptor = co_await OpenBelowAncestor(tree, directory);
  opening_paths_.erase(directory.path);
  open_completion_.NotifyAll();
  co_return descriptor;
}

bool DirectoryDescriptors::HasDescriptor(const Tree& tree, const Directory& directory) {
  if (directory.path == tree.root->path) return true;
  const Entry* entry = FindEntry(tree, directory.path);
  return entry != nullptr && entry->identity == GetIdentity(directory.metadata) &&
         !MayHaveBeenRecreated(tree, directory, entry->change_time);
}

// Discards `entry` if its directory has been removed. The storage can report that with any error.
Task<> DirectoryDescriptors::CheckDescriptor(const Tree& tree, const Directory& directory,
                                             Entry& entry) {
  const OwnedDescriptor descriptor = MarkUsed(entry);
  const auto metadata = co_await storage_.Run(
      MakePathJobKey(directory.file_system_id, directory.path), JobLength::kShort,
      [&](FileSystem& file_system) { return file_system.GetMetadata(*descriptor); });
  Entry* const current = FindEntry(tree, directory.path);
  if (current == nullptr || **current->descriptor != *descriptor) co_return;
  if (!metadata || metadata->link_count == 0) co_return DiscardDescriptor(directory.path);
  current->change_time = std::max(metadata->change_time, directory.metadata.change_time);
}

Task<Result<OwnedDescriptor>> DirectoryDescriptors::OpenBelowAncestor(const Tree& tree,
                                                                      const Directory& directory) {
  const std::string& root_path = tree.root->path;
  // The nearest open ancestor is only a guess: it may have been renamed or removed since.
  for (std::string path(GetParentPath(directory.path)); IsBelow(path, root_path);
       path.resize(GetParentPath(path).size())) {
    Entry* ancestor = FindEntry(tree, path);
    if (ancestor == nullptr) continue;
    auto descriptor = co_await OpenAndCache(tree, directory, MarkUsed(*ancestor), path.size());
    // FUSE fails each call on a removed directory with EIO once another has its inode number.
    if (descriptor ||
        (descriptor.error() != Status::kRetry && descriptor.error() != Status::kUnexpectedIoError))
      co_return descriptor;
    DiscardDescriptor(path);
    break;
  }
  co_return co_await OpenAndCache(tree, directory, BorrowRoot(tree, directory), root_path.size());
}

Task<Status> DirectoryDescriptors::VerifyPath(const Tree& tree, const Directory& directory) {
  if (directory.path == tree.root->path) co_return Status::kSuccess;
  if (tree.root->mount.info.is_local || !IsBelow(directory.path, tree.root->path))
    co_return co_await WalkPath(tree, directory);
  co_return co_await verifications_.Run({tree.root.get(), directory.path, directory.metadata.inode},
                                        [&] { return VerifyAllNames(tree, directory); });
}

Task<Status> DirectoryDescriptors::VerifyAllNames(const Tree& tree, const Directory& directory) {
  if (std::ranges::count(std::string_view(directory.path).substr(tree.root->path.size()), '/') >
      kMaxConcurrentNameCount)
    co_return co_await WalkPath(tree, directory);
  while (closer_.IsCongested()) co_await closer_.WaitForBatch();
  const std::uint64_t device = tree.root->device;
  std::vector<PathSegment> segments = SplitPath(tree, directory.path);
  // The directory's own descriptor can be that of an earlier one with its path.
  segments.back().expected = GetIdentity(directory.metadata);
  // AcquireDescriptor then waits for this job, instead of repeating its lookups one at a time.
  const bool opens_directory =
      !segments.back().is_last_open && opening_paths_.insert(directory.path).second;
  co_await storage_.Run(MakePathJobKey(directory.file_system_id, directory.path), JobLength::kShort,
                        [&](FileSystem& file_system) {
                          file_system.RunConcurrently(segments.size(),
                                                      [&](FileSystem& own, std::size_t index) {
                                                        segments[index].Verify(own, *tree.root);
                                                      });
                        });

  const bool is_verified = std::ranges::all_of(segments, &PathSegment::is_verified);
  for (PathSegment& segment : segments) {
    for (std::size_t index = 0; index < segment.opened.size(); ++index) {
      const auto& [descriptor, metadata] = segment.opened[index];
      if (is_verified) {
        AddEntry(tree, std::string(segment.paths[index]), descriptor, metadata, device);
      } else {
        closer_.CloseLater(descriptor);
      }
    }
    if (!is_verified) DiscardDescriptor(std::string(segment.paths.back()));
  }
  if (opens_directory) {
    opening_paths_.erase(directory.path);
    open_completion_.NotifyAll();
  }
  // A failure can also come from a descriptor that the cluster's renames have outdated.
  co_return is_verified ? Status::kSuccess : co_await WalkPath(tree, directory);
}

std::vector<DirectoryDescriptors::PathSegment> DirectoryDescriptors::SplitPath(
    const Tree& tree, const std::string& path) {
  std::vector<PathSegment> segments;
  OwnedDescriptor base = tree.root->descriptor.Borrow();
  for (std::size_t end = tree.root->path.size(); end < path.size();) {
    end = std::min(path.find('/', end + 1), path.size());
    if (base.IsOpen()) segments.push_back({.base = std::exchange(base, {})});
    segments.back().paths.push_back(std::string_view(path).substr(0, end));
    if (Entry* entry = FindEntry(tree, path.substr(0, end))) {
      segments.back().expected = entry->identity;
      segments.back().is_last_open = true;
      base = MarkUsed(*entry);
    }
  }
  return segments;
}

Task<Status> DirectoryDescriptors::WalkPath(const Tree& tree, const Directory& directory) {
  const OwnedDescriptor root = BorrowRoot(tree, directory);
  co_return co_await storage_.Run(MakePathJobKey(directory.file_system_id, directory.path),
                                  JobLength::kShort, [&](FileSystem& file_system) {
                                    const auto opened =
                                        OpenAndCompare(file_system, *tree.root, directory, root,
                                                       tree.root->path.size());
                                    return opened ? Status::kSuccess : opened.error();
                                  });
}

DirectoryDescriptors::Entry* DirectoryDescriptors::FindEntry(const Tree& tree,
                                                             const std::string& path) {
  const auto entry = entries_.find(path);
  const bool is_usable = entry != entries_.end() && entry->second.device == tree.root->device;
  return is_usable ? &entry->second : nullptr;
}

OwnedDescriptor DirectoryDescriptors::MarkUsed(Entry& entry) {
  use_order_.MarkUsed(entry, scheduler_.GetTime());
  return OwnedDescriptor(entry.descriptor);
}

Task<Result<OwnedDescriptor>> DirectoryDescriptors::OpenAndCache(const Tree& tree,
                                                                 const Directory& directory,
                                                                 OwnedDescriptor base,
                                                                 std::size_t base_path_size) {
  while (closer_.IsCongested()) co_await closer_.WaitForBatch();
  const std::uint64_t device = tree.root->device;
  const auto opened = co_await storage_.Run(
      MakePathJobKey(directory.file_system_id, directory.path), JobLength::kShort,
      [&](FileSystem& file_system) {
        return OpenAndCompare(file_system, *tree.root, directory, base, base_path_size)
            .map([](ScopedDescriptor descriptor) { return descriptor.Release(); });
      });
  if (!opened) co_return Fail(opened.error());
  co_return AddEntry(tree, directory.path, *opened, directory.metadata, device);
}

OwnedDescriptor DirectoryDescriptors::AddEntry(const Tree& tree, const std::string& path,
                                               Descriptor descriptor, const FileMetadata& metadata,
                                               std::uint64_t device) {
  auto& [key, entry] = *entries_.try_emplace(path).first;
  entry.path = &key;
  entry.descriptor = std::make_shared<OwnedDescriptor>(closer_, descriptor);
  entry.identity = GetIdentity(metadata);
  entry.change_time = metadata.change_time;
  entry.device = device;
  entry.root = tree.root;
  OwnedDescriptor alias = MarkUsed(entry);
  SetCapacity(capacity_);
  if (!sweep_timer_.IsPending()) {
    sweep_timer_.Start(kSweepInterval, [this] { DiscardUnusedDescriptors(); });
  }
  return alias;
}

void DirectoryDescriptors::SetCapacity(std::size_t capacity) {
  capacity_ = capacity;
  while (entries_.size() > capacity_)
    entries_.erase(entries_.find(*use_order_.SelectVictim(capacity_).path));
}

// A volume cannot be unmounted while one of its directories is open.
void DirectoryDescriptors::DiscardUnusedDescriptors() {
  const Time limit = scheduler_.GetTime() - kMaxDescriptorIdleTime;
  use_order_.VisitItems([&](const Entry& entry) {
    const std::shared_ptr<const ShareRoot> root = entry.root.lock();
    if (entry.GetUseTime() < limit || !root || root->device != entry.device) {
      entries_.erase(entries_.find(*entry.path));
    }
  });
  if (!entries_.empty()) sweep_timer_.Start(kSweepInterval, [this] { DiscardUnusedDescriptors(); });
}

}  // namespace godwit::files
