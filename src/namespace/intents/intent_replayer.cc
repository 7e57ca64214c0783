#include "namespace/intents/intent_replayer.h"

#include "file_store/hidden_links.h"
#include "files/directories/change_reporter.h"
#include "namespace/intents/cancelled_deletions.h"
#include "namespace/resolution/entry_locks.h"
#include "namespace/transactions/link_names.h"
#include "namespace/transactions/link_remover.h"
#include "namespace/transactions/naming_job.h"

namespace godwit::files {
namespace {

using std::errc;

// The storage calls of RecoverRename. Each step acts only on the state between two calls.
class RecoveryJob {
 public:
  RecoveryJob(FileSystem& file_system, const proto::Intent& intent, bool can_undo)
      : file_system_(file_system),
        can_undo_(can_undo),
        intent_(intent),
        rename_(intent.rename()),
        file_{intent.inode(), WallTime(Duration(intent.file().birth_time()))} {}

  SystemResult<> Run() {
    const auto directory = OpenParent(rename_.target_path(), rename_.target_parent_inode());
    if (!directory) return IgnoreRemoval(directory.error());
    const EntryName target{**directory, std::string(GetLastName(rename_.target_path()))};
    const auto recovered = rename_.is_replacing()
                               ? RestoreTarget(target).and_then([&] { return ChangeCase(target); })
                               : RemoveSource(target);
    return recovered.and_then([&] { return file_system_.SyncFile(**directory); });
  }

 private:
  static SystemResult<> IgnoreRemoval(errc error) {
    const bool is_removed = IsRemovalError(error) || error == errc::not_a_directory;
    return is_removed ? SystemResult<>() : Fail(error);
  }

  SystemResult<ScopedDescriptor> OpenParent(std::string_view path,
                                            std::optional<std::uint64_t> inode) {
    const auto opened = file_system_.OpenRoot(ToSystemPath(GetParentPath(path)));
    if (!opened) return Fail(opened.error());
    ScopedDescriptor directory(file_system_, *opened);
    const auto metadata = file_system_.GetMetadata(*directory);
    if (!metadata) return Fail(metadata.error());
    if (inode && metadata->inode != *inode) return Fail(kStaleFileError);
    return directory;
  }

  SystemResult<bool> IsAbsent(Descriptor directory, const std::string& name) {
    const auto metadata = file_system_.GetMetadataAt(directory, name);
    if (metadata || IsRemovalError(metadata.error())) return !metadata;
    return Fail(metadata.error());
  }

  // Completes RenameWithoutReplacing, which has made either a link or a placeholder.
  SystemResult<> RemoveSource(const EntryName& target) {
    const std::string& path = intent_.file().opened_path();
    const auto directory = OpenParent(path, rename_.source_parent_inode());
    if (!directory) return IgnoreRemoval(directory.error());
    const EntryName source{**directory, std::string(GetLastName(path))};
    const auto has_old_name = RefersToFile(file_system_, source, file_);
    if (has_old_name != true) return has_old_name.map([](bool) {});
    const auto entry = file_system_.GetMetadataAt(target.directory, target.name);
    if (!entry) return IgnoreRemoval(entry.error());
    SystemResult<> completed;
    if (GetIdentity(*entry) == file_) {
      // The new name is durable first, so that a power loss leaves at least one.
      completed = file_system_.SyncFile(target.directory).and_then([&] {
        return RemoveEntry(file_system_, source, file_, /*is_directory=*/false).map([](bool) {});
      });
    } else if (entry->type == FileType::kRegular && entry->size == 0 &&
               (entry->mode & ~kCreationMarker) == kPlaceholderMode &&
               entry->uid == file_system_.GetUserId()) {
      completed = RenameEntry(file_system_, source, target, file_, RenameMode::kReplace);
    }
    if (!completed && can_undo_) completed = RemoveNewName(source, target, GetIdentity(*entry));
    return completed.and_then([&] { return file_system_.SyncFile(**directory); });
  }

  // Undoes the link or the placeholder, which is `linked_file`, if the file still has its old name.
  SystemResult<> RemoveNewName(const EntryName& source, const EntryName& target,
                               FileIdentity linked_file) {
    const auto current = file_system_.GetMetadataAt(source.directory, source.name);
    // The link count comes from the storage, even if this host has cached a removed name.
    if (!current || GetIdentity(*current) != file_ ||
        (linked_file == file_ && current->link_count < 2)) {
      return Fail(errc::io_error);
    }
    return RemoveEntry(file_system_, target, linked_file, /*is_directory=*/false).map([](bool) {});
  }

  // Undoes the unlink of a target that no other file has replaced.
  SystemResult<> RestoreTarget(const EntryName& target) {
    const std::string& path = rename_.hidden_path();
    if (path.empty()) return {};
    const auto directory = OpenParent(path, std::nullopt);
    if (!directory) return IgnoreRemoval(directory.error());
    const EntryName hidden{**directory, std::string(GetLastName(path))};
    const FileIdentity file{rename_.replaced_inode(),
                            WallTime(Duration(rename_.replaced_birth_time()))};
    auto is_unlinked = RefersToFile(file_system_, hidden, file);
    if (is_unlinked == true) is_unlinked = IsAbsent(target.directory, target.name);
    if (is_unlinked == true) is_unlinked = IsAbsent(target.directory, rename_.new_name());
    if (!is_unlinked) return Fail(is_unlinked.error());
    SystemResult<> restored;
    if (*is_unlinked) {
      restored = LinkEntry(file_system_, hidden, target, file).and_then([&] {
        return file_system_.SyncFile(target.directory);
      });
    }
    return restored.and_then([&] { return RemoveHiddenLink(file_system_, path, file); });
  }

  // Completes a replacement whose new name differs from the target's in case.
  SystemResult<> ChangeCase(const EntryName& target) {
    if (target.name == rename_.new_name()) return {};
    auto has_old_case = RefersToFile(file_system_, target, file_);
    if (has_old_case == true) has_old_case = IsAbsent(target.directory, rename_.new_name());
    if (has_old_case != true) return has_old_case.map([](bool) {});
    const auto renamed = RenameEntry(file_system_, target, {target.directory, rename_.new_name()},
                                     file_, RenameMode::kNoReplace);
    const bool keeps_case =
        !renamed && can_undo_ && RefersToFile(file_system_, target, file_) == true;
    return keeps_case ? SystemResult<>() : renamed;
  }

  FileSystem& file_system_;
  const bool can_undo_;
  const proto::Intent& intent_;
  const proto::Intent::Rename& rename_;
  const FileIdentity file_;
};

std::pair<records::RecordKey, records::OpenRequest> MakeOpenRequest(const proto::Intent& intent) {
  records::RecordKey key = GetFileKey(intent);
  if (!intent.is_stream()) return {key, {.name = locking::NameHash{intent.name_hash()}}};
  key.name_hash = static_cast<std::uint32_t>(intent.name_hash());
  return {key, {}};
}

}  // namespace

proto::Intent MakeRenameIntent(const NamingJob& job) {
  proto::Intent intent;
  intent.set_file_system_id(job.tree.options.file_system_id);
  intent.set_inode(job.source.metadata->inode);
  intent.set_is_complete(true);
  *intent.mutable_file() =
      DescribeRemovalTarget(job.tree, GetLinkName(job.source), GetIdentity(*job.source.metadata));
  proto::Intent::Rename& rename = *intent.mutable_rename();
  rename.set_source_parent_inode(job.source.parent.metadata.inode);
  rename.set_target_parent_inode(job.target.parent.metadata.inode);
  rename.set_target_path(job.target.path);
  const Ancestors& ancestors = job.target.parent.ancestors;
  rename.mutable_target_ancestors()->Assign(ancestors.begin(), ancestors.end());
  rename.set_new_name(job.new_name);
  rename.set_is_replacing(job.is_replacing);
  if (job.CanRemoveTargetFirst()) {
    rename.set_hidden_path(job.GetUnlinkedTargetPath());
    rename.set_replaced_inode(job.target.metadata->inode);
    rename.set_replaced_birth_time(job.target.metadata->birth_time.time_since_epoch().count());
  }
  return intent;
}

Task<Status> IntentReplayer::RecoverRename(const UnfinishedIntent& unfinished, bool can_undo) {
  const proto::Intent& intent = unfinished.content;
  const proto::Intent::Rename& rename = intent.rename();
  const std::string& source_path = intent.file().opened_path();
  const Location source = MakeEntryAddress(
      intent.file_system_id(), {.path = source_path, .parent_inode = rename.source_parent_inode()});
  const Location target = MakeEntryAddress(
      intent.file_system_id(),
      {.path = rename.target_path(), .parent_inode = rename.target_parent_inode()});
  std::vector<EntryRequest> requests{{source.parent, source.GetName()},
                                     {target.parent, target.GetName()},
                                     {target.parent, rename.new_name()}};
  const std::vector<EntryLock> locks =
      co_await services_.entry_locks.LockEntriesInDoubt(std::move(requests));
  if (const Status status = co_await ConfirmIntent(services_.intent_log, unfinished);
      status != Status::kSuccess) {
    co_return status == Status::kObjectNameNotFound ? Status::kSuccess : status;
  }

  const auto tree =
      co_await services_.remover.ConnectRemovalTree(intent.file_system_id(), intent.file());
  if (!tree) co_return tree.error();
  const JobKey key = MakeFileJobKey(intent.file_system_id(), intent.inode());
  SystemResult<> recovered = co_await services_.storage.Run(key, [&](FileSystem& file_system) {
    return RecoveryJob(file_system, intent, can_undo).Run();
  });
  if (recovered) recovered = co_await services_.intent_log.EndIntent(unfinished.id);
  services_.environment.counters.Increment("files.recovered_renames");
  co_await services_.reporter.ReportNameChange(**tree, {source_path, rename.target_path()},
                                               Status::kUnexpectedIoError);
  co_return ToStatus(recovered);
}

// Fails with kObjectNameNotFound if it has ended the intent. Only one from before this node's
// admission can stem from a reverted log.
Task<Status> IntentReplayer::EndCancelledDeletion(const UnfinishedIntent& intent) {
  const Generation admission_generation = services_.intent_log.GetAdmissionGeneration();
  if (intent.id.version.generation >= admission_generation) co_return Status::kSuccess;
  const JobKey key = MakeFileJobKey(intent.content.file_system_id(), intent.content.inode());
  const auto is_cancelled = co_await services_.storage.Run(key, [&](FileSystem& file_system) {
    return IsDeletionCancelled(file_system, intent, admission_generation);
  });
  if (is_cancelled == false) co_return Status::kSuccess;
  const bool has_ended = is_cancelled && co_await services_.intent_log.EndIntent(intent.id);
  co_return has_ended ? Status::kObjectNameNotFound : Status::kUnexpectedIoError;
}

// The open keeps the link's state, so a cancellation after the confirmation voids the update.
Task<Status> IntentReplayer::RestoreDeletion(const UnfinishedIntent& intent) {
  const auto link = MakeOpenRequest(intent.content);
  const auto grant = co_await services_.locks.Open(link.first, link.second);
  // An earlier restoration holds the link until its end is stored, which is no mere wait then.
  if (!grant && grant.error() == Status::kRetry &&
      !co_await services_.intent_log.CheckAvailability())
    co_return Status::kUnexpectedIoError;
  if (!grant) co_return grant.error() == Status::kDeletePending ? Status::kSuccess : grant.error();
  Status status = co_await ConfirmIntent(services_.intent_log, intent);
  if (status == Status::kSuccess) status = co_await EndCancelledDeletion(intent);
  if (status == Status::kSuccess) {
    services_.environment.counters.Increment("files.restored_deletions");
    locking::LinkUpdate update{.is_delete_pending = true,
                               .removal_target = intent.content.file().SerializeAsString(),
                               .is_restoration = true};
    status = co_await services_.locks.UpdateLink(*grant->claim, std::move(update));
    if (!services_.locks.FindLinkState(*grant->claim)->is_delete_pending &&
        !co_await services_.intent_log.EndIntent(intent.id)) {
      status = Status::kUnexpectedIoError;
    }
  }
  std::ignore = co_await services_.locks.Close(*grant->claim, [&](const locking::LinkState& state) {
    return services_.remover.TryRemoveOrphanedLink(link.first, state);
  });
  co_return status == Status::kObjectNameNotFound ? Status::kSuccess : status;
}

Task<Status> IntentReplayer::CheckDeletionIsRestored(const UnfinishedIntent& intent) {
  const auto link = MakeOpenRequest(intent.content);
  Status status = co_await services_.locks.ProbeOpen(link.first, link.second);
  if (status == Status::kSuccess) status = co_await ConfirmIntent(services_.intent_log, intent);
  if (status == Status::kDeletePending || status == Status::kObjectNameNotFound)
    co_return Status::kSuccess;
  co_return status == Status::kSuccess ? Status::kRetry : status;
}

}  // namespace godwit::files
