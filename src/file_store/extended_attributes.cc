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

ExpectedKeys ListKeys(KeySet keys) {
  ExpectedKeys listed;
  for (std::size_t index = 0; index < kLookupKeys.size(); ++index) {
    if ((keys >> index & 1U) != 0) listed.push_back(kLookupKeys[index]);
  }
  return listed;
}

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

SystemResult<ExtendedAttributes> ExtendedAttributes::Fetch(FileSystem& file_system, Descriptor file,
                                                           const ExpectedKeys& expected_keys,
                                                           ReadOrder order) {
  const auto earlier = file_system.GetMetadata(file, Coherence::kSkipped);
  if (!earlier) return Fail(earlier.error());
  // A cache would answer the other calls before that of the metadata has invalidated it.
  if (earlier->has_cached_attributes ||
      (!IsDirectory(*earlier) && earlier->type != FileType::kRegular)) {
    return List(file_system, file);
  }

  ExtendedAttributes attributes(file_system, file, "", {});
  for (const char* key : expected_keys) attributes.values_.push_back({key});
  SystemResult<FileMetadata> metadata;
  SystemResult<std::vector<std::string>> keys;
  const auto run_call = [&](FileSystem& own, std::size_t index) {
    if (index < expected_keys.size()) {
      attributes.FetchValue(own, attributes.values_[index]);
    } else if (index == expected_keys.size()) {
      keys = own.ListExtendedAttributes(file, "");
    } else {
      metadata = own.GetMetadata(file);
    }
  };
  file_system.RunConcurrently(expected_keys.size() + 2, run_call);
  if (!metadata) return Fail(metadata.error());
  attributes.metadata_ = *metadata;
  // A creation time is stored before the first write, so its absence must be as recent as that.
  const bool may_lack_creation_time =
      !keys || std::ranges::count(*keys, std::string_view(kDosAttributeKey)) == 0;
  if (metadata->change_time != earlier->change_time) {
    if (order == ReadOrder::kMetadataFirst) {
      file_system.RunConcurrently(expected_keys.size() + 1, run_call);
    } else if (may_lack_creation_time) {
      keys = file_system.ListExtendedAttributes(file, "");
    }
  }
  return attributes.SetKeys(std::move(keys)).map([&] { return std::move(attributes); });
}

SystemResult<ExtendedAttributes> ExtendedAttributes::Prefetch(FileSystem& file_system,
                                                              Descriptor file,
                                                              KeySet expected_keys) {
  // An open relies on the change time, so no value may be older than that.
  auto attributes = Fetch(file_system, file, ListKeys(expected_keys), ReadOrder::kMetadataFirst);
  if (!attributes) return attributes;
  std::vector<Value>& values = attributes->values_;
  const std::size_t read_count = values.size();
  // Fetch has read all expected values, or none.
  if (values.empty()) expected_keys = 0;
  for (const char* key : ListKeys(attributes->GetKeySet() & ~expected_keys))
    values.push_back({key});
  file_system.RunConcurrently(values.size() - read_count, [&](FileSystem& own, std::size_t index) {
    attributes->FetchValue(own, values[read_count + index]);
  });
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

void ExtendedAttributes::DiscardValue(std::string_view key) const {
  std::erase_if(values_, [key](const Value& value) { return value.key == key; });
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
  // A key that was added during Fetch can have been listed after its value was missed.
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
  DiscardValue(key);
  return RunWithWritePermission(
      [&] { return file_system_->WriteExtendedAttribute(directory_, "", key, value); });
}

SystemResult<> ExtendedAttributes::RemoveValue(const char* key) const {
  if (!HasKey(key)) return {};
  DiscardValue(key);
  const SystemResult<> removed = RunWithWritePermission(
      [&] { return file_system_->RemoveExtendedAttribute(directory_, "", key); });
  return removed == Fail(std::errc::no_message_available) ? SystemResult<>() : removed;
}

}  // namespace godwit::files
