#include "volumes/registry/mount_search.h"

#include <algorithm>

#include "volumes/registry/volume_survey.h"

namespace godwit::identity {
namespace {

// Each takes a few calls, and all searches of one `share add` must end within its timeout.
constexpr std::size_t kMaxEntryCount = 2000;

}  // namespace

SystemResult<SearchOutcome> SearchMount(FileSystem& file_system, const std::string& mount_path,
                                        const std::string& suffix, std::uint64_t probe_id) {
  struct Entry {
    std::string path;
    SystemResult<bool> has_probe = false;
    std::vector<DirectoryEntry> children;
  };
  const auto examine_entry = [&](FileSystem& own, Entry& entry) {
    // Most entries are no directories. The daemon cannot serve one that it may not open either.
    const auto opened = OpenRootWithoutLinks(own, entry.path);
    if (!opened) {
      if (!IsAbsenceError(opened.error())) entry.has_probe = Fail(opened.error());
      return;
    }
    const ScopedDescriptor directory(own, *opened);
    entry.has_probe = ProbeRoot(own, {.path = entry.path + suffix, .volume = {probe_id}})
                          .map([](const auto& metadata) { return metadata.has_value(); });
    if (entry.has_probe != false) return;
    entry.has_probe = own.ListDirectory(*directory).map([&](std::vector<DirectoryEntry> children) {
      entry.children = std::move(children);
      return false;
    });
  };
  const auto mounts = file_system.ListMounts();
  if (!mounts) return Fail(mounts.error());

  SearchOutcome outcome = SearchOutcome::kAbsent;
  std::size_t entry_count = 0;
  for (std::vector<Entry> level{{mount_path}}; !level.empty();) {
    file_system.RunConcurrently(level.size(), [&](FileSystem& own, std::size_t index) {
      examine_entry(own, level[index]);
    });
    for (const Entry& entry : std::exchange(level, {})) {
      if (!entry.has_probe) return Fail(entry.has_probe.error());
      if (*entry.has_probe) return SearchOutcome::kFound;
      for (const DirectoryEntry& child : entry.children) {
        if (++entry_count > kMaxEntryCount) {
          outcome = SearchOutcome::kIncomplete;
          break;
        }
        std::string path = entry.path + '/' + child.name;
        // Another volume might not answer.
        if (std::ranges::find(*mounts, path, &MountEntry::path) == mounts->end())
          level.push_back({std::move(path)});
      }
    }
  }
  return outcome;
}

}  // namespace godwit::identity
