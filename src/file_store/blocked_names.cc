#include "file_store/blocked_names.h"

#include <algorithm>

#include "file_store/names.h"
#include "file_store/recycle_bin_format.h"

namespace godwit::files {
namespace {

bool HasElement(std::string_view list, char separator, const auto& predicate) {
  for (std::size_t start = 0; start < list.size();) {
    const std::size_t end = std::min(list.find(separator, start), list.size());
    if (predicate(list.substr(start, end - start))) return true;
    start = end + 1;
  }
  return false;
}

}  // namespace

bool IsBlockedName(const TreeOptions& options, std::string_view name) {
  if (options.blocked_names == nullptr) return false;
  const std::string folded_name = FoldName(name);
  return HasElement(*options.blocked_names, ',', [&](std::string_view pattern) {
    // A list can have thousands of patterns, and the suffix rules out most of them.
    const std::string_view suffix = pattern.substr(pattern.find_last_of("*?") + 1);
    return folded_name.ends_with(FoldName(suffix)) && MatchPattern(pattern, name);
  });
}

bool IsBlockedPath(const Tree& tree, std::string_view path, bool is_existing_name) {
  if (!is_existing_name && IsBlockedName(tree.options, GetLastName(path))) return true;
  return tree.options.recycle_days > 0 && !tree.token->GetOptions().has_backup_intent &&
         IsRecycleBinName(GetLastName(path));
}

}  // namespace godwit::files
