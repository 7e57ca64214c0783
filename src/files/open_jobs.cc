#include "files/open_jobs.h"

#include "files/durability.h"
#include "files/open_rules.h"
#include "files/stored_attributes.h"

namespace godwit::files {
namespace {

Result<FileInfo> ApplyDosAttributes(FileSystem& file_system, const OpenOptions& options,
                                    Descriptor file, CreateAction action, const FileInfo& info) {
  if (!options.dos_attributes) return info;
  const DosAttributes attributes = *options.dos_attributes | info.dos_attributes;
  if (action == CreateAction::kCreated && attributes == info.dos_attributes) return info;
  if (action != CreateAction::kOpened) {
    const auto updated = UpdateStoredAttributes(file_system, file, {.dos_attributes = attributes});
    if (!updated) return Fail(ToStatus(updated));
  }
  return AddStoredAttributes(file_system, file, "", info);
}

Result<FileMetadata> ReadMetadata(FileSystem& file_system, Descriptor file) {
  return file_system.GetMetadata(file).map_error([](std::errc error) { return ToStatus(error); });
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

SystemResult<> ClearCreationMarker(FileSystem& file_system, const Tree& tree,
                                   const Location& location) {
  if (IsDirectory(*location.metadata)) {
    if (auto synced = SyncName(file_system, tree, location); !synced) return synced;
  }
  return file_system.SetMode(*location.descriptor, location.metadata->mode & ~kCreationMarker);
}

}  // namespace

Result<FileMetadata> VerifyName(FileSystem& file_system, const Location& location) {
  const auto current = file_system.GetMetadataAt(*location.parent.descriptor,
                                                 location.is_root ? "." : location.GetName());
  if (current && GetIdentity(*current) == GetIdentity(*location.metadata)) return *current;
  if (current || current.error() == std::errc::no_such_file_or_directory) {
    return Fail(Status::kRetry);
  }
  return Fail(ToStatus(current));
}

SystemResult<> CreateEntry(FileSystem& file_system, DescriptorCloser& closer, const Tree& tree,
                           const OpenOptions& options, Location& location) {
  file_system.SetCredentials(tree.options.credentials);
  const Descriptor parent = *location.parent.descriptor;
  const std::string name = location.GetName();
  const std::uint32_t mode = (location.parent.metadata.mode & 0777) | 0700 | kCreationMarker;
  const std::uint32_t file_mask = 0111 | (options.is_created_read_only ? kOwnerWriteBit : 0);
  const auto opened = options.kind == FileKind::kDirectory
                          ? file_system.CreateDirectory(parent, name, mode).and_then([&] {
                              return file_system.OpenFile(parent, name, OpenMode::kRead);
                            })
                          : file_system.CreateFile(parent, name, mode & ~file_mask);
  if (!opened) return Fail(opened.error());
  location.descriptor = OwnedDescriptor(closer, *opened);
  return file_system.GetMetadata(*opened).map(
      [&](const FileMetadata& metadata) { location.metadata = metadata; });
}

Result<FileInfo> PrepareNewFile(FileSystem& file_system, const Tree& tree,
                                const OpenOptions& options, const Location& location) {
  const SystemResult<> cleared = ClearCreationMarker(file_system, tree, location);
  if (!cleared) return Fail(ToStatus(cleared));
  return ApplyDosAttributes(file_system, options, *location.descriptor, CreateAction::kCreated,
                            ToFileInfo(*location.metadata));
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
                            GetActionOnExistingFile(options.disposition), ToFileInfo(*metadata));
}

}  // namespace godwit::files
