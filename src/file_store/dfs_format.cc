#include "file_store/dfs_format.h"

#include <algorithm>

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "file_store/names.h"

namespace godwit::files {
namespace {

constexpr std::string_view kPrefix = "msdfs:";

}  // namespace

std::optional<std::string> NormalizeDfsTarget(std::string_view target) {
  const std::vector<std::string> names =
      absl::StrSplit(std::string(target), absl::ByAnyChar("\\/"), absl::SkipEmpty());
  const auto is_valid = [](const std::string& name) {
    return IsValidName(name) && name.find(',') == std::string::npos;
  };
  if (names.size() < 2 || !std::ranges::all_of(names, is_valid)) return std::nullopt;
  return "\\" + absl::StrJoin(names, "\\");
}

std::string EncodeDfsTargets(std::span<const std::string> targets) {
  const auto append_target = [](std::string* output, const std::string& target) {
    output->append(target, 1);
  };
  return std::string(kPrefix) + absl::StrJoin(targets, ",", append_target);
}

std::vector<std::string> DecodeDfsTargets(std::string_view content) {
  std::vector<std::string> targets;
  if (!absl::StartsWithIgnoreCase({content.data(), content.size()},
                                  {kPrefix.data(), kPrefix.size()}))
    return targets;
  const std::vector<std::string> items =
      absl::StrSplit(std::string(content.substr(kPrefix.size())), ',');
  for (const std::string& item : items) {
    if (auto target = NormalizeDfsTarget(item)) targets.push_back(*std::move(target));
  }
  return targets;
}

}  // namespace godwit::files
