#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <toml++/toml.h>

#include "base/status.h"
#include "base/time.h"
#include "platform/network/endpoint.h"

namespace godwit::platform {

class Setting;

// A parsed TOML file, and the errors that reading its settings has found.
class SettingsFile {
 public:
  static Result<SettingsFile, std::string> Parse(const std::filesystem::path& path);

  // If `path` is empty, errors name no file.
  SettingsFile(std::filesystem::path path, toml::table&& root)
      : path_(std::move(path)), root_(std::move(root)) {}

  // The file must not move while a Setting exists.
  Setting GetRoot();

  // Returns each value as TOML, by its complete key.
  std::map<std::string, std::string> ListValues() const;

  // Fails with one line for each invalid setting, and for each key that was never read.
  Result<void, std::string> CheckSettings();

 private:
  friend Setting;

  void AddError(const toml::node* node, const std::string& message);

  std::filesystem::path path_;
  toml::table root_;
  std::map<std::string, const toml::table*> read_tables_;  // By the prefix of their keys.
  std::set<const toml::node*> read_nodes_;
  std::set<std::string> invalid_keys_;
  std::vector<std::string> errors_;
};

// One key of a SettingsFile, which may be absent. A getter that finds no valid value records an
// error that names the file, the key and the expected value, and returns a placeholder.
class Setting {
 public:
  bool IsPresent() const { return node_ != nullptr; }

  // Every key of an absent table is absent.
  Setting operator[](std::string_view key) const;
  // Both return nothing if the setting is absent.
  std::map<std::string, Setting> GetEntries() const;
  std::vector<Setting> GetElements() const;

  bool GetBoolean() const;
  std::int64_t GetInteger(std::int64_t minimum, std::int64_t maximum) const;
  Duration GetMilliseconds() const;
  // Not empty, and without control characters.
  std::string GetString() const;
  // Absolute. A relative value is relative to the file's directory.
  std::filesystem::path GetPath() const;
  Endpoint GetEndpoint() const;

  // `names` are those of the enumerators 0, 1, and so on.
  template <typename Enum>
  Enum GetEnumerator(std::initializer_list<std::string_view> names) const {
    return static_cast<Enum>(GetNameIndex(names));
  }

  // Records at most one error per key.
  void ReportError(std::string_view expected) const;

 private:
  friend SettingsFile;

  Setting(SettingsFile& file, const toml::node* node, std::string key)
      : file_(&file), node_(node), key_(std::move(key)) {}

  const toml::table* GetTable() const;
  std::size_t GetNameIndex(std::initializer_list<std::string_view> names) const;

  template <typename Value>
  std::optional<Value> GetValue() const {
    return IsPresent() ? node_->value_exact<Value>() : std::nullopt;
  }

  SettingsFile* file_;
  const toml::node* node_;
  std::string key_;  // Complete, as in "nodes[1].id".
};

}  // namespace godwit::platform
