#include "apps/godwit/cluster/setting_overrides.h"

#include <algorithm>
#include <sstream>

#include <fmt/format.h>

#include "base/parse_integer.h"

namespace godwit::cli {
namespace {

std::optional<toml::table> ParseToml(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error&) {
    return std::nullopt;
  }
}

std::optional<toml::table> ParseAssignment(std::string_view assignment) {
  const std::size_t equals_index = assignment.find('=');
  if (equals_index == std::string_view::npos) return std::nullopt;
  if (auto table = ParseToml(assignment)) return table;
  std::ostringstream quoted;
  quoted << assignment.substr(0, equals_index + 1)
         << toml::value(std::string(assignment.substr(equals_index + 1)));
  return ParseToml(quoted.str());
}

// Returns null if there is none. `node_id` differs from the table's index once an earlier node's
// table was deleted.
toml::node* FindNodeTable(toml::array& array, std::size_t node_id) {
  const auto table = std::find_if(array.begin(), array.end(), [&](const toml::node& element) {
    return element.at_path("id").value<std::size_t>() == node_id;
  });
  return table == array.end() ? nullptr : &*table;
}

// Returns false if `changes` cannot be merged into `target`, and has to replace it.
bool MergeNode(const toml::node& changes, toml::node* target) {
  if (target == nullptr || !changes.is_table() || target->is_value()) return false;
  for (const auto& [key, value] : *changes.as_table()) {
    if (toml::table* table = target->as_table()) {
      if (!MergeNode(value, table->get(key))) table->insert_or_assign(key, value);
    } else if (const auto node_id = ParseInteger<std::size_t>(key);
               !node_id || !MergeNode(value, FindNodeTable(*target->as_array(), *node_id))) {
      return false;
    }
  }
  return true;
}

}  // namespace

CommandResult ApplySettingOverrides(std::span<const std::string> overrides, NodeId id,
                                    toml::table& configuration) {
  for (const std::string_view text : overrides) {
    const std::size_t colon_index = text.find(':');
    const auto selected_id = ParseInteger<std::size_t>(text.substr(0, colon_index));
    const auto changes = ParseAssignment(selected_id ? text.substr(colon_index + 1) : text);
    toml::array* nodes = configuration["nodes"].as_array();
    if (!changes ||
        (selected_id && (nodes == nullptr || FindNodeTable(*nodes, *selected_id) == nullptr))) {
      return FailUsage(fmt::format(
          "--set {:?} is invalid; expected KEY=VALUE, or ID:KEY=VALUE with a node's ID", text));
    }
    if (!selected_id || *selected_id == ToInteger(id)) MergeNode(*changes, &configuration);
  }
  return {};
}

Result<toml::table, Error> ReadToml(const std::filesystem::path& path) {
  try {
    return toml::parse_file(path.string());
  } catch (const toml::parse_error& error) {
    return FailUsage(fmt::format("{:?}: {}", path.string(), error.description()));
  }
}

std::string FormatToml(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

}  // namespace godwit::cli
