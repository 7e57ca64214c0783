#include "files/open_jobs.h"

#include "files/access_rules.h"
#include "files/entry_jobs.h"
#include "files/handle.h"
#include "files/open_rules.h"
#include "files/share_roots.h"
#include "files/stream_format.h"

namespace godwit::files {
namespace {

Result<FileMetadata> ReadMetadata(FileSystem& file_system, Descriptor file) {
  return file_system.GetMetadata(file).map_error([](std::errc error) { return ToStatus(error); });
}

// Storage without extended attributes ignores the attributes, as the returned information shows.
Result<FileInfo> ApplyAttributes(FileSystem& file_system, Descriptor file,
                                 const AttributeUpdate& update) {
  auto attributes = ExtendedAttributes::List(file_system, file);
  if (!attributes) return Fail(ToStatus(attributes));
  SystemResult<> updated = UpdateStoredAttributes(*attributes, update);
  if (updated == Fail(std::errc::operation_not_supported) &&
      !IsDirectory(attributes->GetMetadata())) {
    updated = UpdateStoredAttributes(*attributes, {.is_read_only = update.is_read_only});
  }
  if (!updated && updated.error() != std::errc::operation_not_supported)
    return Fail(ToStatus(updated));
  const auto info = attributes->ListAgain().and_then(ReadFileInfo);
  if (!info) return Fail(ToStatus(info));
  return *info;
}

Result<FileMetadata> OverwriteFile(FileSystem& file_system, const Tree& tree,
                                   const OpenOptions& options, Descriptor file,
                                   const FileMetadata& metadata,
                                   const StoredAttributes& attributes) {
  // Overwriting must not remove these attributes (MS-FSA 2.1.5.1.2).
  const DosAttributes required = ToFileInfo(metadata, attributes).dos_attributes &
                                 (DosAttributes::kHidden | DosAttributes::kSystem);
  if ((options.dos_attributes.value_or(required) & required) != required)
    return Fail(Status::kAccessDenied);
  if (HasSetIdBit(metadata)) file_system.SetCredentials(tree.options.credentials);
  const SystemResult<> truncated = file_system.TruncateFile(file, 0);
  file_system.SetCredentials(std::nullopt);
  const SystemResult<> emptied = truncated.and_then([&] {
    return ExtendedAttributes::List(file_system, file, "", metadata).and_then(RemoveAllStreams);
  });
  if (!emptied) return Fail(ToStatus(emptied));
  return ReadMetadata(file_system, file);
}

// The creation of `name` failed with `error`, but may have taken effect (see entry_jobs.h). The
// name was absent under its lock, so an empty entry that looks like the requested one is its
// result.
SystemResult<Descriptor> OpenIfCreated(FileSystem& file_system, Descriptor parent,
                                       const std::string& name, bool is_directory, IoMode io_mode,
                                       std::errc error) {
  const std::uint32_t user = file_system.GetUserId();
  file_system.SetCredentials(std::nullopt);
  const auto entry = file_system.GetMetadataAt(parent, name);
  if (!entry) {
    const bool is_absent = IsRemovalError(entry.error()) || entry.error() == error;
    return Fail(is_absent ? error : std::errc::io_error);
  }
  if (is_directory ? !IsDirectory(*entry) || entry->uid != user
                   : !HasCreationMarker(*entry) || entry->size != 0) {
    return Fail(std::errc::file_exists);
  }
  const auto opened = file_system.OpenFile(
      parent, name, is_directory ? OpenMode::kRead : OpenMode::kReadWrite, io_mode);
  if (!opened) return Fail(std::errc::io_error);
  ScopedDescriptor descriptor(file_system, *opened);
  if (is_directory) {
    const auto is_empty = file_system.IsDirectoryEmpty(*descriptor);
    if (is_empty != true) return Fail(is_empty ? std::errc::file_exists : std::errc::io_error);
  }
  return descriptor.Release();
}

SystemResult<Descriptor> CreateAndOpen(FileSystem& file_system, const Location& location,
                                       bool is_directory, std::uint32_t mode, IoMode io_mode) {
  const Descriptor parent = *location.parent.descriptor;
  const std::string name = location.GetName();
  // The creator may lack the permission to open the directory.
  const auto created =
      is_directory
          ? file_system.CreateDirectory(parent, name, mode).map([] { return Descriptor(); })
          : file_system.CreateFile(parent, name, mode | kCreationMarker, io_mode);
  if (!created)
    return OpenIfCreated(file_system, parent, name, is_directory, io_mode, created.error());
  file_system.SetCredentials(std::nullopt);
  if (!is_directory) return created;
  const auto opened = file_system.OpenFile(parent, name, OpenMode::kRead);
  return opened ? opened
                : Fail(std::errc::io_error);  // Any other error denies that the entry exists.
}

// Stores the permissions of the new entry, or else removes it.
SystemResult<> CompleteEntry(FileSystem& file_system, Location& location) {
  const Descriptor file = *location.descriptor;
  const FileMetadata created = location.metadata.value();
  const auto metadata = ExtendedAttributes::List(file_system, file, "", created)
                            .and_then([&](const ExtendedAttributes& attributes) {
                              return WritePermissions(attributes, location.permissions.value());
                            })
                            .and_then([&] { return file_system.GetMetadata(file); });
  if (metadata) {
    location.metadata = *metadata;
    return {};
  }
  // A job cannot use the DescriptorCloser. The close precedes the removal; see RenamesOpenFiles.
  std::ignore = file_system.CloseFile(location.descriptor.Release());
  const auto removed =
      RemoveEntry(file_system, GetEntryName(location), GetIdentity(created), IsDirectory(created));
  return Fail(removed ? metadata.error() : std::errc::io_error);
}

}  // namespace

Result<FileMetadata> VerifyName(FileSystem& file_system, const Location& location) {
  const auto current = file_system.GetMetadataAt(*location.parent.descriptor,
                                                 location.is_root ? "." : location.GetName());
  if (current && GetIdentity(*current) == GetIdentity(*location.metadata)) return *current;
  if (current || IsRemovalError(current.error())) return Fail(Status::kRetry);
  return Fail(ToStatus(current));
}

SystemResult<> CreateEntry(FileSystem& file_system, DescriptorCloser& closer, const Tree& tree,
                           const OpenOptions& options, Location& location) {
  const bool is_directory = options.kind == FileKind::kDirectory;
  const FilePermissions& parent = location.parent.permissions.value();
  std::uint32_t mode = GetInheritedMode(parent, is_directory);
  if (location.permissions) {
    mode =
        is_directory || parent.enforces_posix ? kIncompleteMode : kUnprivilegedIncompleteFileMode;
  }
  file_system.SetCredentials(tree.options.credentials);
  auto opened = CreateAndOpen(file_system, location, is_directory, mode, tree.root->io_mode);
  // The user may have a right that the kernel does not know of.
  if (opened == Fail(std::errc::permission_denied) && (parent.is_stored || OwnsFilesOfRoot(tree))) {
    file_system.SetCredentials(std::nullopt);
    opened = CreateAndOpen(file_system, location, is_directory, mode, tree.root->io_mode);
    if (opened && !location.permissions && parent.enforces_posix) {
      const Credentials owner = GetNewOwner(tree, parent);
      // Otherwise it remains root's, and so the user's too.
      std::ignore = file_system.SetOwner(*opened, owner.uid, owner.gid);
    }
  }
  if (!opened) return Fail(opened.error());
  location.descriptor = OwnedDescriptor(closer, *opened);
  const auto metadata = file_system.GetMetadata(*opened);
  if (!metadata) return Fail(std::errc::io_error);  // Any other error denies that the entry exists.
  location.metadata = *metadata;
  return location.permissions ? CompleteEntry(file_system, location) : SystemResult<>();
}

Result<FileInfo> PrepareNewFile(FileSystem& file_system, const OpenOptions& options,
                                const Location& location) {
  const Descriptor file = *location.descriptor;
  const SystemResult<> completed =
      IsDirectory(*location.metadata)
          ? SyncDirectory(file_system, *location.parent.descriptor)
          : file_system.SetMode(file, location.metadata->mode & ~kCreationMarker);
  // The caller removes a file after a failure, but a directory remains.
  if (!completed && IsDirectory(*location.metadata)) return Fail(Status::kUnexpectedIoError);
  if (!completed) return Fail(ToStatus(completed));
  if (const auto update = GetAttributeUpdate(options, ToFileInfo(*location.metadata))) {
    return ApplyAttributes(file_system, file, *update);
  }
  // The removal of the creation marker has advanced the change time.
  return ReadMetadata(file_system, file).map([](const FileMetadata& metadata) {
    return ToFileInfo(metadata);
  });
}

Result<FileInfo> PrepareExistingFile(FileSystem& file_system, const Tree& tree,
                                     const OpenOptions& options, const Location& location,
                                     bool follows_rename) {
  const Descriptor file = *location.descriptor;
  auto metadata =
      follows_rename ? ReadMetadata(file_system, file) : VerifyName(file_system, location);
  if (!metadata) return Fail(metadata.error());
  const bool is_unchanged =
      location.attributes && metadata->change_time == location.metadata->change_time;
  const SystemResult<StoredAttributes> attributes =
      is_unchanged ? *location.attributes
                   : ExtendedAttributes::List(file_system, file, "", *metadata)
                         .and_then(ReadStoredAttributes);
  if (!attributes)
    return Fail(IsRemovalError(attributes.error()) ? Status::kRetry : ToStatus(attributes));
  if (!IsTruncating(options.disposition)) {
    const bool can_write = HasAny(GetInitialAccess(options), locking::Access::kWrite);
    // On full storage the open succeeds, so that the user can shorten the file.
    if (can_write && TrackModifications(file_system, file, *metadata, *attributes) == true) {
      metadata = ReadMetadata(file_system, file);
    }
    return metadata.map(
        [&](const FileMetadata& current) { return ToFileInfo(current, *attributes); });
  }

  metadata = OverwriteFile(file_system, tree, options, file, *metadata, *attributes);
  if (!metadata) return Fail(metadata.error());
  const FileInfo info = ToFileInfo(*metadata, *attributes);
  const auto update = GetAttributeUpdate(options, info);
  return update ? ApplyAttributes(file_system, file, *update) : info;
}

}  // namespace godwit::files
