#include "namespace/recycling/recycle_bin.h"

#include <fmt/ranges.h>

#include "effects/concurrent_tasks.h"
#include "file_store/access_rules.h"
#include "file_store/entry_jobs.h"
#include "file_store/quota_jobs.h"
#include "file_store/recycle_bin_index.h"
#include "files/file_service.h"
#include "namespace/recycling/inner_bin_mover.h"
#include "namespace/resolution/path_pinner.h"
#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

using CopyState = BinDirectories::CopyState;
using Level = RecycleBinPath::Level;

// Only a refused rename shows the quotas of an NFS server.
bool HidesQuotas(const Tree& tree) { return IsNfs(tree.root->mount.info); }

// The user must be able to find the files in a copy.
CopyState SelectCopyState(const access::Token* token, const Location& original) {
  if (token == nullptr) return CopyState::kAny;
  const bool can_list = HasAll(GetOwnAccess(*token, original.permissions.value()),
                               AccessMask::kReadData | AccessMask::kExecute);
  return can_list ? CopyState::kPermissions : CopyState::kPrivate;
}

CopyState SelectAncestorState(const access::Token* token, const Location& original) {
  // Such a copy would be taken for a bin.
  return HasRecycleBinMarker(original.GetName(), *original.metadata)
             ? CopyState::kAny
             : SelectCopyState(token, original);
}

// Returns the nearest top directory's bin above `path` that keeps files at least as long as the bin
// of `path` does. The result has no user.
std::optional<proto::RecycleTarget> SelectOuterBin(const Tree& tree,
                                                   std::span<const ShareRetention> shares,
                                                   std::string_view path) {
  const std::uint32_t inner_days = GetRetentionDays(shares, path, /*is_inner=*/true);
  const auto has_top_directory = [&](const ShareRetention& share) {
    return share.HasTopDirectory(path);
  };
  while (IsBelow(path, tree.root->path)) {
    path = GetParentPath(path);
    const bool is_root = path == tree.root->path;
    if (!is_root && std::ranges::none_of(shares, has_top_directory)) continue;
    proto::RecycleTarget target;
    target.set_is_inner_volume(is_root && !tree.options.path_in_share.empty());
    target.set_home_path(std::string(path.substr(tree.root->path.size())));
    const std::uint32_t days = GetRetentionDays(shares, path, target.is_inner_volume());
    if (days == 0 || (inner_days > 0 && days >= inner_days)) return target;
  }
  return std::nullopt;
}

}  // namespace

std::optional<proto::RecycleTarget> DescribeRecycleTarget(const Handle& handle,
                                                          const Tree& caller) {
  // A file that ends with the handle that created it has never been a document.
  if (caller.options.recycle_days == 0 || handle.stream ||
      (handle.has_created_file && !handle.is_directory)) {
    return std::nullopt;
  }
  const TreeOptions& options = handle.tree->options;
  proto::RecycleTarget target;
  target.set_uid(caller.token->GetOptions().uid);
  target.set_user_name(caller.options.user_name);
  target.set_is_inner_volume(!options.path_in_share.empty());
  if (!target.is_inner_volume()) target.set_home_path(options.home_path);
  return target;
}

// The read-only attribute of a file with another link is not the bin's to clear.
Task<Status> DeleteBinEntry(FileService& files, const Tree& tree, std::string client_path) {
  const Status status = co_await files.DeletePath(tree, client_path);
  if (status != Status::kCannotDelete) co_return status;
  const auto opened =
      co_await files.Open(tree, client_path, {.access = AccessMask::kWriteAttributes});
  if (!opened) co_return opened.error();
  if (opened->info.is_directory || opened->info.link_count == 1)
    std::ignore = co_await files.SetAttributes(*opened->handle, {.is_read_only = false});
  std::ignore = co_await files.Close(*opened->handle);
  co_return co_await files.DeletePath(tree, client_path);
}

struct RecycleBin::Request {
  TreePointer tree;  // From MakeRecyclingTree.
  const proto::RecycleTarget& target;
  const Location& source;
  const access::Token* token = nullptr;  // The deleter's, in PrepareDeletion.
  DestinationUser& use;
  bool is_removal = false;  // The name is being removed, so a directory's state is final.
};

// Release 0.4.0 unlinks a deleted name, and any node can be the one that completes the deletion.
// A cancellation keeps the link, because another handle's deletion can rely on it.
bool RecycleBin::NeedsLink(const Handle& handle) const {
  return services_.poll.GetView().cluster_version < cluster_log::kRelease05Version &&
         !handle.is_directory && !handle.is_special_file;
}

Task<Result<bool>> RecycleBin::IsInBin(const Tree& tree, const std::string& path) {
  for (std::string_view prefix = path; IsBelow(prefix, tree.root->path);
       prefix = GetParentPath(prefix)) {
    if (!IsRecycleBinName(GetLastName(prefix)) || !ParseRecycleBinPath(path.substr(prefix.size())))
      continue;
    const auto directory =
        co_await services_.transactions.resolver.FindDirectory(tree, std::string(prefix));
    if (!directory && directory.error() != Status::kObjectPathNotFound)
      co_return Fail(directory.error());
    if (directory && HasRecycleBinMarker(GetLastName(prefix), directory->metadata)) co_return true;
  }
  co_return false;
}

Task<Result<std::string>> RecycleBin::FindQuotaRoot(const Tree& tree, const std::string& top_path,
                                                    const std::string& path) {
  const MountInfo mount = tree.root->mount.info;
  if (path == top_path || !CanHaveQuotas(mount)) co_return top_path;
  const auto root = co_await services_.transactions.storage.Run(
      MakePathJobKey(tree.options.file_system_id, path), [&](FileSystem& file_system) {
        return files::FindQuotaRoot(file_system, tree.root->project_quotas, mount, top_path, path);
      });
  if (!root) co_return Fail(ToRetryOrStatus(Fail(root.error())));
  co_return *root;
}

// After a failure, the bin only expires later: each day's first deletion adds it again.
Task<> RecycleBin::IndexBin(std::string bin_path) {
  const auto added = co_await services_.transactions.storage.Run([&](FileSystem& file_system) {
    return AddToBinIndex(file_system, services_.cluster_directory, bin_path);
  });
  if (!added) {
    services_.environment.logger.warn("cannot add path={:?} to the index of recycle bins: {}",
                                      bin_path, std::make_error_code(added.error()).message());
  }
}

// Returns the path of today's directory in the bin of `directory_path`.
Task<Result<std::string>> RecycleBin::PrepareDateDirectory(const Request& request,
                                                           const std::string& directory_path,
                                                           const BinNames& names, bool is_inner) {
  const Tree& tree = *request.tree;
  const std::uint32_t uid = request.target.uid();
  std::string path = directory_path;
  for (const Level level : {Level::kBin, Level::kUser, Level::kDate}) {
    auto location = co_await directories_.LookUpPath(tree, JoinPath(path, names[ToInteger(level)]));
    if (location && !location->metadata && level == Level::kDate && is_inner)
      co_await IndexBin(std::string(GetParentPath(path)));
    if (location) {
      location = co_await directories_.PrepareDirectory(tree, *std::move(location),
                                                        {level, level == Level::kBin ? 0 : uid});
    }
    // The expiry removes such an incomplete bin, which would prevent the deletion of its parent.
    if (location == Fail(Status::kDiskFull) && level != Level::kDate && is_inner) {
      const auto bin = co_await directories_.LookUpPath(tree, JoinPath(directory_path, names[0]));
      if (bin && bin->metadata) co_await IndexBin(bin->path);
    }
    if (!location) co_return Fail(location.error());
    path = std::move(location->path);
  }
  co_return path;
}

// Copies the directories between `directory_path` and the source into `parent_path`, so that one
// move restores a tree. Returns the path of the last copy.
Task<Result<std::string>> RecycleBin::CopyAncestors(const Request& request, std::string parent_path,
                                                    const std::string& directory_path) {
  const std::string& path = request.source.path;
  if (!IsBelow(path, directory_path)) co_return parent_path;
  for (std::size_t end = path.find('/', directory_path.size() + 1); end != std::string::npos;
       end = path.find('/', end + 1)) {
    const auto original = co_await directories_.LookUpPath(*request.tree, path.substr(0, end));
    if (!original) co_return Fail(original.error());
    if (!original->metadata) co_return Fail(Status::kRetry);
    const CopyState state = SelectAncestorState(request.token, *original);
    auto copy = co_await directories_.PrepareCopy(*request.tree, parent_path, *original,
                                                  request.target.uid(), state);
    if (!copy) co_return Fail(copy.error());
    parent_path = std::move(copy->path);
  }
  co_return parent_path;
}

Task<bool> RecycleBin::HasPreparedCopy(const Request& request, std::string original_path,
                                       std::string copy_path) {
  const auto original = co_await directories_.LookUpPath(*request.tree, original_path);
  if (!original || !original->metadata || original->path != original_path) co_return false;
  co_return co_await directories_.IsPreparedCopy(*request.tree, std::move(copy_path), *original,
                                                 request.target.uid(),
                                                 SelectAncestorState(request.token, *original));
}

// Makes the checks of PrepareDateDirectory and CopyAncestors for all directories at once. Returns
// true if those would change nothing, and each copy has its original's name.
Task<bool> RecycleBin::AreDirectoriesPrepared(const Request& request,
                                              const std::string& directory_path,
                                              const BinNames& names) {
  constexpr std::size_t kMaxDirectoryCount = 32;
  const std::string& path = request.source.path;
  if (!IsBelow(path, directory_path)) co_return false;
  Interruption* const interruption = co_await GetInterruption();
  std::vector<Task<bool>> checks;
  std::string date_path = directory_path;
  for (const Level level : {Level::kBin, Level::kUser, Level::kDate}) {
    date_path = JoinPath(date_path, names[ToInteger(level)]);
    const RecycleBinPath bin_path{level, level == Level::kBin ? 0 : request.target.uid()};
    checks.push_back(directories_.IsPreparedDirectory(*request.tree, date_path, bin_path)
                         .WithInterruption(interruption));
  }
  for (std::size_t end = path.find('/', directory_path.size() + 1); end != std::string::npos;
       end = path.find('/', end + 1)) {
    if (checks.size() == kMaxDirectoryCount) co_return false;
    const std::string original_path = path.substr(0, end);
    checks.push_back(HasPreparedCopy(request, original_path,
                                     date_path + original_path.substr(directory_path.size()))
                         .WithInterruption(interruption));
  }
  const std::vector<bool> results =
      co_await RunConcurrently(services_.environment.scheduler, std::move(checks));
  co_return std::ranges::all_of(results, std::identity());
}

// Returns a directory's copy, or the first name that is absent or already is the file's.
Task<Result<Location>> RecycleBin::PrepareEntry(const Request& request,
                                                const std::string& parent_path) {
  const Location& source = request.source;
  if (IsDirectory(*source.metadata)) {
    co_return co_await directories_.PrepareCopy(
        *request.tree, parent_path, source, request.target.uid(),
        request.is_removal ? CopyState::kComplete : SelectCopyState(request.token, source));
  }
  const FileIdentity file = GetIdentity(*source.metadata);
  for (int collision_count = 0;; ++collision_count) {
    const std::string name = MakeRecycledName(source.GetName(), GetFileId(file), collision_count);
    auto entry = co_await directories_.LookUpPath(*request.tree, JoinPath(parent_path, name));
    if (!entry || !entry->metadata || GetIdentity(*entry->metadata) == file) co_return entry;
  }
}

Task<Status> RecycleBin::UseBin(const Request& request, const std::string& directory_path,
                                bool is_inner) {
  const BinNames names{
      std::string(kRecycleBinName),
      FormatUserDirectoryName(request.target.user_name(), request.target.uid()),
      FormatDateDirectoryName((co_await services_.calendar.EstimateTime()).latest_time)};
  const bool is_prepared = co_await AreDirectoriesPrepared(request, directory_path, names);
  Result<std::string> date_path = fmt::format("{}/{}", directory_path, fmt::join(names, "/"));
  if (!is_prepared)
    date_path = co_await PrepareDateDirectory(request, directory_path, names, is_inner);
  if (!date_path) co_return date_path.error();
  // That has marked a bin of release 0.4.0.
  const auto is_in_bin = co_await IsInBin(*request.tree, request.source.path);
  if (is_in_bin != false) co_return is_in_bin ? Status::kRetry : is_in_bin.error();
  Result<std::string> parent_path;
  if (is_prepared) {
    parent_path =
        *date_path + std::string(GetParentPath(request.source.path).substr(directory_path.size()));
  } else {
    parent_path = co_await CopyAncestors(request, *date_path, directory_path);
  }
  Result<Location> entry = Fail(parent_path ? Status::kSuccess : parent_path.error());
  if (parent_path) entry = co_await PrepareEntry(request, *parent_path);
  // The path is too long, or the volume has no space for its directories.
  if (entry == Fail(Status::kObjectNameInvalid) || entry == Fail(Status::kDiskFull))
    entry = co_await PrepareEntry(request, *date_path);
  if (!entry) co_return entry.error();
  auto pin = co_await services_.pinner.PinDirectory(*request.tree, entry->parent);
  if (!pin) co_return pin.error();
  Destination destination{request.tree, *std::move(entry), *std::move(pin)};
  co_return co_await request.use(destination);
}

// No rename leaves a volume or a quota, so each has a bin of its own.
Task<Status> RecycleBin::SelectBin(const Request& request) {
  const Tree& tree = *request.tree;
  std::string top_path = tree.root->path;
  if (!request.target.home_path().empty()) {
    auto home = co_await services_.transactions.resolver.ResolvePath(
        tree, request.target.home_path(), {.can_lock_names = true});
    if (!home) co_return home.error();
    top_path = std::move(home->path);
  }
  const std::string& path = request.source.path;
  // Another share can have moved the file out of this one.
  const bool is_reachable = IsBelow(path, top_path);
  auto directory_path = co_await FindQuotaRoot(
      tree, top_path, is_reachable ? std::string(GetParentPath(path)) : top_path);
  if (!directory_path) co_return directory_path.error();
  while (true) {
    const Status status = co_await UseBin(
        request, *directory_path, request.target.is_inner_volume() || *directory_path != top_path);
    // The quota is full, or the file has a link in another one. Unlike CephFS, a project lets a
    // file leave.
    if ((status == Status::kDiskFull || status == Status::kNotSameDevice) &&
        *directory_path != top_path && !HidesQuotas(tree) && !IsCephfs(tree.root->mount.info)) {
      co_return co_await UseBin(request, top_path, request.target.is_inner_volume());
    }
    const std::size_t end = path.find('/', directory_path->size() + 1);
    if (status != Status::kNotSameDevice || !HidesQuotas(tree) || !is_reachable ||
        end == std::string::npos) {
      co_return status;
    }
    *directory_path = path.substr(0, end);
  }
}

// Succeeds without a destination if the source is in a bin.
Task<Status> RecycleBin::RunRequest(Request request) {
  for (AttemptSequence attempts(services_.retries);;) {
    const auto is_in_bin = co_await IsInBin(*request.tree, request.source.path);
    if (is_in_bin == true) co_return Status::kSuccess;
    const Status status = is_in_bin ? co_await SelectBin(request) : is_in_bin.error();
    if (status == Status::kSuccess || status == Status::kWithdrawn) co_return status;
    if (attempts.ShouldRepeat(status)) {
      if (!co_await attempts.WaitForNextAttempt()) co_return Status::kWithdrawn;
      continue;
    }
    if (status != Status::kObjectNameNotFound) {
      services_.environment.logger.warn("cannot put path={:?} into the recycle bin of uid={}: {}",
                                        request.source.path, request.target.uid(),
                                        GetStatusName(status));
    }
    co_return status == Status::kRetry ? Status::kUnexpectedIoError : status;
  }
}

Task<Status> RecycleBin::UseDestination(const Tree& tree, const proto::RecycleTarget& target,
                                        const Location& source, DestinationUser use) {
  co_return co_await RunRequest(
      {MakeRecyclingTree(tree), target, source, nullptr, use, /*is_removal=*/true});
}

Task<Status> RecycleBin::UseCopy(const Tree& tree, const proto::RecycleTarget& target,
                                 const Location& directory, DestinationUser use) {
  co_return co_await RunRequest({MakeRecyclingTree(tree), target, directory, nullptr, use});
}

Task<records::ScopedLock> RecycleBin::LockBin(std::string_view bin_path) {
  // No entry has this name.
  const std::uint64_t path_hash = HashStoredPath(FoldName(bin_path));
  return services_.transactions.locks.LockName(
      records::MakeNameKey(0, path_hash, locking::NameHash{HashName("/bin", path_hash)}));
}

Task<Status> RecycleBin::MoveInnerBin(const Handle& handle, const Location& directory) {
  const TreePointer tree = MakeRecyclingTree(*handle.tree);
  const auto bin =
      co_await directories_.LookUpPath(*tree, JoinPath(directory.path, kRecycleBinName));
  if (!bin || !bin->metadata || !HasRecycleBinMarker(bin->GetName(), *bin->metadata))
    co_return Status::kDirectoryNotEmpty;
  const auto target = SelectOuterBin(*tree, co_await list_shares_(), directory.path);
  if (!target) {
    services_.environment.logger.warn(
        "cannot move the recycle bin out of path={:?}: each outer bin in this share has a shorter "
        "period",
        directory.path);
    co_return Status::kDirectoryNotEmpty;
  }
  const records::ScopedLock lock = co_await LockBin(bin->path);
  InnerBinMover mover(services_.files, *this, directories_, *tree, *target, directory);
  const Status status = co_await mover.MoveBin();
  if (status != Status::kSuccess && status != Status::kDirectoryNotEmpty) {
    services_.environment.logger.warn("cannot move the recycle bin out of path={:?}: {}",
                                      directory.path, GetStatusName(status));
  }
  co_return status;
}

Task<Status> RecycleBin::PrepareDeletion(Handle& handle, const Tree& caller,
                                         const Location& source) {
  const auto target = DescribeRecycleTarget(handle, caller);
  // A replaced file has lost its name already.
  if (!target || IsInternalName(GetLastName(source.parent.path))) co_return Status::kSuccess;
  DestinationUser add_link = [&](Destination& destination) -> Task<Status> {
    if (!NeedsLink(handle) || destination.location.metadata) co_return Status::kSuccess;
    const std::string path =
        EscapeName(destination.location.path.substr(destination.tree->root->path.size() + 1));
    const Status status = co_await services_.files.CreateHardLink(
        handle, path, /*can_replace=*/false, destination.tree.get());
    co_return status == Status::kObjectNameCollision ? Status::kRetry : status;
  };
  co_return co_await RunRequest(
      {MakeRecyclingTree(*handle.tree), *target, source, caller.token.get(), add_link});
}

Task<Status> RecycleBin::RepairDirectory(const Handle& bin, std::string_view path) {
  const auto bin_path = ParseRecycleBinPath(path);
  if (!bin_path) co_return Status::kAccessDenied;
  const TreePointer tree = MakeRecyclingTree(*bin.tree);
  auto location = co_await services_.transactions.resolver.ResolvePath(
      *tree, bin.opened_path.get() + std::string(path),
      {.follows_last_link = false, .can_lock_names = true});
  if (location && !location->metadata) co_return Status::kObjectNameNotFound;
  if (location)
    location = co_await directories_.PrepareDirectory(*tree, *std::move(location), *bin_path);
  co_return location ? Status::kSuccess : location.error();
}

Task<Result<bool>> RecycleBin::CanHaveInnerBin(const Handle& directory) {
  const Tree& tree = *directory.tree;
  const std::string path = tree.root->path + directory.opened_path.get();
  if (path == tree.root->path) co_return !tree.options.path_in_share.empty();
  if (HidesQuotas(tree)) co_return true;
  const auto root = co_await FindQuotaRoot(tree, std::string(GetParentPath(path)), path);
  co_return root.map([&](const std::string& root_path) { return root_path == path; });
}

}  // namespace godwit::files
