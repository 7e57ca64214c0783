#include "files/open/directory_completer.h"

#include "effects/interruption.h"
#include "file_store/access_rules.h"
#include "file_store/creation_jobs.h"
#include "files/open/open_attempt.h"
#include "files/open/open_rules.h"
#include "namespace/resolution/entry_claims.h"
#include "namespace/transactions/removed_names.h"
#include "records/lock_service.h"

namespace godwit::files {
namespace {

// Returns nullopt if this open must not complete the directory, which has `current`.
Task<Result<std::optional<FilePermissions>>> PlanCompletion(RemovedEntries& removed_entries,
                                                            const OpenAttempt& attempt,
                                                            const FilePermissions& current) {
  const Tree& tree = attempt.tree;
  if (current.is_stored && HasDirectoryMarker(*attempt.location.metadata)) {
    auto planned = PlanPermissionUpdate(tree, current, {});
    co_return planned ? std::optional(*std::move(planned)) : std::nullopt;
  }
  const FilePermissions& parent = attempt.location.parent.permissions.value();
  const bool is_directory = IsDirectory(*attempt.location.metadata);
  const bool repeats_creation = CanCreate(attempt.options.disposition) &&
                                (attempt.options.kind == FileKind::kDirectory) == is_directory;
  // An entry that the daemon has created as itself does not show its creator.
  const bool is_creator = !current.enforces_posix || current.posix.uid == 0
                              ? repeats_creation
                              : current.posix.uid == GetNewOwner(tree, parent).uid;
  if (!is_creator) co_return std::nullopt;
  auto planned = co_await PlanCreation(removed_entries, tree, attempt.location, is_directory,
                                       is_directory ? nullptr : attempt.options.descriptor);
  if (!planned && planned.error() != Status::kWithdrawn) co_return std::nullopt;
  co_return planned;
}

// Another open can have completed the directory, and a client can have set other permissions since.
bool NeedsCompletion(const ExtendedAttributes& directory, const FilePermissions& resolved,
                     const FilePermissions& planned) {
  const auto current = ReadPermissions(directory);
  if (!current) return false;
  // A different ACL results from a direct change after the interruption.
  if (!HasDirectoryMarker(directory.GetMetadata()))
    return current->is_incomplete && HasPlannedAcl(*current, planned);
  // A symbolic chmod can give the marker's mode to a directory that was complete.
  return current->is_incomplete || resolved.is_stored || !directory.HasDescriptor();
}

// Returns the entry's metadata and permissions afterwards.
SystemResult<std::pair<FileMetadata, FilePermissions>> StorePermissions(
    FileSystem& file_system, const Location& location, const FilePermissions& permissions) {
  const auto opened =
      file_system.OpenFile(*location.parent.descriptor, location.GetName(), OpenMode::kRead);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor entry(file_system, *opened);
  auto attributes = ExtendedAttributes::List(file_system, *entry);
  if (!attributes) return Fail(attributes.error());
  if (!IsSameFile(attributes->GetMetadata(), *location.metadata)) return Fail(kStaleFileError);
  const FileMetadata metadata = attributes->GetMetadata();
  if (IsDirectory(metadata)
          ? NeedsCompletion(*attributes, location.permissions.value(), permissions) &&
                file_system.IsDirectoryEmpty(*entry) == true
          : HasCreationMarker(metadata) && metadata.size == 0) {
    attributes = WritePermissions(*attributes, permissions)
                     .and_then([&] { return file_system.GetMetadata(*entry); })
                     .and_then([&](const FileMetadata& current) {
                       return HasCreationMarker(current)
                                  ? file_system.SetMode(*entry, current.mode & ~kCreationMarker)
                                  : SystemResult<>();
                     })
                     .and_then([&] { return file_system.SyncFile(*entry); })
                     .and_then([&] { return attributes->ListAgain(); });
  }
  return attributes.and_then(ReadPermissions).map([&](FilePermissions stored) {
    return std::pair(attributes->GetMetadata(), std::move(stored));
  });
}

}  // namespace

bool IsIncompleteFileOfRoot(const Location& location) {
  const FileMetadata& file = location.metadata.value();
  return HasCreationMarker(file) && file.mode == (kIncompleteMode | kCreationMarker) &&
         file.size == 0 && file.uid == 0 && !location.permissions.value().is_stored;
}

Task<Result<bool>> DirectoryCompleter::ClaimCreation(OpenAttempt& attempt) {
  const Location& location = attempt.location;
  const FileMetadata& file = *location.metadata;
  if (location.is_root || !CanAddEntry(attempt.tree, location.parent, IsDirectory(file)))
    co_return false;
  // No later open stores what the creator of a directory has requested for it.
  const OpenOptions& options = attempt.options;
  const bool has_descriptor =
      options.descriptor != nullptr && options.descriptor->parts != access::DescriptorParts::kNone;
  if (IsDirectory(file) && (has_descriptor || !options.client_attributes.empty() ||
                            GetAttributeUpdate(options, ToFileInfo(file)))) {
    co_return false;
  }
  // A live creator would hold the name's lock.
  const FilePermissions& parent = location.parent.permissions.value();
  const bool can_adopt = attempt.name_lock.IsHeld() && HasCreationMarker(file) &&
                         (!parent.enforces_posix || file.uid == 0 ||
                          file.uid == GetNewOwner(attempt.tree, parent).uid);
  Result<records::ScopedLock> attribute_lock;  // Only one of two replays adopts the file.
  if (can_adopt) {
    attribute_lock =
        co_await AwaitInterruptibly(locks_.LockName(GetAttributeLockKey(location.GetFileKey())));
  }
  if (!attribute_lock) co_return Fail(attribute_lock.error());
  if (const Status status = co_await attempt.OpenParent(); status != Status::kSuccess)
    co_return Fail(status);
  const SystemResult<bool> is_match = co_await storage_.Run(
      MakeFileJobKey(attempt.tree.options.file_system_id, file.inode),
      [&](FileSystem& file_system) {
        return MatchCreateId(file_system, location, options.create_id, can_adopt);
      });
  attempt.permit.AllowRevocation();
  if (is_match == Fail(std::errc::io_error)) co_return Fail(Status::kUnexpectedIoError);
  co_return is_match.value_or(false);
}

Task<Status> DirectoryCompleter::CompleteInterruptedEntry(OpenAttempt& attempt) {
  Location& location = attempt.location;
  const bool is_directory = IsDirectory(*location.metadata);
  if (!CanAddEntry(attempt.tree, location.parent, is_directory)) co_return Status::kSuccess;
  const auto permissions =
      co_await PlanCompletion(removed_entries_, attempt, location.permissions.value());
  if (!permissions) co_return permissions.error();
  if (!*permissions) co_return Status::kSuccess;
  const auto attribute_lock =
      co_await AwaitInterruptibly(locks_.LockName(GetAttributeLockKey(location.GetFileKey())));
  if (!attribute_lock) co_return attribute_lock.error();
  const EntryClaim claim =
      co_await claims_.ClaimEntry(location.parent.GetKey(), location.GetName(),
                                  is_directory ? ClaimKind::kDirectory : ClaimKind::kEntry);
  if (const Status status = co_await attempt.OpenParent(); status != Status::kSuccess)
    co_return status;
  auto stored = co_await storage_.Run(attempt.GetJobKey(), [&](FileSystem& file_system) {
    return StorePermissions(file_system, location, **permissions);
  });
  attempt.permit.AllowRevocation();
  // After an error the open continues, so that the directory can be deleted on a full volume.
  if (stored) std::tie(location.metadata, location.permissions) = *std::move(stored);
  co_return Status::kSuccess;
}

}  // namespace godwit::files
