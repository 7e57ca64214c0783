#include "file_store/extended_attributes.h"

#include <algorithm>

#include "file_store/metadata.h"

namespace godwit::files {

SystemResult<ExtendedAttributes> ExtendedAttributes::List(FileSystem& file_system,
                                                          Descriptor directory, std::string name,
                                                          const FileMetadata& metadata) {
  ExtendedAttributes attributes(file_system, directory, std::move(name), metadata);
  if (!IsDirectory(metadata) && metadata.type != FileType::kRegular) return attributes;
  auto keys = file_system.ListExtendedAttributes(directory, attributes.name_);
  if (keys == Fail(std::errc::operation_not_supported)) {
    return attributes.ProbeKeys().map([&] { return std::move(attributes); });
  }
  if (!keys) return Fail(keys.error());
  attributes.keys_ = *std::move(keys);
  return attributes;
}

SystemResult<ExtendedAttributes> ExtendedAttributes::List(FileSystem& file_system,
                                                          Descriptor file) {
  return ExtendedAttributes(file_system, file, "", {}).ListAgain();
}

ExtendedAttributes ExtendedAttributes::AssumeKeys(FileSystem& file_system, Descriptor file,
                                                  const FileMetadata& metadata,
                                                  std::vector<std::string> keys) {
  ExtendedAttributes attributes(file_system, file, "", metadata);
  attributes.keys_ = std::move(keys);
  return attributes;
}

SystemResult<ExtendedAttributes> ExtendedAttributes::ListAgain() const {
  const auto metadata = name_.empty() ? file_system_->GetMetadata(directory_)
                                      : file_system_->GetMetadataAt(directory_, name_);
  if (!metadata) return Fail(metadata.error());
  return List(*file_system_, directory_, name_, *metadata);
}

SystemResult<ScopedDescriptor> ExtendedAttributes::OpenFile() const {
  return file_system_->OpenFile(directory_, name_, OpenMode::kPath).map([&](Descriptor file) {
    return ScopedDescriptor(*file_system_, file);
  });
}

// Storage can have attributes that it cannot list.
SystemResult<> ExtendedAttributes::ProbeKeys() {
  can_list_keys_ = false;
  for (const char* key :
       {kNtaclKey, kUnprivilegedNtaclKey, kSeparateSignatureKey, kAccessAclKey, kDefaultAclKey,
        kDosAttributeKey, kArchivedTimeKey, kCacheOwnersKey, kFirstFormatKey}) {
    const auto value = file_system_->ReadExtendedAttribute(directory_, name_, key);
    if (value || value.error() == std::errc::permission_denied) {
      keys_.emplace_back(key);
    } else if (value.error() != std::errc::no_message_available &&
               value.error() != std::errc::operation_not_supported) {
      return Fail(value.error());
    }
  }
  return {};
}

bool ExtendedAttributes::HasKey(std::string_view key) const {
  return std::ranges::find(keys_, key) != keys_.end();
}

SystemResult<std::optional<std::string>> ExtendedAttributes::ReadValue(const char* key) const {
  if (!HasKey(key)) return std::nullopt;
  auto value = file_system_->ReadExtendedAttribute(directory_, name_, key);
  if (value == Fail(std::errc::no_message_available)) return std::nullopt;
  return value;
}

// Removing a key that never exists runs the same checks as a write, and changes nothing.
bool ExtendedAttributes::CanWriteSecurityNamespace() const {
  return file_system_->RemoveExtendedAttribute(directory_, name_, "security.godwit.absent") ==
         Fail(std::errc::no_message_available);
}

// A daemon that does not run as root needs the owner's write bit.
SystemResult<> ExtendedAttributes::RunWithWritePermission(const auto& change) const {
  const SystemResult<> result = change();
  if (result != Fail(std::errc::permission_denied) || (metadata_.mode & kOwnerWriteBit) != 0) {
    return result;
  }
  return file_system_->SetMode(directory_, metadata_.mode | kOwnerWriteBit).and_then([&] {
    const SystemResult<> repeated = change();
    return file_system_->SetMode(directory_, metadata_.mode).and_then([&] { return repeated; });
  });
}

SystemResult<> ExtendedAttributes::WriteValue(const char* key, std::string_view value) const {
  return RunWithWritePermission(
      [&] { return file_system_->WriteExtendedAttribute(directory_, "", key, value); });
}

SystemResult<> ExtendedAttributes::RemoveValue(const char* key) const {
  if (!HasKey(key)) return {};
  const SystemResult<> removed = RunWithWritePermission(
      [&] { return file_system_->RemoveExtendedAttribute(directory_, "", key); });
  return removed == Fail(std::errc::no_message_available) ? SystemResult<>() : removed;
}

}  // namespace godwit::files
