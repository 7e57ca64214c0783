#include "file_store/stored_attributes.h"

#include <limits>

#include "base/file_time.h"
#include "base/wire_structure.h"
#include "file_store/names.h"
#include "file_store/stream_format.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {
namespace {

constexpr std::uint32_t kReadOnlyBit = 0x1;
constexpr std::uint32_t kDirectoryBit = 0x10;
constexpr std::uint32_t kNormalBit = 0x80;  // Means that no other is set.
// An archived time that equals no modification time.
constexpr std::uint64_t kNoArchivedTime = std::numeric_limits<std::uint64_t>::max();

// A daemon that does not run as root cannot read the attributes of a file that it cannot read, but
// must list it.
SystemResult<std::optional<std::string>> ReadIfPermitted(const ExtendedAttributes& file,
                                                         const char* key) {
  auto value = file.ReadValue(key);
  if (value == Fail(std::errc::permission_denied)) return std::nullopt;
  return value;
}

void AddFirstFormat(const std::string& value, StoredAttributes& attributes) {
  proto::StoredAttributes message;
  if (!message.ParseFromString(value)) return;
  const std::uint32_t read_only_bit =
      attributes.value ? attributes.value->attributes & kReadOnlyBit : 0;
  attributes.value = {message.dos_attributes() | read_only_bit,
                      ToWindowsTime(WallTime(Duration(message.creation_time())))};
  attributes.archived_time = ToWindowsTime(WallTime(Duration(message.modification_time())));
}

// Keeps the bits of `previous` that FileInfo does not have.
SystemResult<StoredAttributes> WriteAttributes(const ExtendedAttributes& file,
                                               const StoredAttributes& previous,
                                               const FileInfo& info) {
  constexpr std::uint32_t kKnownBits = ToInteger(DosAttributes::kAll) | kReadOnlyBit | kNormalBit;
  const access::DosAttribute value{
      .attributes = (previous.value ? previous.value->attributes & ~kKnownBits : 0) |
                    ToInteger(info.dos_attributes) | (info.is_read_only ? kReadOnlyBit : 0) |
                    (info.is_directory ? kDirectoryBit : 0),
      .creation_time = ToWindowsTime(info.creation_time),
      .generation = previous.value ? previous.value->generation : 0};
  const Le64 modification_time = ToWindowsTime(info.modification_time);
  // In this order, a lack of space for either value leaves the visible attributes unchanged.
  SystemResult<> written_time;
  if (IsArchived(info))
    written_time = file.WriteValue(kArchivedTimeKey, GetBytes(modification_time));
  return written_time
      .and_then(
          [&] { return file.WriteValue(kDosAttributeKey, access::EncodeDosAttribute(value)); })
      .and_then(
          [&] { return IsArchived(info) ? SystemResult<>() : file.RemoveValue(kArchivedTimeKey); })
      .and_then([&] { return file.RemoveValue(kFirstFormatKey); })
      .map([&] {
        StoredAttributes written{.value = value,
                                 .explicit_time = previous.explicit_time,
                                 .has_read_only_mode = previous.has_read_only_mode,
                                 .has_cache_owners = previous.has_cache_owners,
                                 .has_streams = previous.has_streams};
        if (IsArchived(info)) written.archived_time = ToWindowsTime(info.modification_time);
        return written;
      });
}

// Returns true if Samba has cleared the file's archive attribute, which a write would not set
// again.
bool NeedsModificationTracking(const FileMetadata& metadata, const StoredAttributes& attributes) {
  return !attributes.archived_time && IsArchived(ToFileInfo(metadata, attributes));
}

}  // namespace

SystemResult<StoredAttributes> ReadStoredAttributes(const ExtendedAttributes& file) {
  const auto value = ReadIfPermitted(file, kDosAttributeKey);
  if (!value) return Fail(value.error());
  const auto archived_time = ReadIfPermitted(file, kArchivedTimeKey);
  if (!archived_time) return Fail(archived_time.error());
  const auto first_format = ReadIfPermitted(file, kFirstFormatKey);
  if (!first_format) return Fail(first_format.error());
  const auto explicit_time = ReadIfPermitted(file, kExplicitTimeKey);
  if (!explicit_time) return Fail(explicit_time.error());

  const FileMetadata& metadata = file.GetMetadata();
  StoredAttributes attributes{.has_read_only_mode = !IsDirectory(metadata) &&
                                                    (metadata.mode & kOwnerWriteBit) == 0 &&
                                                    !file.HasDescriptor(),
                              .has_cache_owners = file.HasKey(kCacheOwnersKey),
                              .has_streams = !GetStreamNames(file).empty()};
  if (*value) attributes.value = access::DecodeDosAttribute(**value);
  if (*archived_time) attributes.archived_time = ReadStructure<Le64>(**archived_time);
  if (*explicit_time) attributes.explicit_time = DecodeExplicitTime(**explicit_time);
  if (*first_format) AddFirstFormat(**first_format, attributes);
  return attributes;
}

FileInfo ToFileInfo(const FileMetadata& metadata, const StoredAttributes& attributes) {
  FileInfo info = ToFileInfo(metadata);
  info.is_read_only = attributes.has_read_only_mode;
  if (attributes.explicit_time)
    info.modification_time = attributes.explicit_time->CorrectTime(metadata);
  if (!attributes.value) return info;
  info.is_read_only |= (attributes.value->attributes & kReadOnlyBit) != 0;
  info.dos_attributes = ToDosAttributes(attributes.value->attributes);
  info.generation = attributes.value->generation;
  if (attributes.value->creation_time != 0) {
    info.creation_time = FromWindowsTime(attributes.value->creation_time);
  }
  if (!info.is_directory && attributes.archived_time &&
      attributes.archived_time != ToWindowsTime(info.modification_time)) {
    info.dos_attributes = info.dos_attributes | DosAttributes::kArchive;
  }
  return info;
}

SystemResult<FileInfo> ReadFileInfo(const ExtendedAttributes& file) {
  return ReadStoredAttributes(file).map(
      [&](const StoredAttributes& stored) { return ToFileInfo(file.GetMetadata(), stored); });
}

records::RecordKey GetAttributeLockKey(records::RecordKey file_key) {
  // No directory has this name.
  const locking::NameHash hash{HashName("/", file_key.inode)};
  return records::MakeNameKey(file_key.file_system_id, file_key.inode, hash);
}

bool ChangesStoredAttributes(const AttributeUpdate& update) {
  return update.is_read_only.has_value() || update.creation_time || update.dos_attributes ||
         update.is_sparse.has_value();
}

SystemResult<StoredAttributes> UpdateStoredAttributes(const ExtendedAttributes& file,
                                                      const AttributeUpdate& update,
                                                      bool is_new_file) {
  const auto stored = ReadStoredAttributes(file);
  if (!stored) return Fail(stored.error());
  const FileMetadata& metadata = file.GetMetadata();
  const FileInfo current = ToFileInfo(metadata, *stored);
  FileInfo info = current;
  info.is_read_only = update.is_read_only.value_or(current.is_read_only);
  info.creation_time = update.creation_time.value_or(current.creation_time);
  info.dos_attributes = SetSparse(update.dos_attributes.value_or(current.dos_attributes),
                                  update.is_sparse.value_or(IsSparse(current.dos_attributes)));
  const bool is_mode_sufficient =
      info.dos_attributes == current.dos_attributes &&
      ToWindowsTime(info.creation_time) == ToWindowsTime(current.creation_time);
  // A creation time that is not stored can follow the modification time, so an equal one is stored.
  if (is_mode_sufficient && info.is_read_only == current.is_read_only &&
      ((stored->value && stored->value->creation_time != 0) || !update.creation_time)) {
    return stored;
  }

  StoredAttributes previous = *stored;
  if (is_new_file && metadata.birth_time == WallTime{})
    previous.value = {.generation = ToWindowsTime(metadata.change_time)};
  auto result = WriteAttributes(file, previous, info);
  bool needs_read_only_mode = stored->has_read_only_mode && info.is_read_only;
  if (result == Fail(std::errc::operation_not_supported) && is_mode_sufficient &&
      !(info.is_directory && info.is_read_only)) {
    needs_read_only_mode = info.is_read_only;
    result = stored;
  }
  if (!result || needs_read_only_mode == stored->has_read_only_mode) return result;
  result->has_read_only_mode = needs_read_only_mode;
  return file.GetFileSystem().SetMode(file.GetFile(), metadata.mode ^ kOwnerWriteBit).and_then([&] {
    return result;
  });
}

SystemResult<> PreserveReadOnlyAttribute(const ExtendedAttributes& file) {
  return ReadStoredAttributes(file).and_then([&](const StoredAttributes& stored) {
    if (!stored.has_read_only_mode) return SystemResult<>();
    return WriteAttributes(file, stored, ToFileInfo(file.GetMetadata(), stored))
        .map([](const StoredAttributes&) {});
  });
}

bool IsArchived(const FileInfo& info) {
  return !info.is_directory &&
         (info.dos_attributes & DosAttributes::kArchive) == DosAttributes::kNone;
}

bool IsCreationTimeDerived(const FileMetadata& metadata, const StoredAttributes& attributes) {
  return metadata.birth_time == WallTime{} &&
         (!attributes.value || attributes.value->creation_time == 0);
}

SystemResult<bool> PreserveDerivedAttributes(const ExtendedAttributes& file) {
  const auto stored = ReadStoredAttributes(file);
  if (!stored) return Fail(stored.error());
  const FileInfo info = ToFileInfo(file.GetMetadata(), *stored);
  // This stores the archive attribute too. Full storage must still allow a file to be shortened.
  if (IsCreationTimeDerived(file.GetMetadata(), *stored) && WriteAttributes(file, *stored, info))
    return true;
  if (IsArchived(info) || stored->archived_time.value_or(kNoArchivedTime) == kNoArchivedTime)
    return false;
  return file.WriteValue(kArchivedTimeKey, GetBytes(Le64(kNoArchivedTime))).map([] {
    return true;
  });
}

SystemResult<bool> SetArchiveAttribute(const ExtendedAttributes& file) {
  return ReadFileInfo(file).and_then([&](const FileInfo& info) -> SystemResult<bool> {
    if (!IsArchived(info)) return false;
    return file.WriteValue(kArchivedTimeKey, GetBytes(Le64(kNoArchivedTime))).map([] {
      return true;
    });
  });
}

SystemResult<bool> SetTrackedArchiveAttribute(FileSystem& file_system, Descriptor file) {
  const auto time = file_system.ReadExtendedAttribute(file, "", kArchivedTimeKey);
  if (time == Fail(std::errc::no_message_available) ||
      time == Fail(std::errc::operation_not_supported) ||
      time == Fail(std::errc::permission_denied)) {
    return false;
  }
  if (!time) return Fail(time.error());
  const Le64 new_time = kNoArchivedTime;
  if (*time == GetBytes(new_time)) return false;
  return file_system.WriteExtendedAttribute(file, "", kArchivedTimeKey, GetBytes(new_time)).map([] {
    return true;
  });
}

bool DependsOnModificationTime(const FileMetadata& metadata, const StoredAttributes& attributes) {
  return IsCreationTimeDerived(metadata, attributes) ||
         NeedsModificationTracking(metadata, attributes);
}

SystemResult<> PrepareDataChange(const ExtendedAttributes& file) {
  const FileMetadata& metadata = file.GetMetadata();
  return ReadStoredAttributes(file).and_then([&](const StoredAttributes& stored) -> SystemResult<> {
    // This stores the archived time too.
    if (IsCreationTimeDerived(metadata, stored))
      return WriteAttributes(file, stored, ToFileInfo(metadata, stored)).map([](const auto&) {});
    if (!NeedsModificationTracking(metadata, stored)) return {};
    return file.WriteValue(kArchivedTimeKey,
                           GetBytes(Le64(ToWindowsTime(metadata.modification_time))));
  });
}

}  // namespace godwit::files
