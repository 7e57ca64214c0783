#include "files/naming_job.h"

#include <fmt/format.h>

#include "files/hidden_links.h"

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
      CreateHiddenLink(file_system, GetEntryName(job.source), file, path)
          .and_then([&](const ScopedDescriptor& directory) {
            return RenameEntry(file_system, {*directory, std::string(GetLastName(path))},
                               GetEntryName(job.target), file, RenameMode::kReplace);
          });
  std::ignore = RemoveHiddenLink(file_system, path, file);  // The sweeper would remove it too.
  return renamed;
}

SystemResult<> ReplaceTarget(FileSystem& file_system, const NamingJob& job) {
  if (job.is_hard_link) return ReplaceWithLink(file_system, job);
  const auto rename_source = [&] {
    return RenameEntry(file_system, GetEntryName(job.source), GetEntryName(job.target),
                       GetIdentity(*job.source.metadata), RenameMode::kReplace);
  };
  if (!job.source_permissions) return rename_source();

  const auto write_permissions = [&](const FilePermissions& permissions) {
    return AccessSource(file_system, job, [&](const ExtendedAttributes& file) {
      return WritePermissions(file, permissions);
    });
  };
  const auto previous = AccessSource(file_system, job, ReadPermissions);
  if (!previous) return Fail(previous.error());
  const SystemResult<> result = write_permissions(*job.source_permissions).and_then(rename_source);
  // Any error but io_error tells the client that nothing has changed.
  return result || write_permissions(*previous) ? result : Fail(errc::io_error);
}

bool IsUnsupportedLinkError(errc error) {
  return error == errc::cross_device_link || error == errc::too_many_links ||
         error == errc::operation_not_supported || error == errc::function_not_supported ||
         ToStatus(error) == Status::kAccessDenied;
}

}  // namespace

SystemResult<> NamingJob::Run(FileSystem& file_system) {
  const FileIdentity file = GetIdentity(*source.metadata);
  const EntryName new_entry{*target.parent.descriptor, new_name};
  if (!is_replacing) {
    if (is_hard_link) return LinkEntry(file_system, GetEntryName(source), new_entry, file);
    EntryName old_entry = GetEntryName(source);
    // RenameEntry recognizes a change of case by one descriptor of the directory.
    if (source.parent.GetKey() == target.parent.GetKey()) old_entry.directory = new_entry.directory;
    return RenameEntry(file_system, old_entry, new_entry, file,
                       can_replace ? RenameMode::kReplace : RenameMode::kNoReplace);
  }

  const EntryName old_entry = GetEntryName(target);
  const FileIdentity old_file = GetIdentity(*target.metadata);
  if (hidden_path) {
    if (const auto linked = CreateHiddenLink(file_system, old_entry, old_file, *hidden_path);
        !linked) {
      is_hidden_link_refused = IsUnsupportedLinkError(linked.error());
      return Fail(linked.error());
    }
  }
  if (const auto replaced = ReplaceTarget(file_system, *this); !replaced) {
    if (hidden_path && RefersToFile(file_system, old_entry, old_file) == true) {
      std::ignore = RemoveHiddenLink(file_system, *hidden_path, old_file);  // Or the last close.
    }
    return replaced;
  }

  // The target was replaced under its stored name, so that the directory never has both spellings.
  if (old_entry.name == new_name) return {};
  // Any other error would tell the client that the old target still exists.
  return RenameEntry(file_system, old_entry, new_entry, file, RenameMode::kNoReplace)
      .map_error([](errc) { return errc::io_error; });
}

}  // namespace godwit::files
