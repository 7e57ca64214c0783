#include "file_store/open_jobs.h"

#include "file_store/access_rules.h"
#include "file_store/client_attributes.h"
#include "file_store/stream_format.h"
#include "files/open/open_rules.h"
#include "volumes/share_roots.h"

namespace godwit::files {

using std::errc;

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

Status RemoveContent(FileSystem& file_system, const Tree& tree, bool has_streams,
                     Location& location) {
  const Descriptor file = *location.descriptor;
  if (HasSetIdBit(*location.metadata)) file_system.SetCredentials(tree.options.credentials);
  const SystemResult<> truncated = file_system.TruncateFile(file, 0);
  file_system.SetCredentials(std::nullopt);
  const auto remove_streams = [&]() -> SystemResult<> {
    if (!has_streams) return {};
    return ExtendedAttributes::List(file_system, file, "", *location.metadata)
        .and_then(RemoveAllStreams);
  };
  const auto emptied =
      truncated.and_then(remove_streams).and_then([&] { return file_system.GetMetadata(file); });
  if (emptied) location.metadata = *emptied;
  // Any other error would deny that the file has been emptied.
  return truncated && !emptied ? Status::kUnexpectedIoError : ToStatus(emptied);
}

// On full storage this lets the open succeed, so that the user can shorten the file.
void StoreCreationTime(FileSystem& file_system, Location& location) {
  if (!IsCreationTimeDerived(*location.metadata, *location.attributes)) return;
  const FileInfo info = ToFileInfo(*location.metadata, *location.attributes);
  const auto keys =
      ExtendedAttributes::List(file_system, *location.descriptor, "", *location.metadata);
  if (!keys) return;
  if (const auto value = ApplyAttributes(*keys, {.creation_time = info.creation_time})) {
    location.metadata = value->metadata;
    location.attributes = value->attributes;
  }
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
