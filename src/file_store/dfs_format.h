#pragma once

// A DFS link is stored as Samba stores it: as a symbolic link to "msdfs:" and a list of targets.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace godwit::files {

struct DfsLink {
  std::string path;                  // Relative to the share, with slashes.
  std::vector<std::string> targets;  // Each has the form \server\share, or continues with a path.
};

// Returns the target in that form, or nullopt if it is invalid. Accepts either kind of separator.
std::optional<std::string> NormalizeDfsTarget(std::string_view target);

// Requires: the targets are normalized.
std::string EncodeDfsTargets(std::span<const std::string> targets);
// Returns the valid targets in a symbolic link's content, which has none unless it is a DFS link.
std::vector<std::string> DecodeDfsTargets(std::string_view content);

}  // namespace godwit::files
