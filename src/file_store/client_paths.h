#pragma once

// Converts between the paths of a tree's clients and those below its root. They differ by
// TreeOptions::home_path.

#include <optional>
#include <string>
#include <string_view>

#include "file_store/names.h"
#include "file_store/tree.h"

namespace godwit::files {

// Returns the normalized path below the root of `tree`. No ".." leaves a home directory.
inline Result<std::string> NormalizeClientPath(const Tree& tree, std::string_view path) {
  auto normalized_path = NormalizePath(path);
  // The path to a nested volume has already passed the home directory.
  if (normalized_path && !tree.options.home_path.empty() && tree.options.path_in_share.empty())
    normalized_path->insert(0, tree.options.home_path);
  return normalized_path;
}

// Returns HandleInfo::path for the stored `path` below the root of `tree`. For a file outside the
// home directory it starts with "..", and so names no other file.
inline std::string ToClientPath(const Tree& tree, std::string path) {
  path.insert(0, tree.options.path_in_share);
  if (!tree.options.home_path.empty()) {
    const std::string first_name = path.substr(0, path.find('/', 1));
    if (FoldName(GetLastName(first_name)) == FoldName(GetLastName(tree.options.home_path))) {
      path.erase(0, first_name.size());
    } else {
      path.insert(0, "/..");
    }
  }
  return EscapeName(path.erase(0, 1));
}

// What a change has applied to after following symbolic links, in the form of ToClientPath. A path
// is absent if the change has not got that far.
struct ResolvedPaths {
  std::optional<std::string> path;
  std::optional<std::string> new_path;
};

// How an administrator names a file: the same for every user.
struct SharePath {
  std::string share;
  std::string path;
};

// Converts the `path` of a client that has connected to `share`.
inline SharePath ToSharePath(const TreeOptions& options, std::string share, std::string_view path) {
  if (options.home_path.empty()) return {std::move(share), std::string(path)};
  const std::string_view home_name = GetLastName(options.home_path);
  return {options.home_share, path.empty() ? std::string(home_name) : JoinPath(home_name, path)};
}

}  // namespace godwit::files
