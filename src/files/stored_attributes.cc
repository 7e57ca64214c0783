#include "files/stored_attributes.h"

#include "godwit/proto/files.pb.h"

namespace godwit::files {
namespace {

constexpr char kAttributeKey[] = "user.godwit.attributes";

std::int64_t ToNanoseconds(WallTime time) { return time.time_since_epoch().count(); }

SystemResult<> WriteValue(FileSystem& file_system, Descriptor file, const FileMetadata& metadata,
                          std::string_view value) {
  const auto write_value = [&] {
    return file_system.WriteExtendedAttribute(file, "", kAttributeKey, value);
  };
  SystemResult<> result = write_value();
  // A daemon that does not run as root needs the write permission.
  if (result == Fail(std::errc::permission_denied) && IsReadOnly(metadata)) {
    result = file_system.SetMode(file, metadata.mode | kOwnerWriteBit).and_then(write_value);
    if (auto restored = file_system.SetMode(file, metadata.mode); !restored) return restored;
  }
  return result == Fail(std::errc::operation_not_supported) ? SystemResult<>() : result;
}

}  // namespace

FileInfo AddStoredAttributes(FileSystem& file_system, Descriptor directory, const std::string& name,
                             FileInfo info) {
  const auto value = file_system.ReadExtendedAttribute(directory, name, kAttributeKey);
  proto::StoredAttributes stored;
  if (!value || !stored.ParseFromString(*value)) return info;
  info.creation_time = WallTime(Duration(stored.creation_time()));
  info.dos_attributes = ToDosAttributes(stored.dos_attributes());
  if (!info.is_directory && ToNanoseconds(info.modification_time) != stored.modification_time()) {
    info.dos_attributes = info.dos_attributes | DosAttributes::kArchive;
  }
  return info;
}

SystemResult<> UpdateStoredAttributes(FileSystem& file_system, Descriptor file,
                                      const AttributeUpdate& update) {
  if (!update.creation_time && !update.dos_attributes) return {};
  const auto metadata = file_system.GetMetadata(file);
  if (!metadata) return Fail(metadata.error());
  const FileInfo current = AddStoredAttributes(file_system, file, "", ToFileInfo(*metadata));
  const WallTime creation_time = update.creation_time.value_or(current.creation_time);
  const DosAttributes attributes = update.dos_attributes.value_or(current.dos_attributes);
  if (creation_time == current.creation_time && attributes == current.dos_attributes) return {};

  proto::StoredAttributes stored;
  stored.set_dos_attributes(ToInteger(attributes));
  stored.set_creation_time(ToNanoseconds(creation_time));
  stored.set_modification_time(ToNanoseconds(current.modification_time));
  return WriteValue(file_system, file, *metadata, stored.SerializeAsString());
}

}  // namespace godwit::files
