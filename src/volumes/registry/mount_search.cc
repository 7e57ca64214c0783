#include "volumes/registry/mount_search.h"

#include <algorithm>

#include "volumes/registry/volume_survey.h"

namespace godwit::identity {
namespace {

constexpr std::size_t kMaxEntryCount = 2000;
constexpr std::size_t kBatchSize = 16;

}  // namespace

SystemResult<SearchOutcome> SearchMount(FileSystem& file_system, const std::string& mount_path,
                                        const std::string& suffix, const MountProbe& probe,
                                        std::uint64_t excluded_device) {
  struct Entry {
    std::string path;
    SystemResult<bool> has_probe = false;
    std::vector<DirectoryEntry> children;
  };
  std::vector<Entry> entries{{mount_path}};
  const auto examine_entry = [&](FileSystem& own, Entry& entry) {
    // Most entries are no directories. The daemon cannot serve one that it may not open either.
    const auto opened = OpenRootWithoutLinks(own, entry.path);
    if (!opened) {
      if (!IsAbsenceError(opened.error())) entry.has_probe = Fail(opened.error());
      return;
    }
    const ScopedDescriptor directory(own, *opened);
    entry.has_probe = ProbeRoot(own, {.path = entry.path + suffix, .volume = {probe.volume_id}})
                          .map([&](const std::optional<FileMetadata>& metadata) {
                            return metadata && metadata->device != excluded_device;
                          });
    if (entry.has_probe != false || entries.size() > kMaxEntryCount) return;
    entry.has_probe = own.ListDirectory(*directory).map([&](std::vector<DirectoryEntry> children) {
      entry.children = std::move(children);
      return false;
    });
  };
  const auto mounts = file_system.ListMounts();
  if (!mounts) return Fail(mounts.error());

  bool has_error = false;
  for (std::size_t next_index = 0; next_index < entries.size();) {
    if (probe.is_expired) return SearchOutcome::kIncomplete;
    const std::size_t end_index = std::min(next_index + kBatchSize, entries.size());
    file_system.RunConcurrently(end_index - next_index, [&](FileSystem& own, std::size_t index) {
      examine_entry(own, entries[next_index + index]);
    });
    for (; next_index < end_index; ++next_index) {
      const Entry entry = std::move(entries[next_index]);
      if (entry.has_probe == true) return SearchOutcome::kFound;
      has_error |= !entry.has_probe;
      for (const DirectoryEntry& child : entry.children) {
        if (entries.size() > kMaxEntryCount) break;
        std::string path = entry.path + '/' + child.name;
        // Another volume might not answer.
        if (std::ranges::find(*mounts, path, &MountEntry::path) == mounts->end())
          entries.push_back({std::move(path)});
      }
    }
  }
  return has_error || entries.size() > kMaxEntryCount ? SearchOutcome::kIncomplete
                                                      : SearchOutcome::kAbsent;
}

}  // namespace godwit::identity
