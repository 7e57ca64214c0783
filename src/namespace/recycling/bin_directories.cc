#include "namespace/recycling/bin_directories.h"

#include "file_store/directory_syncer.h"
#include "file_store/recycle_bin_jobs.h"
#include "namespace/resolution/path_pinner.h"

namespace godwit::files {
namespace {

using std::errc;

JobKey GetParentJobKey(const Location& location) {
  return MakeDirectoryJobKey(location.parent.file_system_id, location.parent.metadata.inode);
}

bool HaveEqualPermissions(const Location& left, const Location& right) {
  const FilePermissions& first = left.permissions.value();
  const FilePermissions& second = right.permissions.value();
  return first.is_stored == second.is_stored && first.posix == second.posix &&
         *first.descriptor == *second.descriptor;
}

bool HasState(const Location& copy, const Location& original, std::uint32_t uid,
              BinDirectories::CopyState state) {
  using enum BinDirectories::CopyState;
  return copy.metadata && IsBinDirectoryIntact(copy, {RecycleBinPath::Level::kEntry, uid}) &&
         (state == kAny || (state == kPermissions && HaveEqualPermissions(copy, original)));
}

SystemResult<> CopyOriginal(FileSystem& file_system, const Location& original, Descriptor copy) {
  return file_system.OpenRoot(original.path).and_then([&](Descriptor opened) {
    const ScopedDescriptor source(file_system, opened);
    return file_system.GetMetadata(opened).and_then([&](const FileMetadata& metadata) {
      return GetIdentity(metadata) == GetIdentity(*original.metadata)
                 ? CopyDirectoryState(file_system, opened, copy)
                 : Fail(kStaleFileError);
    });
  });
}

}  // namespace

TreePointer MakeRecyclingTree(const Tree& tree) {
  const boost::intrusive_ptr<Tree> result(new Tree());
  result->token = std::make_shared<access::Token>(access::TokenOptions{
      .user_sid = access::MakeUnixSid({access::UnixIdType::kUser, 0}), .has_backup_intent = true});
  result->options = {.root_path = tree.options.root_path,
                     .file_system_id = tree.options.file_system_id,
                     .volume = tree.options.volume,
                     .token = result->token,
                     .max_cache_age = tree.options.max_cache_age,
                     .path_in_share = tree.options.path_in_share};
  result->root = tree.root;
  return result;
}

Task<Result<Location>> BinDirectories::LookUpPath(const Tree& tree, const std::string& path) {
  auto location =
      co_await services_.resolver.ResolvePath(tree, path.substr(tree.root->path.size()),
                                              {.follows_last_link = false, .can_lock_names = true});
  if (location == Fail(Status::kObjectPathNotFound) ||
      (location && !location->is_root && location->parent.path != GetParentPath(path))) {
    co_return Fail(Status::kRetry);
  }
  co_return location;
}

// Creates the directory if it is absent. Until `update` has run, nobody can enter a new one.
Task<Status> BinDirectories::ApplyUpdate(const Tree& tree, Location& location, Update update) {
  const auto pin = co_await pinner_.PinDirectory(tree, location.parent);
  if (!pin) co_return pin.error();
  std::vector<EntryRequest> requests{
      {location.parent, location.GetName(), LockMode::kExclusive, ClaimKind::kDirectory},
      {location.parent, kNewNameLock, LockMode::kShared}};
  const auto locks = co_await services_.entry_locks.LockEntries(tree, std::move(requests));
  if (!locks) co_return locks.error();
  Status status = co_await services_.resolver.VerifyDirectory(tree, location.parent);
  if (status == Status::kSuccess)
    status = co_await services_.resolver.OpenDirectory(tree, location.parent);
  if (status != Status::kSuccess) co_return status;

  bool is_created = false;
  const auto run_job = [&](FileSystem& file_system) -> SystemResult<> {
    const EntryName entry = GetEntryName(location);
    if (!location.metadata) {
      const auto created =
          file_system.CreateDirectory(entry.directory, entry.name, kIncompleteMode);
      if (!created) return created;
      is_created = true;
    }
    const auto directory = OpenForReading(file_system, entry.directory, entry.name);
    if (!directory) return Fail(directory.error());
    return update(file_system, **directory)
        .and_then([&] { return file_system.SyncFile(**directory); })
        .and_then([&] { return SyncDirectory(file_system, entry.directory); });
  };
  const SystemResult<> updated = co_await services_.storage.Run(GetParentJobKey(location), run_job);
  if (!updated && IsRemovalError(updated.error()))
    services_.directory_descriptors.DiscardDescriptor(location.parent.path);
  if (is_created) {
    co_await services_.reporter.ReportNameChange(tree,
                                                 {.new_path = location.path, .is_directory = true});
  }
  co_return ToRetryOrStatus(updated);
}

Task<Result<Location>> BinDirectories::UpdateDirectory(const Tree& tree, Location location,
                                                       Update update) {
  const Status status = co_await ApplyUpdate(tree, location, std::move(update));
  if (status != Status::kSuccess) co_return Fail(status);
  auto updated = co_await LookUpPath(tree, location.path);
  if (updated && !(updated->metadata && IsDirectory(*updated->metadata)))
    co_return Fail(Status::kRetry);
  co_return updated;
}

Task<Result<Location>> BinDirectories::PrepareDirectory(const Tree& tree, Location location,
                                                        RecycleBinPath bin_path) {
  if (location.metadata && !IsDirectory(*location.metadata)) co_return Fail(Status::kAccessDenied);
  if (location.metadata && IsBinDirectoryIntact(location, bin_path)) co_return location;
  co_return co_await UpdateDirectory(tree, std::move(location),
                                     [bin_path](FileSystem& file_system, Descriptor directory) {
                                       return PrepareBinDirectory(file_system, directory, bin_path);
                                     });
}

// Returns true if the entry at `location` is the copy of `original`.
Task<Result<bool>> BinDirectories::CheckCopy(const Tree& tree, Location& location,
                                             FileIdentity original) {
  if (!location.metadata || !IsDirectory(*location.metadata)) co_return false;
  const Status status = co_await services_.resolver.OpenDirectory(tree, location.parent);
  if (status != Status::kSuccess) co_return Fail(status);
  const SystemResult<bool> is_copy = co_await services_.storage.Run(
      GetParentJobKey(location), JobLength::kShort, [&](FileSystem& file_system) {
        return IsCopyOf(file_system, GetEntryName(location), original);
      });
  location.CloseDescriptors();
  if (!is_copy) co_return Fail(ToRetryOrStatus(Fail(is_copy.error())));
  co_return *is_copy;
}

// Returns the existing copy, or else the first absent name.
Task<Result<Location>> BinDirectories::FindCopy(const Tree& tree, const std::string& parent_path,
                                                const Location& original) {
  const FileIdentity identity = GetIdentity(*original.metadata);
  std::optional<Location> absent;
  // The entry with which its name has collided can be gone by now.
  for (int collision_count = 0; !absent || collision_count <= 1; ++collision_count) {
    const std::string name =
        MakeRecycledName(original.GetName(), GetFileId(identity), collision_count);
    auto location = co_await LookUpPath(tree, JoinPath(parent_path, name));
    if (absent && location == Fail(Status::kObjectNameInvalid)) break;
    if (!location) co_return location;
    const auto is_copy = co_await CheckCopy(tree, *location, identity);
    if (!is_copy) co_return Fail(is_copy.error());
    if (*is_copy) co_return location;
    if (!location->metadata && !absent) absent = *std::move(location);
  }
  co_return *std::move(absent);
}

Task<Result<Location>> BinDirectories::PrepareCopy(const Tree& tree, const std::string& parent_path,
                                                   const Location& original, std::uint32_t uid,
                                                   CopyState state) {
  using enum CopyState;
  const RecycleBinPath bin_path{RecycleBinPath::Level::kEntry, uid};
  auto copy = co_await FindCopy(tree, parent_path, original);
  if (!copy || HasState(*copy, original, uid, state)) co_return copy;
  const FileIdentity identity = GetIdentity(*original.metadata);
  const std::string copy_path = copy->path;
  const auto update_copy = [&](FileSystem& file_system, Descriptor directory) -> SystemResult<> {
    const auto is_copy = IsCopyOf(file_system, {directory, ""}, identity);
    if (is_copy != true) return Fail(is_copy ? errc::file_exists : is_copy.error());
    const auto copy_original = [&] { return CopyOriginal(file_system, original, directory); };
    if (const auto stored = SetOriginal(file_system, directory, identity); !stored) return stored;
    if (state >= kPermissions) {
      const SystemResult<> copied = copy_original();
      if (copied != Fail(errc::no_space_on_device)) return copied;
      // The original's attributes can need the space of the stored file ID. The copy is then
      // private until the original is removed.
      if (state == kComplete) return ClearOriginal(file_system, copy_path).and_then(copy_original);
    }
    return PrepareBinDirectory(file_system, directory, bin_path);
  };
  co_return co_await UpdateDirectory(tree, *std::move(copy), update_copy);
}

Task<bool> BinDirectories::IsPreparedDirectory(const Tree& tree, std::string path,
                                               RecycleBinPath bin_path) {
  const auto location = co_await LookUpPath(tree, path);
  co_return location && location->path == path &&
      location->metadata&& IsDirectory(*location->metadata) &&
      IsBinDirectoryIntact(*location, bin_path);
}

Task<bool> BinDirectories::IsPreparedCopy(const Tree& tree, std::string path,
                                          const Location& original, std::uint32_t uid,
                                          CopyState state) {
  auto copy = co_await LookUpPath(tree, path);
  if (!copy || copy->path != path) co_return false;
  const auto is_copy = co_await CheckCopy(tree, *copy, GetIdentity(*original.metadata));
  co_return is_copy == true && HasState(*copy, original, uid, state);
}

}  // namespace godwit::files
