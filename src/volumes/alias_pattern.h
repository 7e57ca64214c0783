#pragma once

// A network mount can show a subtree of another, and nothing says where in that one. A directory
// with the path MOUNT/SUFFIX in the former then has OTHER_MOUNT/.../SUFFIX in the latter. An *alias
// pattern* stands for all such paths. It is written OTHER_MOUNT//SUFFIX, which is no normalized
// path.

#include <string>
#include <string_view>
#include <vector>

namespace godwit {

// `suffix` starts with '/'.
inline std::string MakeAliasPattern(const std::string& mount_path, const std::string& suffix) {
  return mount_path + '/' + suffix;
}

inline bool IsAliasPattern(std::string_view path) { return path.find("//") != path.npos; }

// Returns those of `path` and its ancestors that match `pattern`.
inline std::vector<std::string> FindMatchingAncestors(std::string_view pattern,
                                                      std::string_view path) {
  const std::size_t mount_size = pattern.find("//");
  const std::string_view suffix = pattern.substr(mount_size + 1);
  std::vector<std::string> ancestors;
  if (!path.starts_with(pattern.substr(0, mount_size + 1))) return ancestors;
  for (std::size_t start = path.find(suffix, mount_size); start != path.npos;
       start = path.find(suffix, start + 1)) {
    const std::size_t end = start + suffix.size();
    if (end == path.size() || path[end] == '/') ancestors.emplace_back(path.substr(0, end));
  }
  return ancestors;
}

}  // namespace godwit
