#include "platform/host/setting.h"

#include <algorithm>
#include <cctype>
#include <fstream>
#include <sstream>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "platform/host/secret_keys.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

constexpr std::int64_t kMaxMilliseconds = 3'600'000;

std::string DescribeValue(const toml::node* node, std::string_view key) {
  if (node == nullptr) return "missing";
  if (node->is_table()) return "a table";
  if (node->is_array()) return fmt::format("an array of size {}", node->as_array()->size());
  if (node->is_string()) return fmt::format("{:?}", node->as_string()->get());
  // A secret that is a string is never invalid, but one without quotation marks is.
  if (IsSecretKey(key)) return "not a string";
  return (std::ostringstream() << toml::node_view(node)).str();
}

void AddValues(const toml::node& node, const std::string& key,
               std::map<std::string, std::string>& values) {
  if (const toml::table* const table = node.as_table()) {
    for (const auto& [name, child] : *table) {
      AddValues(child, fmt::format("{}{}{}", key, key.empty() ? "" : ".", name.str()), values);
    }
  } else if (node.is_array_of_tables()) {
    for (std::size_t index = 0; const toml::node& child : *node.as_array()) {
      AddValues(child, fmt::format("{}[{}]", key, index++), values);
    }
  } else {
    values[key] = (std::ostringstream() << toml::node_view(node)).str();
  }
}

}  // namespace

Result<SettingsFile, std::string> SettingsFile::Parse(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  stream.peek();  // Opening a directory succeeds; reading it fails.
  if (stream.fail()) {
    return Fail(fmt::format("cannot read {:?}: {}", path.native(), platform::DescribeErrno()));
  }
  try {
    return SettingsFile(path, toml::parse(std::string(std::istreambuf_iterator(stream), {})));
  } catch (const toml::parse_error& error) {
    return Fail(fmt::format("{}:{}: {}; expected TOML in UTF-8", path.native(),
                            error.source().begin.line, error.description()));
  }
}

Setting SettingsFile::GetRoot() { return {*this, &root_, ""}; }

std::map<std::string, std::string> SettingsFile::ListValues() const {
  std::map<std::string, std::string> values;
  AddValues(root_, "", values);
  return values;
}

Result<void, std::string> SettingsFile::CheckSettings() {
  for (const auto& [prefix, table] : read_tables_) {
    for (const auto& [key, node] : *table) {
      if (read_nodes_.contains(&node)) continue;
      AddError(&node, fmt::format("unknown key {:?}", prefix + std::string(key.str())));
    }
  }
  if (errors_.empty()) return {};
  return Fail(fmt::format("{}", fmt::join(errors_, "\n")));
}

void SettingsFile::AddError(const toml::node* node, const std::string& message) {
  if (path_.empty()) return errors_.push_back(message);
  const std::string line = node == nullptr ? "" : fmt::format(":{}", node->source().begin.line);
  errors_.push_back(fmt::format("{}{}: {}", path_.native(), line, message));
}

Setting Setting::operator[](std::string_view key) const {
  const std::string prefix = key_.empty() ? "" : key_ + ".";
  const toml::node* child = nullptr;
  if (const toml::table* const table = GetTable()) {
    child = table->get(key);
    file_->read_tables_.emplace(prefix, table);
    file_->read_nodes_.insert(child);
  }
  return {*file_, child, prefix + std::string(key)};
}

std::map<std::string, Setting> Setting::GetEntries() const {
  std::map<std::string, Setting> entries;
  if (const toml::table* const table = GetTable()) {
    for (const auto& [key, node] : *table) entries.emplace(key.str(), (*this)[key.str()]);
  }
  return entries;
}

std::vector<Setting> Setting::GetElements() const {
  std::vector<Setting> elements;
  if (!IsPresent()) return elements;
  if (!node_->is_array()) {
    ReportError("an array");
    return elements;
  }
  for (const toml::node& node : *node_->as_array()) {
    elements.push_back({*file_, &node, fmt::format("{}[{}]", key_, elements.size())});
  }
  return elements;
}

bool Setting::GetBoolean() const {
  const auto value = GetValue<bool>();
  if (!value) ReportError("true or false");
  return value.value_or(false);
}

std::int64_t Setting::GetInteger(std::int64_t minimum, std::int64_t maximum) const {
  const auto value = GetValue<std::int64_t>();
  if (value && *value >= minimum && *value <= maximum) return *value;
  ReportError(fmt::format("an integer from {} to {}", minimum, maximum));
  return minimum;
}

Duration Setting::GetMilliseconds() const {
  return std::chrono::milliseconds(GetInteger(1, kMaxMilliseconds));
}

std::string Setting::GetString() const {
  std::string value = GetValue<std::string>().value_or("");
  if (value.empty()) ReportError("a non-empty string");
  if (std::ranges::any_of(value, [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    ReportError("a string without control characters");
  }
  return value;
}

std::filesystem::path Setting::GetPath() const {
  return std::filesystem::absolute(file_->path_).parent_path() / GetString();
}

Endpoint Setting::GetEndpoint() const {
  const auto endpoint = Endpoint::Parse(GetValue<std::string>().value_or(""));
  if (endpoint && endpoint->GetPort() != 0) return *endpoint;
  ReportError(R"(an IP address and a port, such as "192.0.2.1:4455" or "[2001:db8::1]:4455")");
  return {};
}

void Setting::ReportError(std::string_view expected) const {
  if (!file_->invalid_keys_.insert(key_).second) return;
  file_->AddError(node_,
                  fmt::format("{} is {}; expected {}", key_, DescribeValue(node_, key_), expected));
}

const toml::table* Setting::GetTable() const {
  if (!IsPresent()) return nullptr;
  if (!node_->is_table()) ReportError("a table");
  return node_->as_table();
}

std::size_t Setting::GetNameIndex(std::initializer_list<std::string_view> names) const {
  const auto* const name = std::ranges::find(names, GetValue<std::string>().value_or(""));
  if (name != names.end()) return name - names.begin();
  ReportError(fmt::format("one of {}", names));
  return 0;
}

}  // namespace godwit::platform
