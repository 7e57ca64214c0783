#include "file_store/extended_attributes.h"

#include <algorithm>
#include <array>

#include "effects/concurrent_calls.h"
#include "file_store/explicit_time.h"
#include "file_store/metadata.h"

namespace godwit::files {
namespace {

// The keys of a KeySet.
constexpr std::array kLookupKeys = {kNtaclKey,       kUnprivilegedNtaclKey, kAccessAclKey,
                                    kDefaultAclKey,  kDosAttributeKey,      kArchivedTimeKey,
                                    kExplicitTimeKey};

constexpr std::array kProbedKeys = {kNtaclKey,        kUnprivilegedNtaclKey, kSeparateSignatureKey,
                                    kAccessAclKey,    kDefaultAclKey,        kDosAttributeKey,
                                    kArchivedTimeKey, kCacheOwnersKey,       kFirstFormatKey};

// Linux lists at most 64 KiB of keys. The rest is for the daemon's own.
constexpr std::size_t kMaxClientKeyListSize = kMaxExtendedAttributeSize - 2048;

bool IsAbsent(const SystemResult<std::string>& value) {
  return value == Fail(std::errc::no_message_available) ||
         value == Fail(std::errc::operation_not_supported);
}

}  // namespace

SystemResult<ExtendedAttributes> ExtendedAttributes::List(FileSystem& file_system,
                                                          Descriptor directory, std::string name,
                                                          const FileMetadata& metadata) {
  ExtendedAttributes attributes(file_system, directory, std::move(name), metadata);
  if (!IsDirectory(metadata) && metadata.type != FileType::kRegular) return attributes;
  return attributes.SetKeys(file_system.ListExtendedAttributes(directory, attributes.name_))
      .map([&] { return std::move(attributes); });
}

SystemResult<ExtendedAttributes> ExtendedAttributes::Prefetch(FileSystem& file_system,
                                                              Descriptor file,
                                                              KeySet expected_keys) {
  const auto earlier = file_system.GetMetadata(file, Coherence::kSkipped);
  if (!earlier) return Fail(earlier.error());
  if (!IsDirectory(*earlier) && earlier->type != FileType::kRegular) return List(file_system, file);

  ExtendedAttributes attributes(file_system, file, "", {});
  attributes.AddUnreadValues(expected_keys);
  SystemResult<FileMetadata> metadata;
  SystemResult<std::vector<std::string>> keys;
  file_system.RunConcurrently(2 + attributes.values_.size(),
                              [&](FileSystem& own, std::size_t index) {
                                if (index == 0) {
                                  metadata = own.GetMetadata(file);
                                } else if (index == 1) {
                                  keys = own.ListExtendedAttributes(file, "");
                                } else {
                                  attributes.FetchValue(own, attributes.values_[index - 2]);
                                }
                              });
  if (!metadata) return Fail(metadata.error());
  // An open relies on the change time, so no value may be older than that.
  if (metadata->change_time != earlier->change_time) return List(file_system, file, "", *metadata);
  attributes.metadata_ = *metadata;
  if (const auto set = attributes.SetKeys(std::move(keys)); !set) return Fail(set.error());

  const std::size_t read_count = attributes.values_.size();
  attributes.AddUnreadValues(attributes.GetKeySet() & ~expected_keys);
  file_system.RunConcurrently(attributes.values_.size() - read_count,
                              [&](FileSystem& own, std::size_t index) {
                                attributes.FetchValue(own, attributes.values_[read_count + index]);
                              });
  return attributes;
}

SystemResult<ExtendedAttributes> ExtendedAttributes::List(FileSystem& file_system,
                                                          Descriptor file) {
  return ExtendedAttributes(file_system, file, "", {}).ListAgain();
}

SystemResult<ExtendedAttributes> ExtendedAttributes::PrefetchInfo(FileSystem& file_system,
                                                                  Descriptor file) {
  const auto earlier = file_system.GetMetadata(file, Coherence::kSkipped);
  auto [metadata, keys, value] = CallConcurrently(
      file_system, [file](FileSystem& own) { return own.GetMetadata(file); },
      [file](FileSystem& own) { return own.ListExtendedAttributes(file, ""); },
      [file](FileSystem& own) { return own.ReadExtendedAttribute(file, "", kDosAttributeKey); });
  if (!metadata) return Fail(metadata.error());
  ExtendedAttributes attributes(file_system, file, "", *metadata);
  if (!IsDirectory(*metadata) && metadata->type != FileType::kRegular) return attributes;
  // A creation time is stored before the first write, so its absence must be as recent as that.
  if (!value && earlier.map(&FileMetadata::change_time) != metadata->change_time)
    return List(file_system, file, "", *metadata);
  attributes.values_.push_back({kDosAttributeKey, std::move(value)});
  return attributes.SetKeys(std::move(keys)).map([&] { return std::move(attributes); });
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

SystemResult<> ExtendedAttributes::SetKeys(SystemResult<std::vector<std::string>> keys) {
  if (keys == Fail(std::errc::operation_not_supported) ||
      keys == Fail(std::errc::argument_list_too_long)) {
    return ProbeKeys();
  }
  return keys.map([this](std::vector<std::string>& listed) { keys_ = std::move(listed); });
}

KeySet ExtendedAttributes::GetKeySet() const {
  unsigned keys = 0;
  for (std::size_t index = 0; index < kLookupKeys.size(); ++index)
    keys |= HasKey(kLookupKeys[index]) ? 1U << index : 0;
  return static_cast<KeySet>(keys);
}

void ExtendedAttributes::AddUnreadValues(KeySet keys) {
  for (std::size_t index = 0; index < kLookupKeys.size(); ++index) {
    if ((keys >> index & 1U) != 0) values_.push_back({kLookupKeys[index]});
  }
}

void ExtendedAttributes::FetchValue(FileSystem& file_system, Value& value) const {
  value.data = file_system.ReadExtendedAttribute(directory_, name_, value.key);
}

// Storage can have attributes that it cannot list, and a file can have too many.
SystemResult<> ExtendedAttributes::ProbeKeys() {
  can_list_keys_ = false;
  for (const char* key : kProbedKeys) {
    const auto value = file_system_->ReadExtendedAttribute(directory_, name_, key);
    if (value || value.error() == std::errc::permission_denied) {
      keys_.emplace_back(key);
    } else if (!IsAbsent(value)) {
      return Fail(value.error());
    }
  }
  return {};
}

bool ExtendedAttributes::HasKey(std::string_view key) const {
  if (can_list_keys_ || std::ranges::find(kProbedKeys, key) != kProbedKeys.end())
    return std::ranges::find(keys_, key) != keys_.end();
  // The read or the removal of the value then reports any other error.
  return !IsAbsent(
      file_system_->ReadExtendedAttribute(directory_, name_, std::string(key).c_str()));
}

SystemResult<> ExtendedAttributes::CheckNewKeys(std::span<const std::string> keys) const {
  std::size_t list_size = 0;
  for (const std::string& key : keys) list_size += HasKey(key) ? 0 : key.size() + 1;
  if (list_size == 0) return {};
  for (const std::string& key : keys_) list_size += key.size() + 1;
  if (!can_list_keys_ || list_size > kMaxClientKeyListSize)
    return Fail(std::errc::argument_list_too_long);
  return {};
}

SystemResult<std::optional<std::string>> ExtendedAttributes::ReadValue(const char* key) const {
  if (!HasKey(key)) return std::nullopt;
  const auto fetched = std::ranges::find(values_, std::string_view(key), &Value::key);
  // A key that was added during Prefetch can have been listed after its value was missed.
  auto value = fetched != values_.end() && fetched->data
                   ? fetched->data
                   : file_system_->ReadExtendedAttribute(directory_, name_, key);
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
