#pragma once

#include <filesystem>
#include <span>
#include <string>

#include <toml++/toml.h>

#include "apps/godwit/errors.h"
#include "base/ids.h"

namespace godwit::cli {

// Applies the values of --set, each "[ID:]KEY=VALUE", to the configuration of node `id`. KEY is
// dotted, and a number in it selects the [[nodes]] table with that ID. A VALUE that is not TOML is
// a string.
CommandResult ApplySettingOverrides(std::span<const std::string> overrides, NodeId id,
                                    toml::table& configuration);

Result<toml::table, Error> ReadToml(const std::filesystem::path& path);
std::string FormatToml(const toml::table& table);

}  // namespace godwit::cli
