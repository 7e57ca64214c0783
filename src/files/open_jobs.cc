#include "files/open_jobs.h"

#include "files/open_rules.h"
#include "files/stored_attributes.h"

namespace godwit::files {
namespace {

Result<FileMetadata> ReadMetadata(FileSystem& file_system, Descriptor file) {
  return file_system.GetMetadata(file).map_error([](std::errc error) { return ToStatus(error); });
}

// Returns the information that the next query will. `metadata` was read after the grant, or for a
// new file at its creation.
Result<FileInfo> ApplyDosAttributes(FileSystem& file_system, const OpenOptions& options,
                                    Descriptor file, CreateAction action,
                                    const FileMetadata& metadata) {
  Result<FileInfo> info = ToFileInfo(metadata);
  const DosAttributes attributes =
      options.dos_attributes.value_or(DosAttributes::kNone) | info->dos_attributes;
  const bool has_defaults = !options.dos_attributes || (action == CreateAction::kCreated &&
                                                        attributes == info->dos_attributes);
  const bool needs_update = !has_defaults && action != CreateAction::kOpened;
  if (needs_update) {
    const auto updated = UpdateStoredAttributes(file_system, file, {.dos_attributes = attributes});
    if (!updated) return Fail(ToStatus(updated));
  }
  // That update, and the removal of the creation marker, have advanced the change time.
  if (needs_update || action == CreateAction::kCreated) {
    info = ReadMetadata(file_system, file).map(ToFileInfo);
  }
  if (!info || has_defaults) return info;
  return AddStoredAttributes(file_system, file, "", *info);
}

Result<FileMetadata> OverwriteFile(FileSystem& file_system, const Tree& tree,
                                   const OpenOptions& options, Descriptor file,
                                   const FileMetadata& metadata) {
  if (options.dos_attributes) {
    // Overwriting must not remove these attributes (MS-FSA 2.1.5.1.2).
    const DosAttributes required = AddStoredAttributes(file_system, file, "", {}).dos_attributes &
                                   (DosAttributes::kHidden | DosAttributes::kSystem);
    if ((*options.dos_attributes & required) != required) return Fail(Status::kAccessDenied);
  }
  if (HasSetIdBit(metadata)) file_system.SetCredentials(tree.options.credentials);
  SystemResult<> truncated = file_system.TruncateFile(file, 0);
  file_system.SetCredentials(std::nullopt);
  if (truncated && options.is_created_read_only) {
    truncated = file_system.SetMode(file, metadata.mode & ~(kOwnerWriteBit | kSetIdBits));
  }
  if (!truncated) return Fail(ToStatus(truncated));
  return ReadMetadata(file_system, file);
}

// The creation of `name` failed with `error`, but may have taken effect (see entry_jobs.h). The
// name was absent under its lock, so an empty entry that looks like the requested one is its
// result.
SystemResult<Descriptor> OpenIfCreated(FileSystem& file_system, Descriptor parent,
                                       const std::string& name, bool is_directory,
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
  const auto opened =
      file_system.OpenFile(parent, name, is_directory ? OpenMode::kRead : OpenMode::kReadWrite);
  if (!opened) return Fail(std::errc::io_error);
  ScopedDescriptor descriptor(file_system, *opened);
  if (is_directory) {
    const auto entries = file_system.ListDirectory(*descriptor);
    if (!entries || !entries->empty()) {
      return Fail(entries ? std::errc::file_exists : std::errc::io_error);
    }
  }
  return descriptor.Release();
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
  file_system.SetCredentials(tree.options.credentials);
  const Descriptor parent = *location.parent.descriptor;
  const std::string name = location.GetName();
  const bool is_directory = options.kind == FileKind::kDirectory;
  const std::uint32_t mode = (location.parent.metadata.mode & 0777) | 0700;
  const std::uint32_t file_mask = 0111 | (options.is_created_read_only ? kOwnerWriteBit : 0);
  auto opened = is_directory
                    ? file_system.CreateDirectory(parent, name, mode).and_then([&] {
                        return file_system.OpenFile(parent, name, OpenMode::kRead);
                      })
                    : file_system.CreateFile(parent, name, (mode & ~file_mask) | kCreationMarker);
  if (!opened) opened = OpenIfCreated(file_system, parent, name, is_directory, opened.error());
  if (!opened) return Fail(opened.error());
  location.descriptor = OwnedDescriptor(closer, *opened);
  const auto metadata = file_system.GetMetadata(*opened);
  if (!metadata) return Fail(std::errc::io_error);  // Any other error denies that the entry exists.
  location.metadata = *metadata;
  return {};
}

Result<FileInfo> PrepareNewFile(FileSystem& file_system, const OpenOptions& options,
                                const Location& location) {
  const Descriptor file = *location.descriptor;
  const SystemResult<> completed =
      IsDirectory(*location.metadata)
          ? SyncDirectory(file_system, *location.parent.descriptor)
          : file_system.SetMode(file, location.metadata->mode & ~kCreationMarker);
  if (!completed) return Fail(ToStatus(completed));
  return ApplyDosAttributes(file_system, options, file, CreateAction::kCreated, *location.metadata);
}

Result<FileInfo> PrepareExistingFile(FileSystem& file_system, const Tree& tree,
                                     const OpenOptions& options, const Location& location,
                                     bool follows_rename) {
  const Descriptor file = *location.descriptor;
  auto metadata =
      follows_rename ? ReadMetadata(file_system, file) : VerifyName(file_system, location);
  if (metadata && IsTruncating(options.disposition)) {
    metadata = OverwriteFile(file_system, tree, options, file, *metadata);
  }
  if (!metadata) return Fail(metadata.error());
  return ApplyDosAttributes(file_system, options, file,
                            GetActionOnExistingFile(options.disposition), *metadata);
}

}  // namespace godwit::files
