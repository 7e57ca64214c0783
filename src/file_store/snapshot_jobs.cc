#include "file_store/snapshot_jobs.h"

#include <algorithm>
#include <regex>

#include <absl/time/time.h>
#include <fmt/format.h>

#include "base/parse_integer.h"
#include "file_store/location.h"
#include "file_store/names.h"

namespace godwit::files {
namespace {

using std::errc;

// Snapper has the files in this directory, beside a description.
constexpr char kSnapperSuffix[] = "/snapshot";
constexpr char kSnapperDescription[] = "info.xml";

struct SnapshotTime {
  VersionTime time;
  bool is_exact = false;  // Otherwise the snapshot can be served under a later time that is free.
  std::optional<std::uint64_t> undated_inode;  // Of its directory, if `time` is that directory's.
};

struct UndatedSnapshot {
  VersionTime time;
  std::uint64_t inode = 0;
  SnapshotAddress address;
  VersionTime range_end = time;  // Of the last attempt's times.
};

VersionTime ToVersionTime(absl::Time time) {
  return VersionTime(std::chrono::seconds(absl::ToUnixSeconds(time)));
}

// `path` is absolute. The share's own descriptor still reaches its volume after a remount.
SystemResult<ScopedDescriptor> OpenPath(FileSystem& file_system, const SnapshotSource& source,
                                        const std::string& path, OpenMode mode) {
  const auto open_below = [&](Descriptor directory, std::size_t prefix_size) {
    return file_system.OpenFile(directory, "." + path.substr(prefix_size), mode)
        .map([&](Descriptor opened) { return ScopedDescriptor(file_system, opened); });
  };
  if (IsAtOrBelow(path, source.root_path)) return open_below(source.root, source.root_path.size());
  return file_system.OpenRoot("/").and_then(
      [&](Descriptor root) { return open_below(*ScopedDescriptor(file_system, root), 0); });
}

SystemResult<FileMetadata> ReadMetadata(FileSystem& file_system, const SnapshotSource& source,
                                        const std::string& path) {
  return OpenPath(file_system, source, path, OpenMode::kPath).and_then([&](const auto& file) {
    return file_system.GetMetadata(*file);
  });
}

// A snapshot's directory can have the times of the directory that it copies, so those come last.
// Returns nullopt for an entry that is no snapshot.
SystemResult<std::optional<SnapshotTime>> ReadSnapshotTime(FileSystem& file_system,
                                                           const SnapshotSource& source,
                                                           const std::string& path) {
  const std::string name(GetLastName(path));
  if (absl::Time time; absl::ParseTime(kVersionLabelFormat, name, &time, nullptr))
    return SnapshotTime{ToVersionTime(time), /*is_exact=*/true};
  const auto file = OpenPath(file_system, source, path, OpenMode::kPath);
  const auto metadata =
      file.and_then([&](const auto& opened) { return file_system.GetMetadata(*opened); });
  if (!metadata && !IsRemovalError(metadata.error())) return Fail(metadata.error());
  if (!metadata || !IsDirectory(*metadata)) return std::nullopt;

  const auto ceph_time = file_system.ReadExtendedAttribute(**file, "", "ceph.snap.btime");
  if (ceph_time) {
    const auto seconds = ParseInteger<std::uint32_t>(ceph_time->substr(0, ceph_time->find('.')));
    if (seconds)
      return SnapshotTime{VersionTime(std::chrono::seconds(*seconds)), /*is_exact=*/true};
  } else if (ceph_time.error() != errc::no_message_available &&
             ceph_time.error() != errc::operation_not_supported &&
             !IsRemovalError(ceph_time.error())) {
    return Fail(ceph_time.error());
  }
  if (const auto time = FindTimeInName(name)) return SnapshotTime{*time};
  const auto is_empty =
      OpenPath(file_system, source, path, OpenMode::kRead).and_then([&](const auto& opened) {
        return file_system.IsDirectoryEmpty(*opened);
      });
  if (!is_empty && !IsRemovalError(is_empty.error())) return Fail(is_empty.error());
  if (is_empty != false) return std::nullopt;
  // A birth time before that of the directory of snapshots is the original's.
  const auto parent = ReadMetadata(file_system, source, std::string(GetParentPath(path)));
  if (!parent) return Fail(parent.error());
  const bool has_own_birth_time =
      parent->birth_time != WallTime() && metadata->birth_time >= parent->birth_time;
  const WallTime time = has_own_birth_time ? metadata->birth_time : metadata->change_time;
  return SnapshotTime{
      VersionTime(std::chrono::floor<std::chrono::seconds>(time.time_since_epoch())),
      /*is_exact=*/false, metadata->inode};
}

// Several of these can have one time. Then each gets a later one that follows from its own name and
// inode. Consecutive times would pass the label of an expired snapshot to the next. So would
// overlapping ranges of the attempts.
void AddUndatedSnapshots(std::vector<UndatedSnapshot> pending,
                         std::map<VersionTime, SnapshotAddress>& snapshots) {
  std::map<VersionTime, int> counts;
  for (const auto& [time, address] : snapshots) ++counts[time];
  for (std::uint64_t attempt = 1; !pending.empty(); ++attempt) {
    for (const UndatedSnapshot& snapshot : pending) ++counts[snapshot.time];
    std::erase_if(pending, [&](const UndatedSnapshot& snapshot) {
      return counts[snapshot.time] == 1 &&
             snapshots.emplace(snapshot.time, snapshot.address).second;
    });
    for (UndatedSnapshot& snapshot : pending) {
      const std::uint64_t hash =
          HashStoredPath(fmt::format("{} {} {}", snapshot.address.path, snapshot.inode, attempt));
      const std::uint64_t range_size = 60 * attempt;
      snapshot.range_end += std::chrono::seconds(range_size);
      snapshot.time = snapshot.range_end - std::chrono::seconds(hash % range_size);
    }
  }
}

// Returns nullopt if no base has `directory`.
SystemResult<std::optional<std::string>> FindBasePath(FileSystem& file_system,
                                                      const SnapshotSource& source,
                                                      const std::vector<std::string>& base_paths,
                                                      const std::string& directory) {
  const auto root = file_system.GetMetadata(source.root);
  if (!root) return Fail(root.error());
  for (const std::string& base_path : base_paths) {
    const bool is_root = base_path == source.root_path;
    const auto base = is_root ? root : ReadMetadata(file_system, source, base_path);
    if (!base || base->device != root->device) break;
    const auto found = ReadMetadata(file_system, source, JoinPath(base_path, directory));
    if (!found && found.error() != errc::no_such_file_or_directory) return Fail(found.error());
    // Outside the share, any user of the host might have created it.
    if (found && (is_root || found->uid == 0 || found->uid == file_system.GetUserId()))
      return base_path;
  }
  return std::nullopt;
}

}  // namespace

std::optional<VersionTime> FindTimeInName(const std::string& name) {
  // The digits of a lifetime, as in "auto-20260301.0900-90d", are not seconds.
  static const std::regex pattern(
      R"((?:^|\D)(2\d{3})\D?(\d\d)\D?(\d\d))"
      R"((?:\D?(\d\d)(?:\D?(\d\d)(?:(?!-\d+[hdwmy](?![a-z]))\D?(\d\d))?)?)?(?!\d))");
  std::smatch match;
  if (!std::regex_search(name, match, pattern)) return std::nullopt;
  const auto get_field = [&](int index) {
    return ParseInteger<unsigned>(match.str(index)).value_or(0);
  };
  const std::chrono::year_month_day date{std::chrono::year(static_cast<int>(get_field(1))),
                                         std::chrono::month(get_field(2)),
                                         std::chrono::day(get_field(3))};
  if (!date.ok() || get_field(4) > 23 || get_field(5) > 59 || get_field(6) > 59)
    return std::nullopt;
  return VersionTime(std::chrono::sys_days(date).time_since_epoch() +
                     std::chrono::hours(get_field(4)) + std::chrono::minutes(get_field(5)) +
                     get_field(6) * 1s);
}

SystemResult<std::map<VersionTime, SnapshotAddress>> ListSnapshots(
    FileSystem& file_system, const SnapshotSource& source,
    const std::vector<std::string>& base_paths, const std::string& directory) {
  std::map<VersionTime, SnapshotAddress> snapshots;
  const auto base_path = FindBasePath(file_system, source, base_paths, directory);
  if (!base_path) return Fail(base_path.error());
  if (!*base_path) return snapshots;
  const std::string directory_path = JoinPath(**base_path, directory);
  auto entries =
      OpenPath(file_system, source, directory_path, OpenMode::kRead)
          .and_then([&](const auto& opened) { return file_system.ListDirectory(*opened); });
  if (!entries) return Fail(entries.error());
  std::ranges::sort(*entries, {}, &DirectoryEntry::name);
  std::vector<UndatedSnapshot> undated_snapshots;
  for (const DirectoryEntry& entry : *entries) {
    SnapshotAddress address{JoinPath(directory_path, entry.name),
                            source.root_path.substr((*base_path)->size())};
    const auto read = ReadSnapshotTime(file_system, source, address.path);
    if (!read) return Fail(read.error());
    if (!*read) continue;
    if (ParseInteger<std::uint32_t>(entry.name) &&
        ReadMetadata(file_system, source, JoinPath(address.path, kSnapperDescription))) {
      address.suffix.insert(0, kSnapperSuffix);
    }
    auto [time, is_exact, undated_inode] = **read;
    if (undated_inode) {
      undated_snapshots.push_back({time, *undated_inode, std::move(address)});
      continue;
    }
    while (!is_exact && snapshots.contains(time)) time += 1s;
    snapshots.emplace(time, std::move(address));
  }
  AddUndatedSnapshots(std::move(undated_snapshots), snapshots);
  return snapshots;
}

SystemResult<Descriptor> OpenSnapshotRoot(FileSystem& file_system, const SnapshotSource& source,
                                          const SnapshotAddress& address, VersionTime time) {
  auto root = OpenPath(file_system, source, address.path + address.suffix, OpenMode::kRead);
  const auto current = root.and_then(
      [&](const auto&) { return ReadSnapshotTime(file_system, source, address.path); });
  if (!current) return Fail(current.error());
  if (!*current || (*current)->time > time || ((*current)->is_exact && (*current)->time != time))
    return Fail(errc::no_such_file_or_directory);
  return root->Release();
}

SystemResult<> RotateCephSnapshots(FileSystem& file_system, Descriptor root,
                                   const std::string& prefix, const std::string& label,
                                   std::size_t count, bool& is_above_limit) {
  const auto opened = file_system.OpenFile(root, kCephSnapshotDirectory, OpenMode::kRead);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor directory(file_system, *opened);
  const std::string name = prefix + label;
  auto earlier = file_system.ListDirectory(*directory);
  if (!earlier) return Fail(earlier.error());
  std::erase_if(*earlier, [&](const DirectoryEntry& entry) {
    return !entry.name.starts_with(prefix) || entry.name >= name;
  });
  std::ranges::sort(*earlier, std::greater(), &DirectoryEntry::name);
  const auto remove_oldest = [&] {
    const SystemResult<> removed = file_system.RemoveDirectory(*directory, earlier->back().name);
    earlier->pop_back();
    return removed || IsRemovalError(removed.error()) ? SystemResult<>() : removed;
  };
  const auto create_snapshot = [&] {
    const SystemResult<> created = file_system.CreateDirectory(*directory, name, 0755);
    if (created) is_above_limit = false;
    return created == Fail(errc::file_exists) ? SystemResult<>() : created;
  };
  SystemResult<> result = create_snapshot();
  if (result == Fail(errc::too_many_links) && !earlier->empty() && !is_above_limit) {
    result = remove_oldest().and_then(create_snapshot);
    is_above_limit = result == Fail(errc::too_many_links);
    if (result && earlier->size() + 1 < count) return Fail(errc::too_many_links);
  }
  while (result && earlier->size() >= count) result = remove_oldest();
  return result;
}

}  // namespace godwit::files
