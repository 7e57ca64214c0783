#include "namespace/resolution/path_resolver.h"

#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/recycle_bin_format.h"
#include "namespace/resolution/link_targets.h"
#include "namespace/resolution/outer_directories.h"
#include "namespace/resolution/traversal.h"
#include "namespace/resolution/used_directories.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr int kMaxSymbolicLinkCount = 16;
constexpr int kMaxUnlockedRaceCount = 2;

bool HasOwnPermissions(const Tree& tree, const FilePermissions& directory) {
  return directory.enforces_posix && !directory.is_stored &&
         tree.root->mount.info.type.starts_with("nfs") && !CanOverridePosix(tree);
}

bool IsOnOtherVolume(const Tree& tree, const FileMetadata& file) {
  return file.is_mount_point && !tree.root->HasDevice(file.device);
}

}  // namespace

bool IsUnreachable(const Result<Location>& location) {
  if (location) return !location->metadata;
  const Status status = location.error();
  return status == Status::kAccessDenied || status == Status::kObjectPathNotFound ||
         status == Status::kObjectNameInvalid;
}

// One resolution. It starts at the root again after a symbolic link, and after a step has found
// that its directory is gone.
class PathResolver::Walk {
 public:
  // With `is_for_user`, it checks the user's access and follows links.
  Walk(PathResolver& resolver, const Tree& tree, std::string path, ResolveOptions options,
       bool is_for_user)
      : resolver_(resolver),
        tree_(tree),
        path_(std::move(path)),
        options_(options),
        is_for_user_(is_for_user) {}

  Task<Result<Location>> FindEntry() {
    if (!tree_.root->limiting_paths.empty()) {
      const auto limit = co_await ReadOuterLimit(resolver_.storage_, tree_);
      if (!limit) co_return Fail(limit.error());
      if (limit->entry_access == AccessMask::kNone) co_return Fail(Status::kAccessDenied);
      outer_limit_ = *limit;
    }
    while (true) {
      Status status = Status::kSuccess;
      if (link_count_ > 0) status = co_await ResolveParentReference();
      if (status == Status::kSuccess)
        status = co_await EnterDirectories(GetParentPath(path_).size());
      if (status == Status::kSuccess) status = co_await LookUpLastName();
      if (status == Status::kSuccess) co_return std::move(location_);
      if (!ShouldRestart(status)) co_return Fail(status);
    }
  }

  Task<Result<Directory>> FindDirectory(bool bypasses_cache) {
    is_path_suspect_ = bypasses_cache;
    while (true) {
      Status status = co_await EnterDirectories(path_.size());
      if (status == Status::kSuccess) co_return TakeDirectory();
      if (!ShouldRestart(status)) co_return Fail(status);
    }
  }

  // Returns the path of the symbolic link in the requested path's last name, if it has one.
  const std::optional<std::string>& GetLastLinkPath() const { return last_link_path_; }
  const std::optional<DfsLink>& GetDfsLink() const { return dfs_link_; }
  const std::optional<MountPoint>& GetMountPoint() const { return mount_point_; }

 private:
  // Turns kRetry into an error if the storage keeps reporting removed files.
  bool ShouldRestart(Status& status) {
    if (status != Status::kRetry) return false;
    if (std::exchange(is_restart_planned_, false)) return true;
    is_path_suspect_ = true;
    if (++race_count_ < kMaxLookupRaceCount) return true;
    status = Status::kUnexpectedIoError;
    return false;
  }

  // Makes `directory_` the one at the first `size` bytes of `path_`.
  Task<Status> EnterDirectories(std::size_t size) {
    if (tree_.root->path.size() + path_.size() > kMaxPathSize) co_return Status::kObjectNameInvalid;
    directory_ = {.file_system_id = tree_.options.file_system_id,
                  .metadata = {.type = FileType::kDirectory, .inode = tree_.root->inode},
                  .path = tree_.root->path};
    directory_.path.reserve(directory_.path.size() + path_.size());
    entry_ = nullptr;
    traversal_ = {tree_, outer_limit_};
    for (std::size_t start = 0, end = 0;; start = end + 1, end = FindNameEnd(start)) {
      const bool is_root = end == 0;
      const std::string_view name =
          is_root ? kOwnEntryName : std::string_view(path_).substr(start, end - start);
      PathEntryPointer entry =
          is_path_suspect_ ? nullptr : resolver_.paths_.FindEntry(tree_, directory_, name);
      if (!entry) {
        auto loaded = co_await resolver_.paths_.LoadEntry(tree_, directory_, std::string(name),
                                                          is_path_suspect_);
        if (!loaded) co_return loaded.error();
        entry = *std::move(loaded);
      }
      if (!entry && is_root) co_return Status::kUnexpectedIoError;
      const bool is_inner = entry && IsDirectory(entry->value.metadata) &&
                            !IsOnOtherVolume(tree_, entry->value.metadata);
      if (!is_inner && IsProtectedByAncestor(entry.get())) co_return Status::kAccessDenied;
      if (!entry) co_return Status::kObjectPathNotFound;
      const EntryValue& value = entry->value;
      if (value.metadata.type == FileType::kSymbolicLink && is_for_user_) {
        co_return FollowLink(value.link_target, end);
      }
      if (!IsDirectory(value.metadata)) co_return Status::kObjectPathNotFound;
      if (IsOnOtherVolume(tree_, value.metadata)) co_return StopAtMountPoint(*entry, end);

      // The root needs no traversal to be its own last name. Most directories have their parent's
      // permissions, which are then one object.
      const bool is_checked = !is_for_user_ || path_.empty() ||
                              (entry_ && entry_->value.permissions == value.permissions);
      if (!is_checked && !traversal_.EnterDirectory(*value.permissions))
        co_return co_await HandleRefusal(*entry);
      directory_.metadata = value.metadata;
      // A snapshot's directories cannot be renamed, and can have the inode numbers of live ones.
      if (tree_.root->protected_paths != nullptr)
        directory_.ancestors.push_back(value.metadata.inode);
      if (!is_root) directory_.path.append("/").append(entry->name);
      if (!is_root && directory_.recycle_bin_path_size == 0 &&
          IsRecycleBin(tree_, directory_.path, value.metadata))
        directory_.recycle_bin_path_size = directory_.path.size();
      // Nobody can correct the permissions in a snapshot, and its path does not tell its time.
      if (traversal_.IsBypassing() && tree_.root->IsInSnapshots(directory_.path))
        co_return Status::kAccessDenied;
      entry_ = std::move(entry);
      if (is_for_user_ && !path_.empty() && HasOwnPermissions(tree_, *value.permissions)) {
        const Status status = co_await CheckStorageTraversal();
        if (status != Status::kSuccess) co_return status;
      }
      if (end >= size) co_return Status::kSuccess;
    }
  }

  // `entry` is in `directory_`, and null for an absent name.
  bool IsProtectedByAncestor(const StoredEntry* entry) const {
    return entry != nullptr ? traversal_.IsEntryProtected(entry->value)
                            : traversal_.IsAbsentNameProtected();
  }

  bool IsDfsLink(std::string_view target) const {
    return tree_.options.is_dfs_root && !DecodeDfsTargets(target).empty();
  }

  std::size_t FindNameEnd(std::size_t start) const {
    return std::min(path_.find('/', start), path_.size());
  }

  Task<Result<EntryLock>> LockName(std::string name) const {
    return resolver_.locks_.LockEntry(tree_, {directory_, std::move(name), LockMode::kShared});
  }

  // `entry` is in `directory_`. Its creator holds its entry's lock until it has its permissions.
  Task<Status> HandleRefusal(const PathEntry& entry) {
    if (!IsIncomplete(entry.value.metadata) || !std::exchange(options_.can_lock_names, false)) {
      co_return Status::kAccessDenied;
    }
    if (const auto lock = co_await LockName(entry.name); !lock) co_return lock.error();
    is_restart_planned_ = true;
    co_return Status::kRetry;
  }

  Task<Status> CheckStorageTraversal() {
    const std::uint32_t uid = tree_.token->GetOptions().uid;
    if (entry_->admitted_uids.contains(uid)) co_return Status::kSuccess;
    Directory directory = directory_.CopyAddress();
    directory.permissions = *entry_->value.permissions;
    const Status status = co_await resolver_.CheckStorageAccess(tree_, directory, OpenMode::kPath);
    if (status == Status::kSuccess) entry_->admitted_uids.insert(uid);
    co_return status;
  }

  Task<Status> LookUpLastName() {
    if (options_.used_directories != nullptr) options_.used_directories->StartLocking(directory_);
    const bool is_root = path_.empty();
    const std::string name(is_root ? kOwnEntryName : GetLastName(path_));
    // Renames that keep changing the name's case would otherwise defeat every attempt.
    Result<EntryLock> name_lock;
    const bool is_locking =
        race_count_ >= kMaxUnlockedRaceCount && options_.can_lock_names && !is_root;
    if (is_locking) name_lock = co_await LockName(name);
    if (!name_lock) co_return name_lock.error();
    // A dead node's deletion has no claim until it is restored, which can overtake the answer.
    const bool is_restoring = resolver_.gate_.IsTreeBlocked(directory_.GetKey(), directory_.path);
    Result<LookupResult> found;
    if (!options_.skips_last_name || is_root) {
      found = co_await resolver_.lookup_.LookUpName(
          tree_, directory_, name,
          {.max_age = tree_.options.max_cache_age,
           .bypasses_cache = options_.bypasses_cache || is_path_suspect_,
           .can_lock_name = options_.can_lock_names && !is_locking,
           .keeps_descriptor = options_.keeps_descriptor,
           .lock = options_.lock});
    }
    if (!found) co_return found.error();
    if (const records::RecordKey key = directory_.GetNameKey(name);
        options_.can_lock_names && resolver_.gate_.IsBlocked(key)) {
      name_lock = EntryLock();
      found = {};
      if (const Status status = (co_await AwaitInterruptibly(resolver_.gate_.WaitForKey(key)))
                                    .value_or(Status::kWithdrawn);
          status != Status::kSuccess)
        co_return status;
      is_restart_planned_ = true;
      co_return Status::kRetry;
    }
    if (!found->entry && is_root) co_return Status::kUnexpectedIoError;
    if (!options_.skips_last_name && IsProtectedByAncestor(found->entry ? &*found->entry : nullptr))
      co_return Status::kAccessDenied;
    if (found->entry) {
      const EntryValue& value = found->entry->value;
      const FileType type = value.metadata.type;
      // Only an administrator deletes, renames or replaces a DFS link.
      if (type == FileType::kSymbolicLink &&
          (options_.follows_last_link ||
           (IsDfsLink(value.link_target) && !tree_.token->GetOptions().is_administrator))) {
        if (!last_link_path_) last_link_path_ = path_;
        co_return FollowLink(value.link_target, path_.size());
      }
      const bool has_data = type == FileType::kRegular || type == FileType::kDirectory;
      if (AccessesData(options_.mode) && !has_data) co_return Status::kAccessDenied;
      if (IsOnOtherVolume(tree_, value.metadata))
        co_return StopAtMountPoint(*found->entry, path_.size());
      location_ = {.metadata = value.metadata,
                   .permissions = *value.permissions,
                   .attributes = value.attributes,
                   .stamp = found->stamp,
                   .read_time = value.read_time,
                   .has_unchecked_permissions = value.has_unchecked_permissions,
                   .is_undeleted = value.is_undeleted && !is_root && !is_restoring,
                   .lookup_descriptor = std::move(found->descriptor)};
    }
    location_.path = is_root ? directory_.path
                             : JoinPath(directory_.path, found->entry ? found->entry->name : name);
    location_.parent = TakeDirectory();
    location_.is_root = is_root;
    location_.is_symbolic_link_target = last_link_path_.has_value();
    location_.is_parent_empty = found->is_directory_empty;
    co_return Status::kSuccess;
  }

  // `entry` is in `directory_`, and has the first `size` bytes of `path_`.
  Status StopAtMountPoint(const StoredEntry& entry, std::size_t size) {
    if (!is_for_user_ || link_count_ > 0 || !IsDirectory(entry.value.metadata))
      return Status::kAccessDenied;
    mount_point_ = {JoinPath(directory_.path, entry.name), entry.value.metadata.device,
                    path_.substr(std::min(size + 1, path_.size()))};
    return Status::kNotSameDevice;
  }

  Directory TakeDirectory() {
    directory_.permissions = *entry_->value.permissions;
    directory_.is_write_refused = traversal_.IsAbsentNameProtected();
    directory_.limit = traversal_.GetLimit();
    return std::move(directory_);
  }

  // Replaces the first `size` bytes of `path_`, which name a link in `directory_`, with its target.
  Status FollowLink(const std::string& target, std::size_t size) {
    if (IsDfsLink(target)) {
      // A referral replaces the start of the client's path, which a symbolic link has changed.
      if (link_count_ > 0) return Status::kAccessDenied;
      dfs_link_ = {EscapeName(path_.substr(1, size - 1)), DecodeDfsTargets(target)};
      return Status::kPathNotCovered;
    }
    if (++link_count_ > kMaxSymbolicLinkCount) return Status::kAccessDenied;
    return ReplacePrefix(size,
                         target.starts_with('/') ? target : JoinPath(directory_.path, target));
  }

  // Removes the first ".." that a link's target has put in `path_`, and then returns kRetry. It
  // names the parent of what precedes it on the storage, which can be another link.
  Task<Status> ResolveParentReference() {
    const std::size_t position = JoinPath(path_, "").find("/../");
    if (position == std::string::npos) co_return Status::kSuccess;
    const Status status = co_await EnterDirectories(position);
    if (status != Status::kSuccess) co_return status;
    if (position > 0) co_return ReplacePrefix(position + 3, GetParentPath(directory_.path));
    const std::size_t size = GetHomeSize() > 0 ? GetHomeSize() : path_.size();
    co_return ReplacePrefix(size, tree_.root->path + path_.substr(0, size));
  }

  // Replaces the first `size` bytes of `path_` with the absolute, stored `path`.
  Status ReplacePrefix(std::size_t size, std::string_view path) {
    const auto prefix = EnterShare(EscapeName(tree_.root->path), EscapeName(path));
    if (!prefix) return prefix.error();
    const std::size_t home_size = GetHomeSize();
    const auto home_depth = std::ranges::count(path_.substr(0, home_size), '/');
    path_.replace(0, size, *prefix);
    if (size <= home_size) {
      home_size_ = home_size - size + prefix->size();  // The home directory itself is a link.
    } else if (home_size > 0) {
      std::string home = directory_.path.substr(tree_.root->path.size());
      while (std::ranges::count(home, '/') > home_depth) home.resize(GetParentPath(home).size());
      home = EscapeName(home);
      if (!IsAtOrBelow(path_, home)) return Status::kAccessDenied;
      home_size_ = home.size();
    }
    is_restart_planned_ = true;
    return Status::kRetry;
  }

  // Returns the size of the start of `path_` that leads to the user's home directory, which no link
  // may leave, or zero.
  std::size_t GetHomeSize() const {
    if (home_size_) return *home_size_;
    const std::string& home_path = tree_.options.home_path;
    if (home_path.empty() || !tree_.options.path_in_share.empty()) return 0;
    return std::min(path_.find('/', 1), path_.size());
  }

  PathResolver& resolver_;
  const Tree& tree_;
  std::string path_;
  ResolveOptions options_;
  bool is_for_user_;
  Directory directory_;
  PathEntryPointer entry_;  // That of `directory_`.
  Location location_;
  std::optional<std::string> last_link_path_;
  std::optional<std::size_t> home_size_;  // Set by the first link; see GetHomeSize.
  std::optional<MountPoint> mount_point_;
  std::optional<DfsLink> dfs_link_;
  PathLimit outer_limit_;
  Traversal traversal_{tree_, outer_limit_};
  bool is_path_suspect_ = false;  // Every name is read from the storage.
  bool is_restart_planned_ = false;
  int link_count_ = 0;
  int race_count_ = 0;
};

Task<Result<Location>> PathResolver::ResolvePath(const Tree& tree, std::string path,
                                                 ResolveOptions options) {
  {
    Walk walk(*this, tree, std::move(path), options, /*is_for_user=*/true);
    auto location = co_await walk.FindEntry();
    const std::optional<std::string>& link_path = walk.GetLastLinkPath();
    if (!link_path || AccessesData(options.mode) || !IsUnreachable(location)) co_return location;
    path = *link_path;
  }
  options.follows_last_link = false;
  co_return co_await Walk(*this, tree, std::move(path), options, /*is_for_user=*/true).FindEntry();
}

Task<Result<DfsLink>> PathResolver::FindDfsLink(const Tree& tree, std::string path) {
  Walk walk(*this, tree, std::move(path), {}, /*is_for_user=*/true);
  const auto location = co_await walk.FindEntry();
  if (const auto& link = walk.GetDfsLink()) co_return *link;
  const bool has_none =
      location || IsUnreachable(location) || location.error() == Status::kNotSameDevice;
  co_return Fail(has_none ? Status::kObjectNameNotFound : location.error());
}

Task<Result<MountPoint>> PathResolver::FindMountPoint(const Tree& tree, std::string path) {
  Walk walk(*this, tree, std::move(path), {.follows_last_link = false}, /*is_for_user=*/true);
  const auto location = co_await walk.FindEntry();
  if (const auto& mount_point = walk.GetMountPoint()) co_return *mount_point;
  co_return Fail(location ? Status::kNotSameDevice : location.error());
}

Task<Result<Directory>> PathResolver::FindDirectory(const Tree& tree, std::string path) {
  if (!IsAtOrBelow(path, tree.root->path))
    co_return co_await ReadOuterDirectory(storage_, tree, path);
  path.erase(0, tree.root->path.size());
  co_return co_await Walk(*this, tree, std::move(path), {}, /*is_for_user=*/false)
      .FindDirectory(/*bypasses_cache=*/false);
}

Task<Result<Directory>> PathResolver::EnterDirectory(const Tree& tree, std::string path) {
  if (!IsAtOrBelow(path, tree.root->path)) co_return Fail(Status::kAccessDenied);
  // If the shortest name exceeds kMaxPathSize, the user reaches no entry.
  auto entry = co_await ResolvePath(tree, JoinPath(path.substr(tree.root->path.size()), "e"),
                                    {.skips_last_name = true});
  if (!entry && entry.error() == Status::kObjectNameInvalid) co_return Fail(Status::kAccessDenied);
  if (!entry) co_return Fail(entry.error());
  co_return std::move(entry->parent);
}

Task<Status> PathResolver::OpenDirectory(const Tree& tree, Directory& directory) {
  if (directory.descriptor.IsOpen()) co_return Status::kSuccess;
  auto descriptor = co_await descriptors_.AcquireDescriptor(tree, directory);
  if (descriptor) {
    directory.descriptor = *std::move(descriptor);
    co_return Status::kSuccess;
  }
  if (descriptor.error() == Status::kRetry) co_await RefreshPath(tree, directory);
  co_return descriptor.error();
}

bool PathResolver::NeedsPrefetch(const Tree& tree, const Directory& directory) {
  return !tree.root->mount.info.is_local && !descriptors_.HasDescriptor(tree, directory);
}

Task<> PathResolver::PrefetchDirectory(const Tree& tree, Directory directory) {
  std::ignore = co_await descriptors_.AcquireDescriptor(tree, directory);
}

Task<Status> PathResolver::VerifyDirectory(const Tree& tree, const Directory& directory) {
  if (tree.options.is_storage_exclusive) co_return Status::kSuccess;
  const Status status = co_await descriptors_.VerifyPath(tree, directory);
  if (status == Status::kRetry) {
    descriptors_.DiscardDescriptor(directory.path);
    co_await RefreshPath(tree, directory);
  }
  co_return status;
}

Task<> PathResolver::RefreshPath(const Tree& tree, const Directory& directory) {
  if (!IsBelow(directory.path, tree.root->path)) co_return;
  std::ignore = co_await Walk(*this, tree, directory.path.substr(tree.root->path.size()), {},
                              /*is_for_user=*/false)
                    .FindDirectory(/*bypasses_cache=*/true);
}

Task<bool> PathResolver::IsUnchanged(const Location& location) {
  if (location.stamp.time == 0 || !location.metadata || !IsCacheable(*location.metadata)) {
    co_return false;
  }
  const std::string name = location.is_root ? kOwnEntryName : location.GetName();
  co_return co_await names_.VerifyEntry(GetRecordId(location.parent.GetId(), name), FoldName(name),
                                        location.stamp);
}

// The storage can have ACLs of its own kind, as NFS has, or be read-only. FUSE would need a request
// to tell, and the file systems behind it have only the permissions that this daemon reads.
Task<Status> PathResolver::CheckStorageWriteAccess(const Tree& tree, Directory& directory) {
  if (directory.is_write_refused || directory.permissions.value().is_stored ||
      CanOverridePosix(tree) || tree.root->is_on_fuse)
    co_return Status::kSuccess;
  Status status = co_await OpenDirectory(tree, directory);
  if (status != Status::kSuccess) co_return status;
  const SystemResult<> writable =
      co_await storage_.Run(MakeDirectoryJobKey(directory.file_system_id, directory.metadata.inode),
                            JobLength::kShort, [&](FileSystem& file_system) {
                              file_system.SetCredentials(tree.options.credentials);
                              return file_system.CheckWriteAccess(*directory.descriptor);
                            });
  directory.descriptor = {};
  if (!writable && IsRemovalError(writable.error())) {
    descriptors_.DiscardDescriptor(directory.path);
    co_return Status::kRetry;
  }
  status = ToStatus(writable);
  directory.is_write_refused = status == Status::kAccessDenied;
  co_return directory.is_write_refused ? Status::kSuccess : status;
}

Task<Status> PathResolver::CheckStorageAccess(const Tree& tree, Directory& directory,
                                              OpenMode mode) {
  if (!HasOwnPermissions(tree, directory.permissions.value())) co_return Status::kSuccess;
  const Status status = co_await OpenDirectory(tree, directory);
  if (status != Status::kSuccess) co_return status;
  const SystemResult<> opened = co_await storage_.Run(
      MakeDirectoryJobKey(directory.file_system_id, directory.metadata.inode),
      [&](FileSystem& file_system) {
        file_system.SetCredentials(tree.options.credentials);
        return file_system.OpenFile(*directory.descriptor, ".", mode)
            .and_then([&](Descriptor file) { return file_system.CloseFile(file); });
      });
  co_return !opened && IsRemovalError(opened.error()) ? Status::kRetry : ToStatus(opened);
}

}  // namespace godwit::files
