// FileService::Rename and FileService::CreateHardLink.

#include <set>

#include <fmt/format.h>

#include "files/attempt_sequence.h"
#include "files/context.h"
#include "files/durability.h"

namespace godwit::files {
namespace {

using locking::Access;

struct NamingRequest {
  std::string path;
  bool can_replace = false;
  bool is_hard_link = false;
};

locking::LinkName GetLinkName(const Location& location) {
  return {location.GetLinkHash(*location.metadata), location.path};
}

// One attempt to give an open file a new name. It fails with kRetry if it loses a race for either
// name.
class NamingAttempt {
 public:
  NamingAttempt(Context& context, AttemptSequence& attempts, Handle& handle,
                const NamingRequest& request)
      : context_(context),
        attempts_(attempts),
        handle_(handle),
        tree_(*handle.tree),
        request_(request),
        permit_(context.budget, 3 * Location::kDescriptorCount, [this] {
          source_.CloseDescriptors();
          target_.CloseDescriptors();
        }) {}

  Task<Status> Run() {
    Status status = co_await SyncSource();
    if (status == Status::kSuccess) status = co_await ChangeNames();
    if (status != Status::kSuccess) co_return status;
    co_return ToStatus(co_await context_.storage.Run([this](FileSystem& file_system) {
      // The new name comes first, so that a power loss leaves at least one.
      return SyncName(file_system, tree_, target_).and_then([&] {
        if (request_.is_hard_link || HasOneParent()) return SystemResult<>();
        return SyncDirectory(file_system, *source_.parent.descriptor);
      });
    }));
  }

 private:
  // The data must be durable before the name is, whichever handle wrote it.
  Task<Status> SyncSource() {
    const Status status = co_await context_.descriptors.SyncWrites(handle_);
    if (status != Status::kSuccess) co_return status;
    co_await permit_.Acquire();
    auto source = co_await context_.locator.LocateLink(handle_, OpenMode::kRead);
    if (!source) co_return source.error();
    source_ = std::move(*source);
    if (!IsBelow(source_.path, tree_.root->path)) co_return Status::kAccessDenied;
    co_return ToStatus(co_await context_.storage.Run(
        [this](FileSystem& file_system) { return file_system.SyncFile(*source_.descriptor); }));
  }

  // Acquires the barrier, the operation and the name locks in the only order that cannot deadlock.
  Task<Status> ChangeNames() {
    Result<records::ScopedLock> barrier;
    permit_.AllowRevocation();
    if (handle_.is_directory) barrier = co_await context_.barriers.RaiseBarrier(source_.path);
    if (!barrier) co_return barrier.error();

    RenameBarriers::Operation operation(context_.barriers);
    co_await permit_.Acquire();
    Status status = co_await ResolveTarget({.needs_proof_of_absence = false});
    permit_.AllowRevocation();
    if (status != Status::kSuccess) co_return status;
    if (IsBelow(target_.path, source_.path)) co_return Status::kAccessDenied;
    if (operation.IsBlocked(target_.path)) {
      barrier = records::ScopedLock();  // The other barrier's owner may be waiting for this one.
      co_await operation.YieldToBarrier(target_.path);
      co_return Status::kRetry;
    }

    const std::set<records::RecordKey> name_keys{source_.GetNameKey(), target_.GetNameKey()};
    std::vector<records::ScopedLock> name_locks;
    name_locks.reserve(name_keys.size());
    for (const records::RecordKey key : name_keys) {
      name_locks.push_back(co_await context_.locks.LockName(key));
    }
    status = co_await RefreshLocations();
    permit_.AllowRevocation();
    if (status == Status::kSuccess) status = co_await CheckTarget();
    if (status != Status::kSuccess) co_return status;
    if (IsOwnName() && GetNewPath() == source_.path) co_return co_await RestoreDescriptors();
    co_return co_await (IsReplacing() ? ReplaceTarget() : AssignName());
  }

  Task<Status> ResolveTarget(ResolveOptions options) {
    auto target = co_await context_.resolver.ResolvePath(tree_, request_.path, options);
    if (!target) co_return target.error();
    if (target->is_symbolic_link_target) {
      co_return request_.can_replace ? Status::kAccessDenied : Status::kObjectNameCollision;
    }
    target_ = std::move(*target);
    co_return Status::kSuccess;
  }

  // Reads both entries again, now that their names are locked.
  Task<Status> RefreshLocations() {
    const auto get_locked_names = [this] {
      return std::tuple(source_.path, source_.GetNameKey(), GetNewPath(), target_.GetNameKey());
    };
    const auto locked_names = get_locked_names();
    co_await permit_.Acquire();
    auto source = co_await context_.locator.LocateLink(handle_, OpenMode::kPath);
    if (!source) co_return source.error();
    source_ = std::move(*source);
    const Status status = co_await ResolveTarget({.mode = OpenMode::kPath});
    if (status != Status::kSuccess) co_return status;
    co_return get_locked_names() == locked_names ? Status::kSuccess : Status::kRetry;
  }

  Task<Status> CheckTarget() {
    if (IsDeletePending()) co_return Status::kAccessDenied;
    if (IsReplacing()) {
      if (!request_.can_replace) co_return Status::kObjectNameCollision;
      const FileMetadata& target = *target_.metadata;
      if (IsDirectory(target) || IsReadOnly(target)) co_return Status::kAccessDenied;
    }
    // Windows opens the destination directory in this mode.
    co_return co_await context_.locks.ProbeOpen(
        target_.parent.GetKey(),
        {.mode = {Access::kWrite, Access::kRead | Access::kWrite}, .name = kDirectoryLinkHash});
  }

  Task<Status> ReplaceTarget() {
    const records::OpenRequest request{.name = target_.GetNameHash(), .is_replacing = true};
    const auto grant = co_await context_.locks.Open(target_.GetFileKey(), request);
    if (!grant && grant.error() == Status::kOtherLinkConflict) {
      co_return co_await attempts_.HandleOtherLinkConflict(target_.GetFileKey(), request);
    }
    if (!grant) co_return grant.error();
    const Status status = co_await AssignName();
    // The link had no other handle, so it cannot have become delete-pending.
    std::ignore = co_await context_.locks.Close(
        *grant->claim,
        [](const locking::LinkState&) -> Task<Status> { co_return Status::kSuccess; });
    co_return status;
  }

  Task<Status> AssignName() { return request_.is_hard_link ? AddLink() : MoveLink(); }

  Task<Status> AddLink() {
    // After a rename whose node died, the source's link may still claim the name of the new one.
    const locking::LinkState* link = context_.locks.FindLinkState(*handle_.claim);
    if (link != nullptr && link->names.size() > 1) co_await ConfirmName(GetLinkName(source_));
    co_return co_await ChangeEntries();
  }

  // Every node that has the link open learns each name that it may have before it has that name,
  // and so finds the file whenever this node dies.
  Task<Status> MoveLink() {
    const locking::LinkName new_name{target_.GetLinkHash(*source_.metadata), GetNewPath()};
    locking::LinkUpdate update{.names = {GetLinkName(source_), {new_name.hash, GetInitialPath()}}};
    if (update.names.back() != new_name) update.names.push_back(new_name);
    Status status = co_await context_.locks.UpdateLink(*handle_.claim, std::move(update));
    if (status == Status::kDeletePending) co_return Status::kAccessDenied;
    if (status != Status::kSuccess) co_return status;

    context_.environment.counters.Increment("files.renames_announced");
    status = IsDeletePending() ? Status::kAccessDenied : co_await ChangeEntries();
    if (status == Status::kSuccess) {
      context_.environment.counters.Increment("files.renames");
      co_await ConfirmName(new_name);
    } else {
      // A call that failed may have taken effect.
      co_await permit_.Acquire();
      const auto actual = co_await context_.locator.LocateLink(handle_, OpenMode::kPath);
      if (actual) co_await ConfirmName(GetLinkName(*actual));
    }
    co_return status;
  }

  // Discards the link's other candidate names. The update adds none, so it cannot fail.
  Task<> ConfirmName(locking::LinkName name) {
    locking::LinkUpdate update{.names = {std::move(name)}};
    std::ignore = co_await context_.locks.UpdateLink(*handle_.claim, std::move(update));
  }

  // The descriptors then stay open until the sync. The nodes that the remaining steps need have
  // just answered.
  Task<Status> RestoreDescriptors() {
    co_await permit_.Acquire();
    if (source_.parent.descriptor.IsOpen()) co_return Status::kSuccess;
    const Status status = co_await context_.resolver.ReopenLocation(tree_, source_, std::nullopt);
    if (status != Status::kSuccess) co_return status;
    co_return co_await context_.resolver.ReopenLocation(
        tree_, target_, IsReplacing() ? std::optional(OpenMode::kPath) : std::nullopt);
  }

  Task<Status> ChangeEntries() {
    if (const Status status = co_await RestoreDescriptors(); status != Status::kSuccess) {
      co_return status;
    }
    const std::string new_name(GetLastName(request_.path));
    const std::string initial_name(GetLastName(GetInitialPath()));
    std::vector<NameChangeLog::Change> changes{{&target_.parent, new_name}};
    if (!HasOneParent()) changes.push_back({.directory = &source_.parent});
    co_return ToStatus(
        co_await context_.changes.ApplyChange(std::move(changes), [&](FileSystem& file_system) {
          file_system.SetCredentials(tree_.options.credentials);
          const Descriptor directory = *target_.parent.descriptor;
          return AddEntry(file_system, initial_name).and_then([&] {
            if (initial_name == new_name) return SystemResult<>();
            return file_system.RenameFile(directory, initial_name, directory, new_name);
          });
        }));
  }

  SystemResult<> AddEntry(FileSystem& file_system, const std::string& name) const {
    const Descriptor source_directory = *source_.parent.descriptor;
    const Descriptor directory = *target_.parent.descriptor;
    if (!request_.is_hard_link) {
      return file_system.RenameFile(source_directory, source_.GetName(), directory, name);
    }
    if (!IsReplacing()) {
      return file_system.LinkFile(source_directory, source_.GetName(), directory, name);
    }
    // link() cannot replace a name. Clients can neither see nor take this one, which has a colon.
    const std::string temporary_name =
        fmt::format(".godwit:{:x}:{:x}", ToInteger(context_.environment.self.incarnation),
                    ToInteger(target_.GetNameHash()));
    return file_system.LinkFile(source_directory, source_.GetName(), directory, temporary_name)
        .and_then([&] {
          const auto renamed = file_system.RenameFile(directory, temporary_name, directory, name);
          if (!renamed) std::ignore = file_system.UnlinkFile(directory, temporary_name);
          return renamed;
        });
  }

  // Returns the target's path with its last name in the requested case.
  std::string GetNewPath() const {
    return JoinPath(GetParentPath(target_.path), GetLastName(request_.path));
  }

  // A target is replaced under its stored name, so that the directory never has both spellings.
  std::string GetInitialPath() const { return IsReplacing() ? target_.path : GetNewPath(); }

  bool HasOneParent() const { return source_.parent.GetKey() == target_.parent.GetKey(); }
  bool IsOwnName() const { return !request_.is_hard_link && target_.path == source_.path; }
  bool IsReplacing() const { return target_.metadata && !IsOwnName(); }

  bool IsDeletePending() const {
    const locking::LinkState* link = context_.locks.FindLinkState(*handle_.claim);
    return link != nullptr && link->is_delete_pending;
  }

  Context& context_;
  AttemptSequence& attempts_;
  Handle& handle_;
  const Tree& tree_;
  const NamingRequest& request_;
  DescriptorBudget::Permit permit_;  // For both locations, and for one that is being refreshed.
  Location source_;
  Location target_;
};

Task<Status> AddName(Context& context, Handle& handle, NamingRequest request) {
  auto path = NormalizePath(request.path);
  if (!path) co_return path.error();
  if (path->empty() || IsReservedName(GetLastName(*path))) co_return Status::kObjectNameInvalid;
  request.path = std::move(*path);
  if (request.is_hard_link && handle.is_directory) co_return Status::kFileIsADirectory;
  if (request.is_hard_link ? handle.tree->options.is_read_only : !CanRemoveName(handle)) {
    co_return Status::kAccessDenied;
  }

  const HandleTable::Call call(context.handles, handle);
  AttemptSequence attempts(context);
  while (true) {
    const Status status = co_await NamingAttempt(context, attempts, handle, request).Run();
    if (status == Status::kSuccess || !attempts.ShouldRepeat(status)) co_return status;
    co_await attempts.WaitForNextAttempt();
  }
}

}  // namespace

Task<Status> FileService::Rename(Handle& handle, std::string_view new_path, bool can_replace) {
  return AddName(*context_, handle, {.path = std::string(new_path), .can_replace = can_replace});
}

Task<Status> FileService::CreateHardLink(Handle& handle, std::string_view new_path,
                                         bool can_replace) {
  return AddName(*context_, handle,
                 {.path = std::string(new_path), .can_replace = can_replace, .is_hard_link = true});
}

}  // namespace godwit::files
