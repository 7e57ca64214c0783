#include "file_store/open_jobs.h"

#include "file_store/access_rules.h"
#include "file_store/client_attributes.h"
#include "file_store/stream_format.h"
#include "files/open/open_rules.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using std::errc;

std::string GetNameInParent(const Location& location) {
  return location.is_root ? "." : location.GetName();
}

// The lookup found a file of another type, or none, or the file has been removed since.
Status ToLookupStatus(errc error) {
  const bool is_race = IsRemovalError(error) || error == errc::is_a_directory ||
                       error == errc::too_many_symbolic_link_levels;
  return is_race ? Status::kRetry : ToStatus(error);
}

bool IsSameKind(const FileMetadata& current, const FileMetadata& earlier) {
  return IsSameFile(current, earlier) && current.type == earlier.type;
}

// Each change of the permissions or attributes advances the change time, except on storage whose
// hosts set that time by their own clocks. HasSameDescriptor covers that for the access check.
bool HasSameAttributes(const FileMetadata& current, const FileMetadata& earlier) {
  return current.change_time == earlier.change_time && current.mode == earlier.mode &&
         current.uid == earlier.uid && current.gid == earlier.gid;
}

}  // namespace

// The kernel applies the user's quota and the storage's own ACLs. Its POSIX permissions can be
// narrower than a stored descriptor, and it does not know who owns root's files.
SystemResult<Descriptor> OpenAsUser(FileSystem& file_system, const Tree& tree, OpenMode mode,
                                    const Location& location, Descriptor base,
                                    const std::string& name) {
  const auto open_entry = [&] {
    return file_system.OpenFile(base, name, mode, tree.root->io_mode);
  };
  const bool is_stored = location.permissions.value().is_stored;
  if (mode == OpenMode::kPath || (mode == OpenMode::kRead && is_stored)) return open_entry();
  file_system.SetCredentials(tree.options.credentials);
  const auto opened = open_entry();
  file_system.SetCredentials(std::nullopt);
  const bool may_have_other_right =
      is_stored || location.parent.permissions.value().is_stored || CanOverridePosix(tree);
  return opened == Fail(errc::permission_denied) && may_have_other_right ? open_entry() : opened;
}

Status VerifyName(FileSystem& file_system, const Location& location) {
  const auto current =
      file_system.GetMetadataAt(*location.parent.descriptor, GetNameInParent(location));
  if (!current) return ToLookupStatus(current.error());
  return IsSameKind(*current, *location.metadata) ? Status::kSuccess : Status::kRetry;
}

Result<bool> RefreshLocation(FileSystem& file_system, DescriptorCloser& closer, const Tree& tree,
                             OpenMode mode, bool rereads_descriptor, Location& location) {
  if (!location.descriptor.IsOpen()) {
    const auto opened = OpenAsUser(file_system, tree, mode, location, *location.parent.descriptor,
                                   GetNameInParent(location));
    // A refusal can concern a file that has taken the name.
    if (!opened && VerifyName(file_system, location) == Status::kRetry) return Fail(Status::kRetry);
    if (!opened) return Fail(ToLookupStatus(opened.error()));
    location.descriptor = OwnedDescriptor(closer, *opened);
  }
  const Descriptor file = *location.descriptor;
  const auto metadata = file_system.GetMetadata(file);
  if (!metadata) return Fail(ToLookupStatus(metadata.error()));
  if (!IsSameKind(*metadata, *location.metadata)) return Fail(Status::kRetry);
  const bool is_unchanged =
      HasSameAttributes(*metadata, *location.metadata) &&
      (!rereads_descriptor ||
       HasSameDescriptor(file_system, file, *metadata, location.permissions.value()));
  location.metadata = *metadata;
  if (is_unchanged) return false;

  const auto keys = ExtendedAttributes::List(file_system, file, "", *metadata);
  auto permissions = keys.and_then(ReadPermissions);
  if (!permissions) return Fail(ToLookupStatus(permissions.error()));
  const auto attributes = ReadStoredAttributes(*keys);
  if (!attributes) return Fail(ToLookupStatus(attributes.error()));
  location.permissions = *std::move(permissions);
  location.attributes = *attributes;
  return true;
}

Status PrepareOverwrite(FileSystem& file_system, const Tree& tree, const OpenOptions& options,
                        Location& location) {
  const Descriptor file = *location.descriptor;
  // Overwriting must not remove these attributes (MS-FSA 2.1.5.1.2).
  const DosAttributes required =
      ToFileInfo(*location.metadata, *location.attributes).dos_attributes &
      (DosAttributes::kHidden | DosAttributes::kSystem);
  if ((options.dos_attributes.value_or(required) & required) != required)
    return Status::kAccessDenied;
  // The storage can refuse the attributes, so they precede the loss of the data.
  if (!options.client_attributes.empty()) {
    const SystemResult<> written =
        ExtendedAttributes::List(file_system, file).and_then([&](const ExtendedAttributes& keys) {
          return WriteClientAttributes(keys, options.client_attributes);
        });
    if (!written) return ToStatus(written);
  }
  FileInfo modified = ToFileInfo(*location.metadata, *location.attributes);
  modified.dos_attributes = modified.dos_attributes | DosAttributes::kArchive;
  if (const auto update = GetAttributeUpdate(options, modified)) {
    const auto keys = ExtendedAttributes::List(file_system, file);
    if (!keys) return ToStatus(keys);
    const auto value = ApplyAttributes(*keys, *update);
    if (!value) return value.error();
    location.metadata = value->metadata;
    location.attributes = value->attributes;
  }

  if (const auto cleared = ClearExplicitTime(file_system, tree.root->mount.info, file); !cleared)
    return ToStatus(cleared);
  location.attributes->explicit_time.reset();
  return Status::kSuccess;
}

Status RemoveContent(FileSystem& file_system, const Tree& tree, Location& location) {
  const Descriptor file = *location.descriptor;
  if (HasSetIdBit(*location.metadata)) file_system.SetCredentials(tree.options.credentials);
  const SystemResult<> truncated = file_system.TruncateFile(file, 0);
  file_system.SetCredentials(std::nullopt);
  const auto emptied =
      truncated
          .and_then(
              [&] { return ExtendedAttributes::List(file_system, file, "", *location.metadata); })
          .and_then(RemoveAllStreams)
          .and_then([&] { return file_system.GetMetadata(file); });
  if (emptied) location.metadata = *emptied;
  // Any other error would deny that the file has been emptied.
  return truncated && !emptied ? Status::kUnexpectedIoError : ToStatus(emptied);
}

// On full storage these two let the open succeed, so that the user can shorten the file.
void StoreCreationTime(FileSystem& file_system, Location& location) {
  const FileInfo info = ToFileInfo(*location.metadata, *location.attributes);
  const auto keys =
      ExtendedAttributes::List(file_system, *location.descriptor, "", *location.metadata);
  if (!keys || !IsCreationTimeDerived(*location.metadata, *location.attributes)) return;
  if (const auto value = ApplyAttributes(*keys, {.creation_time = info.creation_time})) {
    location.metadata = value->metadata;
    location.attributes = value->attributes;
  }
}

Status StartModificationTracking(FileSystem& file_system, Location& location) {
  if (!TrackModifications(file_system, *location.descriptor, *location.metadata))
    return Status::kSuccess;
  const auto metadata = file_system.GetMetadata(*location.descriptor);
  if (metadata) location.metadata = *metadata;
  return ToStatus(metadata);
}

Result<EntryValue> ApplyAttributes(const ExtendedAttributes& file, const AttributeUpdate& update,
                                   bool is_new_file) {
  auto attributes = UpdateStoredAttributes(file, update, is_new_file);
  if (attributes == Fail(errc::operation_not_supported)) {
    attributes = IsDirectory(file.GetMetadata())
                     ? ReadStoredAttributes(file)
                     : UpdateStoredAttributes(file, {.is_read_only = update.is_read_only});
  }
  if (!attributes) return Fail(ToStatus(attributes));
  const auto metadata = file.GetFileSystem().GetMetadata(file.GetFile());
  if (!metadata) return Fail(ToStatus(metadata));
  return EntryValue{.metadata = *metadata, .attributes = *attributes};
}

}  // namespace godwit::files
