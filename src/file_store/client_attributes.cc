// The extended attributes that clients set. As in Samba, "NAME" is stored as "user.NAME".

#include "file_store/client_attributes.h"

#include <algorithm>
#include <map>
#include <ranges>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>

#include "file_store/stored_attributes.h"
#include "file_store/stream_format.h"

namespace godwit::files {
namespace {

constexpr std::string_view kKeyPrefix = "user.";

// A client that could set these would choose the file's permissions or attributes.
bool IsReservedKey(std::string_view key) {
  const auto has_prefix = [key](std::string_view prefix) {
    return boost::istarts_with(key, prefix);
  };
  return boost::iequals(key, kUnprivilegedNtaclKey) || boost::iequals(key, kDosAttributeKey) ||
         has_prefix(kStreamKeyPrefix) || has_prefix(kStreamExtentKeyPrefix) ||
         has_prefix("user.godwit.") || has_prefix("user.SAMBA_");
}

// Clients see an attribute only if they could have set it.
bool IsClientKey(std::string_view key) {
  return key.starts_with(kKeyPrefix) && IsValidAttributeName(key.substr(kKeyPrefix.size())) &&
         !IsReservedKey(key);
}

std::string FindKey(const ExtendedAttributes& file, const std::string& name) {
  const std::string key = std::string(kKeyPrefix) + name;
  const auto stored_key = std::ranges::find_if(
      file.GetKeys(), [&](std::string_view other) { return boost::iequals(key, other); });
  return stored_key != file.GetKeys().end() && !file.HasKey(key) ? *stored_key : key;
}

SystemResult<> StoreValue(const ExtendedAttributes& file, const std::string& key,
                          const std::string& value) {
  return value.empty() ? file.RemoveValue(key.c_str()) : file.WriteValue(key.c_str(), value);
}

}  // namespace

bool CanSetClientAttributes(std::span<const ClientAttribute> attributes) {
  return std::ranges::all_of(attributes, [](const ClientAttribute& attribute) {
    return IsClientKey(std::string(kKeyPrefix) + attribute.name);
  });
}

SystemResult<std::vector<ClientAttribute>> ReadClientAttributes(const ExtendedAttributes& file) {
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

SystemResult<> WriteClientAttributes(const ExtendedAttributes& file,
                                     std::span<const ClientAttribute> attributes) {
  if (!attributes.empty() && !file.CanListKeys()) return Fail(std::errc::operation_not_supported);
  // A repeated name has its first spelling and its last value.
  std::map<std::string, ClientAttribute> by_folded_name;
  for (const ClientAttribute& attribute : attributes) {
    by_folded_name.try_emplace(boost::to_upper_copy(attribute.name), attribute)
        .first->second.value = attribute.value;
  }
  std::vector<const ClientAttribute*> changes;
  changes.reserve(by_folded_name.size());
  for (const auto& [name, attribute] : by_folded_name) changes.push_back(&attribute);
  // Removals come first, because the other changes can need their space.
  std::ranges::partition(changes, [](const auto* change) { return change->value.empty(); });

  std::vector<std::string> written_keys;
  for (const ClientAttribute* change : changes) {
    if (!change->value.empty()) written_keys.push_back(FindKey(file, change->name));
  }
  if (const SystemResult<> checked = file.CheckNewKeys(written_keys); !checked) return checked;

  std::vector<std::pair<std::string, std::string>> previous_values;  // By key.
  for (const ClientAttribute* change : changes) {
    const std::string key = FindKey(file, change->name);
    const SystemResult<> stored =
        file.ReadValue(key.c_str()).and_then([&](const std::optional<std::string>& previous) {
          previous_values.emplace_back(key, previous.value_or(""));
          return StoreValue(file, key, change->value);
        });
    if (stored) continue;
    if (const auto current = file.ListAgain()) {
      for (const auto& [changed_key, value] : std::views::reverse(previous_values)) {
        std::ignore = StoreValue(*current, changed_key, value);
      }
    }
    return stored;
  }
  return {};
}

bool IsValidAttributeName(std::string_view name) {
  const auto is_allowed = [](char character) {
    return character >= ' ' && character < '\x7F' &&
           std::string_view(R"(\/:*?"<>|,+=[];)").find(character) == std::string_view::npos;
  };
  return !name.empty() && kKeyPrefix.size() + name.size() <= kMaxExtendedAttributeKeySize &&
         std::ranges::all_of(name, is_allowed);
}

}  // namespace godwit::files
