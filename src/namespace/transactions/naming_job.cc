#include "namespace/transactions/naming_job.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "effects/concurrent_calls.h"
#include "file_store/hidden_links.h"
#include "file_store/open_jobs.h"
#include "file_store/project_trees.h"
#include "file_store/quota_index.h"

namespace godwit::files {
namespace {

using std::errc;

// Calls `apply` with the attributes of the source, unless its name has another file.
auto AccessSource(FileSystem& file_system, const NamingJob& job, auto apply) {
  return file_system.OpenFile(*job.source.parent.descriptor, job.source.GetName(), OpenMode::kPath)
      .and_then([&](Descriptor opened) {
        const ScopedDescriptor file(file_system, opened);
        return ExtendedAttributes::List(file_system, *file)
            .and_then([&](const ExtendedAttributes& attributes) {
              const bool is_source = IsSameFile(attributes.GetMetadata(), *job.source.metadata);
              return is_source ? apply(attributes) : Fail(errc::no_such_file_or_directory);
            });
      });
}

// link() cannot replace a name, so this renames a hidden link.
SystemResult<> ReplaceWithLink(FileSystem& file_system, const NamingJob& job) {
  const FileIdentity file = GetIdentity(*job.source.metadata);
  const std::string path = GetHiddenLinkPath(
      job.tree, file, fmt::format("new-{:x}", ToInteger(job.target.GetNameHash())));
  const auto renamed =
      CreateHiddenLink(file_system, job.tree, GetEntryName(job.source), file, path)
          .and_then([&](const ScopedDescriptor& directory) {
            return RenameEntry(file_system, {*directory, std::string(GetLastName(path))},
                               GetEntryName(job.target), file, RenameMode::kReplace);
          });
  std::ignore = RemoveHiddenLink(file_system, path, file);  // The sweeper would remove it too.
  // RenameEntry cannot check its source once another node has removed the empty hidden directory.
  if (renamed == Fail(errc::io_error) &&
      RefersToFile(file_system, GetEntryName(job.target), file) == true)
    return {};
  return renamed;
}

SystemResult<> RenameWithPermissions(FileSystem& file_system, NamingJob& job,
                                     absl::FunctionRef<SystemResult<>()> rename_source) {
  if (!job.source_permissions) return rename_source();

  const auto previous = AccessSource(file_system, job, ReadPermissions);
  if (!previous) return Fail(previous.error());
  // A host's failure must not keep the new name, and lose the permissions that protect it.
  const auto apply_permissions = [&](const ExtendedAttributes& file) {
    return WriteDurablePermissions(file, *job.source_permissions, job.sync_result);
  };
  const auto restore_permissions = [&](const ExtendedAttributes& file) {
    return WritePermissions(file, *previous);
  };
  const SystemResult<> result =
      AccessSource(file_system, job, apply_permissions).and_then(rename_source);
  // Any error but io_error tells the client that nothing has changed. After that one, the source
  // can have the document's name.
  return result || result.error() == errc::io_error ||
                 AccessSource(file_system, job, restore_permissions)
             ? result
             : Fail(errc::io_error);
}

SystemResult<> ReplaceTarget(FileSystem& file_system, NamingJob& job) {
  return RenameWithPermissions(file_system, job, [&] {
    if (job.is_hard_link) return ReplaceWithLink(file_system, job);
    return RenameEntry(file_system, GetEntryName(job.source), GetEntryName(job.target),
                       GetIdentity(*job.source.metadata), RenameMode::kReplace);
  });
}

bool IsUnsupportedLinkError(errc error) {
  return error == errc::cross_device_link || error == errc::too_many_links ||
         error == errc::operation_not_supported || error == errc::function_not_supported ||
         ToStatus(error) == Status::kAccessDenied;
}

// A hidden link lets a failed replacement restore the target.
SystemResult<> LinkAndReplaceTarget(FileSystem& file_system, NamingJob& job) {
  const EntryName target = GetEntryName(job.target);
  const FileIdentity file = GetIdentity(*job.target.metadata);
  const std::string path = job.GetUnlinkedTargetPath();
  const auto directory = CreateHiddenLink(file_system, job.tree, target, file, path);
  if (!directory && !job.unlinks_target_first && IsUnsupportedLinkError(directory.error()))
    return ReplaceTarget(file_system, job);
  if (!directory) return Fail(directory.error());
  SystemResult<bool> removed;
  if (job.unlinks_target_first)
    removed = RemoveEntry(file_system, target, file, /*is_directory=*/false);
  const SystemResult<> result =
      removed.and_then([&](bool) { return ReplaceTarget(file_system, job); });
  // Any error but io_error tells the client that nothing has changed.
  if (!result &&
      !LinkEntry(file_system, {**directory, std::string(GetLastName(path))}, target, file))
    return Fail(errc::io_error);                            // RecoverRename needs the hidden link.
  std::ignore = RemoveHiddenLink(file_system, path, file);  // The sweeper would remove it too.
  return result;
}

// Opens the entry with OpenMode::kPath if `file` is not null.
SystemResult<FileMetadata> ReadMetadata(FileSystem& file_system, const EntryName& entry,
                                        Coherence coherence, std::optional<Descriptor>* file) {
  if (file == nullptr) return file_system.GetMetadataAt(entry.directory, entry.name, coherence);
  return file_system.OpenFile(entry.directory, entry.name, OpenMode::kPath)
      .and_then([&](Descriptor opened) {
        *file = opened;
        return file_system.GetMetadata(opened, coherence);
      });
}

// Returns the entry's change time.
SystemResult<WallTime> VerifyEntry(FileSystem& file_system, const Location& location,
                                   Coherence coherence, std::optional<Descriptor>* file = nullptr) {
  const auto current = ReadMetadata(file_system, GetEntryName(location), coherence, file);
  if (!location.metadata) {
    if (current) return Fail(errc::file_exists);
    if (IsRemovalError(current.error())) return WallTime();
  }
  if (!current) return Fail(current.error());
  const FileMetadata& expected = *location.metadata;
  if (GetIdentity(*current) == GetIdentity(expected) && current->mode == expected.mode &&
      current->uid == expected.uid && current->link_count == expected.link_count) {
    return current->change_time;
  }
  return Fail(errc::no_such_file_or_directory);
}

// The lookups can predate a direct change. Without this check, the job could then move another
// file, or replace one whose permissions and handles were not checked. Returns the source's change
// time.
SystemResult<WallTime> VerifyEntries(FileSystem& file_system, const NamingJob& job,
                                     std::optional<Descriptor>* source_file) {
  if (!job.can_replace) {
    return VerifyEntry(file_system, job.source,
                       GetIdentityCoherence(GetIdentity(*job.source.metadata)), source_file);
  }
  const auto [source, target] = CallConcurrently(
      file_system,
      [&](FileSystem& own) {
        return VerifyEntry(own, job.source, Coherence::kEnforced, source_file);
      },
      [&](FileSystem& own) { return VerifyEntry(own, job.target, Coherence::kEnforced); });
  return source && !target ? target : source;
}

// Precedes a rename's link and unlink.
SystemResult<> RequireIntent(NamingJob& job) {
  job.lacks_intent = !job.has_intent;
  return job.has_intent ? SystemResult<>() : Fail(errc::invalid_argument);
}

SystemResult<> ChangeEntries(FileSystem& file_system, NamingJob& job) {
  const FileIdentity file = GetIdentity(*job.source.metadata);
  const EntryName new_entry{*job.target.parent.descriptor, job.new_name};
  if (!job.is_replacing) {
    if (job.is_hard_link) {
      return RenameWithPermissions(file_system, job, [&] {
        return LinkEntry(file_system, GetEntryName(job.source), new_entry, file);
      });
    }
    EntryName old_entry = GetEntryName(job.source);
    // RenameEntry recognizes a change of case by one descriptor of the directory.
    if (job.source.parent.GetKey() == job.target.parent.GetKey())
      old_entry.directory = new_entry.directory;
    return RenameWithPermissions(file_system, job, [&] {
      if (job.lacks_intent) return RenameEntryByLink(file_system, old_entry, new_entry, file);
      return RenameEntry(file_system, old_entry, new_entry, file,
                         job.can_replace ? RenameMode::kReplace : RenameMode::kNoReplace,
                         [&] { return RequireIntent(job); });
    });
  }

  const EntryName old_entry = GetEntryName(job.target);
  const FileIdentity old_file = GetIdentity(*job.target.metadata);
  if (job.hidden_path) {
    if (const auto linked =
            CreateHiddenLink(file_system, job.tree, old_entry, old_file, *job.hidden_path);
        !linked) {
      job.is_hidden_link_refused = IsUnsupportedLinkError(linked.error());
      return Fail(linked.error());
    }
  }
  const auto replace_target = job.CanRemoveTargetFirst() ? LinkAndReplaceTarget : ReplaceTarget;
  if (const auto replaced = replace_target(file_system, job); !replaced) {
    if (job.hidden_path && RefersToFile(file_system, old_entry, old_file) == true) {
      std::ignore =
          RemoveHiddenLink(file_system, *job.hidden_path, old_file);  // Or the last close.
    }
    return replaced;
  }

  // The target was replaced under its stored name, so that the directory never has both spellings.
  if (old_entry.name == job.new_name) return {};
  // Any other error would tell the client that the old target still exists.
  return RenameEntry(file_system, old_entry, new_entry, file, RenameMode::kNoReplace)
      .map_error([](errc) { return errc::io_error; });
}

// Stores the job's creation time, which may fail, and returns `value` with what has changed. It
// opens `file` if it needs a descriptor.
std::optional<EntryValue> UpdateValue(FileSystem& file_system, const NamingJob& job,
                                      std::optional<Descriptor>& file,
                                      std::optional<EntryValue> value) {
  const EntryName entry{*job.target.parent.descriptor, job.new_name};
  const FileIdentity identity = GetIdentity(*job.source.metadata);
  if (!job.creation_time) {
    if (!value) return std::nullopt;
    const auto metadata = file ? file_system.GetMetadata(*file)
                               : file_system.GetMetadataAt(entry.directory, entry.name);
    if (!metadata || GetIdentity(*metadata) != identity) return std::nullopt;
    value->metadata = *metadata;
    return value;
  }
  if (!file) std::ignore = ReadMetadata(file_system, entry, Coherence::kSkipped, &file);
  if (!file) return std::nullopt;
  const auto keys = ExtendedAttributes::PrefetchInfo(file_system, *file);
  if (!keys || GetIdentity(keys->GetMetadata()) != identity) return std::nullopt;
  const auto applied = ApplyAttributes(*keys, {.creation_time = job.creation_time});
  if (!applied || !value) return std::nullopt;
  value->metadata = applied->metadata;
  value->attributes = applied->attributes;
  return value;
}

void CloseSource(FileSystem& file_system, NamingJob& job) {
  if (const auto file = std::exchange(job.source_file, std::nullopt))
    std::ignore = file_system.CloseFile(*file);
}

}  // namespace

std::string NamingJob::GetUnlinkedTargetPath() const {
  return GetHiddenLinkPath(tree, GetIdentity(*target.metadata),
                           fmt::format("old-{:x}", ToInteger(target.GetNameHash())));
}

bool NamingJob::NeedsIntent(bool splits_renames) const {
  if (is_replacing) return CanRemoveTargetFirst() || target.GetName() != new_name;
  // A change of case is one call. Its replay would take the only name for the old one.
  return splits_renames && !target.metadata && !is_hard_link && !can_replace &&
         !IsDirectory(*source.metadata);
}

SystemResult<> NamingJob::Run(FileSystem& file_system, std::optional<EntryValue>& value) {
  absl::Cleanup cleanup = [&] { CloseSource(file_system, *this); };
  // The descriptor saves FUSE the lookup of the new name. A job with an intent can unlink the
  // source, which must then not be open; see RenamesOpenFiles.
  const bool keeps_source =
      can_keep_source && tree.root->is_on_fuse && !has_intent && (value || creation_time);
  const auto change_time = VerifyEntries(file_system, *this, keeps_source ? &source_file : nullptr);
  if (!change_time) return Fail(change_time.error());
  const auto change_entries = [&] { return ChangeEntries(file_system, *this); };
  // RenameAmongProjects recognizes a rename within a directory by one descriptor of that.
  const EntryName old_entry{
      *(source.parent.GetKey() == target.parent.GetKey() ? target : source).parent.descriptor,
      source.GetName()};
  const SystemResult<> changed = RenameInQuotaIndexes(
      file_system, quota_share_paths, source.path, target.parent.path + '/' + new_name, [&] {
        return RenameAmongProjects(
            file_system,
            is_hard_link || tree.root->is_on_fuse ? nullptr : tree.root->project_quotas, old_entry,
            *target.parent.descriptor, change_entries);
      });
  if (!changed) return changed;
  // The new change time would hide a direct change that the value lacks.
  if (value && value->metadata.change_time != *change_time) value.reset();
  // It also hides one that has overlapped the rename.
  if (value) value->has_unchecked_permissions = true;
  if (value || creation_time) std::move(cleanup).Cancel();
  return {};
}

void NamingJob::CompleteEntry(FileSystem& file_system, std::optional<EntryValue>& value) {
  value = UpdateValue(file_system, *this, source_file, std::move(value));
  CloseSource(file_system, *this);
}

}  // namespace godwit::files
