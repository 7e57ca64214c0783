// The extended attributes that clients set. As in Samba, "NAME" is stored as "user.NAME".

#include <algorithm>

#include <boost/algorithm/string/predicate.hpp>

#include "files/attribute_jobs.h"
#include "files/stream_format.h"

namespace godwit::files {
namespace {

constexpr std::string_view kKeyPrefix = "user.";

// A client that could set these would choose the file's permissions or attributes.
bool IsReservedKey(std::string_view key) {
  const auto has_prefix = [key](std::string_view prefix) {
    return boost::istarts_with(key, prefix);
  };
  return boost::iequals(key, kUnprivilegedNtaclKey) || boost::iequals(key, kDosAttributeKey) ||
         has_prefix(kStreamKeyPrefix) || has_prefix("user.godwit.") || has_prefix("user.SAMBA_");
}

// Clients see an attribute only if they could have set it.
bool IsClientKey(std::string_view key) {
  return key.starts_with(kKeyPrefix) && IsValidAttributeName(key.substr(kKeyPrefix.size())) &&
         !IsReservedKey(key);
}

SystemResult<std::vector<ClientAttribute>> ReadAttributes(const ExtendedAttributes& file) {
  std::vector<ClientAttribute> attributes;
  for (const std::string& key : file.GetKeys()) {
    if (!IsClientKey(key)) continue;
    auto value = file.ReadValue(key.c_str());
    if (!value) return Fail(value.error());
    if (*value && !(*value)->empty() && (*value)->size() <= kMaxClientAttributeSize)
      attributes.push_back({key.substr(kKeyPrefix.size()), **std::move(value)});
  }
  return attributes;
}

SystemResult<> WriteAttribute(const ExtendedAttributes& file, const ClientAttribute& attribute) {
  if (!file.CanListKeys()) return Fail(std::errc::operation_not_supported);
  std::string key = std::string(kKeyPrefix) + attribute.name;
  const auto stored_key = std::ranges::find_if(
      file.GetKeys(), [&](std::string_view other) { return boost::iequals(key, other); });
  if (stored_key != file.GetKeys().end() && !file.HasKey(key)) key = *stored_key;
  return attribute.value.empty() ? file.RemoveValue(key.c_str())
                                 : file.WriteValue(key.c_str(), attribute.value);
}

}  // namespace

bool IsValidAttributeName(std::string_view name) {
  const auto is_allowed = [](char character) {
    return character >= ' ' && character < '\x7F' &&
           std::string_view(R"(\/:*?"<>|,+=[];)").find(character) == std::string_view::npos;
  };
  return !name.empty() && kKeyPrefix.size() + name.size() <= kMaxExtendedAttributeKeySize &&
         std::ranges::all_of(name, is_allowed);
}

Task<Result<std::vector<ClientAttribute>>> FileService::QueryClientAttributes(Handle& handle) {
  if (!HasAny(handle.access, AccessMask::kReadExtendedAttributes))
    co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(context_->handles, handle);
  co_return co_await RunAttributeJob(*context_, handle, ReadAttributes);
}

Task<Status> FileService::SetClientAttributes(Handle& handle,
                                              std::span<const ClientAttribute> attributes,
                                              bool is_part_of_open) {
  if (handle.is_special_file ||
      (!is_part_of_open && !HasAny(handle.access, AccessMask::kWriteExtendedAttributes))) {
    co_return Status::kAccessDenied;
  }
  for (const ClientAttribute& attribute : attributes) {
    if (!IsClientKey(std::string(kKeyPrefix) + attribute.name)) co_return Status::kAccessDenied;
  }
  const HandleTable::Call call(context_->handles, handle);
  const records::ScopedLock lock = co_await LockAttributes(*context_, handle);
  // One job each, so that a long list holds no storage thread, and sees its own earlier names.
  Result<void> written;
  for (const ClientAttribute& attribute : attributes) {
    written = co_await RunAttributeChange(*context_, handle, [&](const ExtendedAttributes& file) {
      return WriteAttribute(file, attribute);
    });
    if (!written) break;
  }
  co_await ReportModification(*context_, handle, notification::Filter::kExtendedAttributes);
  co_return written ? Status::kSuccess : written.error();
}

Task<Result<bool>> FileService::HasExtendedAttributes(const Tree& tree) {
  const JobKey key = MakeFileJobKey(tree.options.file_system_id, tree.root->inode);
  co_return co_await context_->storage.Run(key, JobLength::kShort, [&](FileSystem& file_system) {
    const Descriptor root = *tree.root->descriptor;
    const auto unsupported = Fail(std::errc::operation_not_supported);
    return file_system.ListExtendedAttributes(root, "") != unsupported &&
           file_system.ReadExtendedAttribute(root, "", kDosAttributeKey) != unsupported;
  });
}

}  // namespace godwit::files
