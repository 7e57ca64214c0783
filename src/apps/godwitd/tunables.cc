#include "apps/godwitd/tunables.h"

#include <algorithm>

#include "base/parse_integer.h"
#include "identity/names.h"

namespace godwit::daemon {
namespace {

using platform::Setting;
using Names = std::initializer_list<std::string_view>;

constexpr Names kLogLevelNames = {"debug", "info", "warning", "error"};
constexpr spdlog::level::level_enum kLogLevels[] = {spdlog::level::debug, spdlog::level::info,
                                                    spdlog::level::warn, spdlog::level::err};
constexpr Names kSigningNames = {"optional", "required"};
constexpr Names kEncryptionNames = {"optional", "preferred", "required"};

std::string GetName(Names names, std::size_t index) { return std::string(names.begin()[index]); }

void ReadMilliseconds(const Setting& setting, Duration& duration) {
  if (setting.IsPresent()) duration = setting.GetMilliseconds();
}

}  // namespace

void ReadTunables(const Setting& root, Configuration& configuration) {
  if (const Setting level = root["log_level"]; level.IsPresent()) {
    configuration.log_level = kLogLevels[level.GetEnumerator<std::size_t>(kLogLevelNames)];
  }
  if (const Setting group = root["help_desk_group"]; group.IsPresent()) {
    configuration.help_desk_group = group.GetString();
    if (configuration.help_desk_group.size() > identity::kMaxNameSize) {
      group.ReportError(fmt::format("a group's name of at most {} bytes", identity::kMaxNameSize));
    }
  }
  if (const Setting signing = root["smb"]["signing"]; signing.IsPresent()) {
    configuration.smb.requires_signing = signing.GetEnumerator<bool>(kSigningNames);
  }
  if (const Setting encryption = root["smb"]["encryption"]; encryption.IsPresent()) {
    configuration.smb.encryption_mode =
        encryption.GetEnumerator<frontend::smb::EncryptionMode>(kEncryptionNames);
  }
  if (const Setting percent = root["monitoring"]["min_free_space_percent"]; percent.IsPresent()) {
    configuration.health.min_free_space_percent = percent.GetInteger(0, 99);
  }
  ReadMilliseconds(root["monitoring"]["slow_storage_ms"], configuration.health.slow_storage_time);
  ReadMilliseconds(root["cluster"]["fence_agent_timeout_ms"],
                   configuration.host.fence_agent_timeout);
  ReadMilliseconds(root["hooks"]["monitor_interval_ms"], configuration.hooks.monitor_interval);
  ReadMilliseconds(root["hooks"]["timeout_ms"], configuration.hooks.timeout);
}

node::SettingValues DescribeTunables(const Configuration& configuration) {
  const auto format = [](Duration duration) { return fmt::to_string(duration / 1ms); };
  const auto* const level = std::ranges::find(kLogLevels, configuration.log_level);
  return {
      {"log_level", GetName(kLogLevelNames, level - kLogLevels)},
      {"help_desk_group", configuration.help_desk_group},
      {"smb.signing", GetName(kSigningNames, configuration.smb.requires_signing ? 1 : 0)},
      {"smb.encryption", GetName(kEncryptionNames, ToInteger(configuration.smb.encryption_mode))},
      {"monitoring.min_free_space_percent",
       fmt::to_string(configuration.health.min_free_space_percent)},
      {"monitoring.slow_storage_ms", format(configuration.health.slow_storage_time)},
      {"cluster.fence_agent_timeout_ms", format(configuration.host.fence_agent_timeout)},
      {"hooks.monitor_interval_ms", format(configuration.hooks.monitor_interval)},
      {"hooks.timeout_ms", format(configuration.hooks.timeout)}};
}

Result<void, std::string> SetTunable(const std::string& key, const std::string& value,
                                     Configuration& configuration) {
  const std::size_t dot_index = key.find('.');
  const std::string name = key.substr(dot_index + 1);
  // A key's type is that of its default, so a group can be named "100".
  const bool is_integer = ParseInteger<std::uint32_t>(DescribeTunables({})[key]).has_value();
  const auto integer = ParseInteger<std::uint32_t>(value);
  toml::table table = is_integer && integer ? toml::table{{name, std::int64_t{*integer}}}
                                            : toml::table{{name, value}};
  if (dot_index != std::string::npos) {
    table = toml::table{{key.substr(0, dot_index), std::move(table)}};
  }
  platform::SettingsFile settings("", std::move(table));
  ReadTunables(settings.GetRoot(), configuration);
  return settings.CheckSettings();
}

}  // namespace godwit::daemon
