#include "file_store/recycle_bin_format.h"

#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include "base/parse_integer.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr char kDateFormat[] = "%Y-%m-%d";

// The top directory is the one that the tree's client sees as its root.
bool IsTopDirectory(const Tree& tree, std::string_view path) {
  return tree.options.path_in_share.empty() && IsAtOrBelow(path, tree.root->path) &&
         FoldName(path.substr(tree.root->path.size())) == FoldName(tree.options.home_path);
}

// Cuts no UTF-8 sequence.
std::string_view Truncate(std::string_view text, std::size_t size) {
  if (text.size() <= size) return text;
  while (size > 0 && (text[size] & 0xC0) == 0x80) --size;
  return text.substr(0, size);
}

// Requires: `path` starts with '/'.
std::string_view RemoveFirstName(std::string_view& path) {
  const std::string_view name = path.substr(1, path.find('/', 1) - 1);
  path.remove_prefix(name.size() + 1);
  return name;
}

}  // namespace

bool IsRecycleBinName(std::string_view name) {
  return name.size() == kRecycleBinName.size() &&
         absl::EqualsIgnoreCase({name.data(), name.size()},
                                {kRecycleBinName.data(), kRecycleBinName.size()});
}

bool HasRecycleBinMarker(std::string_view name, const FileMetadata& file) {
  return IsDirectory(file) && (file.mode & kRecycleBinMarker) != 0 && IsRecycleBinName(name);
}

bool IsRecycleBin(const Tree& tree, std::string_view path, const FileMetadata& file) {
  if (!IsDirectory(file) || !IsRecycleBinName(GetLastName(path))) return false;
  return (file.mode & kRecycleBinMarker) != 0 ||
         (tree.options.recycle_days > 0 && !tree.token->GetOptions().has_backup_intent &&
          IsTopDirectory(tree, GetParentPath(path)));
}

bool IsUnlistedRecycleBin(const Tree& tree, std::string_view directory_path, std::string_view name,
                          const FileMetadata& file) {
  return HasRecycleBinMarker(name, file) && !tree.token->GetOptions().has_backup_intent &&
         !IsTopDirectory(tree, directory_path);
}

std::string FormatUserDirectoryName(std::string_view user_name, std::uint32_t uid) {
  const std::string name = fmt::format("{}-{}", user_name.substr(user_name.find('\\') + 1), uid);
  return !user_name.empty() && IsValidName(name) ? name : fmt::to_string(uid);
}

std::optional<std::uint32_t> ParseUserDirectoryName(std::string_view name) {
  return ParseInteger<std::uint32_t>(name.substr(name.rfind('-') + 1));
}

std::string FormatDateDirectoryName(WallTime time) {
  return absl::FormatTime(kDateFormat, absl::FromUnixNanos(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

bool IsDateDirectoryName(std::string_view name) {
  absl::Time time;
  return name.size() == std::string_view("2027-03-02").size() &&
         absl::ParseTime(kDateFormat, std::string(name), &time, nullptr);
}

std::string MakeRecycledName(std::string_view name, std::uint64_t file_id, int collision_count) {
  if (collision_count == 0) return std::string(name);
  const std::size_t period_index = std::min(name.rfind('.'), name.size());
  return fmt::format("{}~{:x}{}", Truncate(name.substr(0, period_index), 200),
                     file_id + static_cast<std::uint64_t>(collision_count - 1),
                     Truncate(name.substr(period_index), 32));
}

std::optional<RecycleBinPath> ParseRecycleBinPath(std::string_view path) {
  using enum RecycleBinPath::Level;
  if (path.empty()) return RecycleBinPath();
  const auto uid = ParseUserDirectoryName(RemoveFirstName(path));
  if (!uid) return std::nullopt;
  if (path.empty()) return RecycleBinPath{kUser, *uid};
  if (!IsDateDirectoryName(RemoveFirstName(path))) return std::nullopt;
  return RecycleBinPath{path.empty() ? kDate : kEntry, *uid};
}

AccessMask GetRecycleBinLimit(const Tree& tree, const Location& location) {
  using enum AccessMask;
  using enum RecycleBinPath::Level;
  if (!location.metadata) return kFileAll;
  const FileMetadata& file = *location.metadata;
  std::size_t bin_path_size = location.parent.recycle_bin_path_size;
  if (bin_path_size == 0) {
    if (location.is_root || !IsRecycleBin(tree, location.path, file)) return kFileAll;
    bin_path_size = location.path.size();
  }
  const auto path = ParseRecycleBinPath(std::string_view(location.path).substr(bin_path_size));
  if (!path) return kFileAll;
  const access::TokenOptions& user = tree.token->GetOptions();
  AccessMask limit = kFileAll;
  if (path->level != kEntry || path->uid != user.uid) limit &= ~(kWritePermissions | kWriteOwner);
  if (user.has_backup_intent) return limit;
  if (path->level <= kUser) return limit & ~kModifyingRights;
  // Its other name can be that of a live file.
  if (!IsDirectory(file) && file.link_count > 1) limit &= ~kModifyingRights | kDelete;
  return limit;
}

}  // namespace godwit::files
