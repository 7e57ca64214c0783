#include "files/directories/alias_notifier.h"

#include "file_store/location.h"
#include "file_store/names.h"

namespace godwit::files {
namespace {

constexpr std::size_t kMaxQueuedChangeCount = 16384;  // Per file system.
constexpr Duration kMountCheckInterval = 1s;          // Without an alias, or after an error.

}  // namespace

void AliasNotifier::AddChange(std::uint32_t file_system_id, std::string_view path,
                              notification::Filter filter, bool is_directory_removed) {
  Volume& volume = volumes_by_id_[file_system_id];
  if (volume.changes.size() < kMaxQueuedChangeCount) {
    Change& change = volume.changes[std::string(path)];
    change = {change.filter | filter, change.is_directory_removed || is_directory_removed};
  } else {
    volume.has_dropped_change = true;
  }
  if (!std::exchange(volume.is_running, true)) tasks_.Spawn(ReportChanges(file_system_id, volume));
}

// A rename can precede or follow a change, so it uses the aliases from both before and after.
Task<> AliasNotifier::ReportChanges(std::uint32_t file_system_id, Volume& volume) {
  while (!volume.changes.empty() || volume.has_dropped_change) {
    const auto changes = std::exchange(volume.changes, {});
    auto aliases = co_await volumes_.find_root_aliases(file_system_id);
    for (const auto& [path, change] : changes) {
      OverflowAliases(volume.aliases, path, change);
      if (aliases && *aliases != volume.aliases) OverflowAliases(*aliases, path, change);
    }
    if (!aliases) {
      // The previous table can be incomplete, so all watches overflow after the next success.
      volume.has_dropped_change = true;
      co_await SleepFor(scheduler_, kMountCheckInterval);
      continue;
    }
    volume.aliases = *std::move(aliases);
    const bool has_aliases = !volume.aliases.empty();
    if (std::exchange(volume.has_dropped_change, false) && has_aliases)
      notifier_.OverflowAllWatches();
    co_await SleepFor(scheduler_,
                      has_aliases ? notification::kModificationInterval : kMountCheckInterval);
  }
  volume.is_running = false;
}

void AliasNotifier::OverflowAliases(const RootAliases& aliases, std::string_view path,
                                    Change change) {
  for (std::string_view root = path; !root.empty() && !aliases.empty();
       root = GetParentPath(root)) {
    for (auto [alias, end] = aliases.equal_range(root); alias != end; ++alias) {
      const std::string alias_path =
          EscapeName(alias->second + std::string(path.substr(root.size())));
      notifier_.ReportUncertainChange({.filter = change.filter, .path = alias_path});
      if (change.is_directory_removed) notifier_.OverflowDirectory(alias_path);
    }
  }
}

}  // namespace godwit::files
