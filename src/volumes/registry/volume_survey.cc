#include "volumes/registry/volume_survey.h"

#include <algorithm>
#include <map>

#include "identity/shares.h"

namespace godwit::identity {
namespace {

using std::errc;

// Returns the default if the table does not cover `path`, as in a chroot.
const MountEntry& FindMount(const std::vector<MountEntry>& mounts, std::string_view path) {
  std::vector<const MountEntry*> ancestors;
  for (const MountEntry& mount : mounts) {
    if (IsPathAtOrBelow(path, mount.path)) ancestors.push_back(&mount);
  }
  std::ranges::sort(ancestors, {},
                    [](auto* mount) { return std::pair(mount->path.size(), mount); });
  // A mount whose parent has been covered is not reachable.
  const MountEntry* current = nullptr;
  for (const MountEntry* mount : ancestors) {
    if (current == nullptr || mount->parent_id == current->id) current = mount;
  }
  static const MountEntry no_mount;
  return current == nullptr ? no_mount : *current;
}

// Returns true if the directory at `path` is also at `mount_path` plus some end of `path`.
SystemResult<bool> IsReachableThroughMount(FileSystem& file_system, const std::string& path,
                                           const std::string& mount_path, std::uint64_t probe_id) {
  const auto original = ProbeRoot(file_system, {.path = path});
  if (!original || !*original) return original.map([](const auto&) { return false; });
  for (std::size_t start = path.size();; start = path.rfind('/', start - 1)) {
    VolumeRoot alias{.path = mount_path + path.substr(start)};
    auto found = ProbeRoot(file_system, alias);
    // If the directory's mount is inside the other, one alias is `path` itself.
    if (found && *found && (*found)->inode == (*original)->inode &&
        (*found)->device != (*original)->device) {
      const auto stored = StoreVolumeId(file_system, path, probe_id, /*cluster_directory=*/"");
      if (!stored) return Fail(stored.error());
      alias.volume.id = probe_id;
      found = ProbeRoot(file_system, alias);
      RemoveVolumeId(file_system, path, probe_id);
      if (found && *found) return true;
    }
    if (!found) return Fail(found.error());
    if (start == 0) return false;
  }
}

// Searches `other_mount` for the directory at `path` in `mount`, whatever name that mount's root
// has there.
SystemResult<SearchOutcome> SearchForDirectory(FileSystem& file_system, const std::string& path,
                                               const MountEntry& mount,
                                               const MountEntry& other_mount,
                                               const MountProbe& probe) {
  const auto stored = StoreVolumeId(file_system, path, probe.volume_id, /*cluster_directory=*/"");
  // Clients cannot change a directory without an ID, and a full volume must remain usable.
  if (stored ? stored->id == 0
             : IsAbsenceError(stored.error()) || stored.error() == errc::no_space_on_device ||
                   stored.error() == errc{EDQUOT}) {
    return SearchOutcome::kAbsent;
  }
  if (!stored) return Fail(stored.error());
  const auto outcome = SearchMount(file_system, other_mount.path, path.substr(mount.path.size()),
                                   probe, mount.device);
  RemoveVolumeId(file_system, path, probe.volume_id);
  return outcome;
}

SystemResult<std::uint64_t> ReadCapacity(FileSystem& file_system, const MountEntry& mount) {
  return file_system.OpenRoot(mount.path + "/").and_then([&](Descriptor root) {
    return file_system.GetSpaceUsage(*ScopedDescriptor(file_system, root))
        .map(&SpaceUsage::total_bytes);
  });
}

// Requires: the mounts have different devices. Linux gives the NFS mounts of one file system one
// device if their options, which name the server, are equal.
bool AreDistinctExports(const MountEntry& mount, const MountEntry& other_mount) {
  return mount.info.type == "nfs4" && mount.info == other_mount.info &&
         mount.info.options.find("nosharecache") == std::string::npos;
}

// Finds out whether one mount shows a subtree of the other.
SystemResult<SearchOutcome> CompareMounts(FileSystem& file_system, const std::string& path,
                                          const MountEntry& mount, const std::string& other_path,
                                          const MountEntry& other_mount, const MountProbe& probe) {
  const auto first = SearchForDirectory(file_system, path, mount, other_mount, probe);
  if (!first || first == SearchOutcome::kFound) return first;
  const auto second = SearchForDirectory(file_system, other_path, other_mount, mount, probe);
  if (!second || second == SearchOutcome::kFound) return second;
  const bool is_complete = first == SearchOutcome::kAbsent && second == SearchOutcome::kAbsent;
  return is_complete ? SearchOutcome::kAbsent : SearchOutcome::kIncomplete;
}

// Only one device may have an ID without being recorded as a second mount. Returns a root of that
// device if this host has it, and otherwise `match`.
VolumeRoot FindFirstMount(FileSystem& file_system, const VolumeRoot& match,
                          std::span<const VolumeRoot> roots, const std::vector<MountEntry>& mounts,
                          std::uint64_t own_device) {
  if (!match.is_second_mount) return match;
  const auto first = std::ranges::find_if(roots, [&](const VolumeRoot& root) {
    return root.file_system_id == match.file_system_id && !root.is_second_mount &&
           FindMount(mounts, root.path).device != own_device &&
           ProbeRoot(file_system, root).map([](const auto& found) { return found.has_value(); }) !=
               false;
  });
  return first == roots.end() ? match : *first;
}

}  // namespace

bool IsAbsenceError(errc error) {
  return error == errc::no_such_file_or_directory || error == errc::not_a_directory ||
         error == errc::too_many_symbolic_link_levels || error == errc::permission_denied;
}

SystemResult<std::optional<FileMetadata>> ProbeRoot(FileSystem& file_system,
                                                    const VolumeRoot& root) {
  std::optional<FileMetadata> metadata;
  auto is_present = OpenRootWithoutLinks(file_system, root.path).and_then([&](Descriptor opened) {
    const ScopedDescriptor directory(file_system, opened);
    return file_system.GetMetadata(opened).and_then([&](const FileMetadata& value) {
      metadata = value;
      return IsOnVolume(file_system, opened, value.device, root.volume);
    });
  });
  if (is_present == true && root.is_mount_point && !metadata->is_mount_point &&
      (root.volume.id == 0 || root.IsNested()))
    is_present = IsMountPoint(file_system, root.path);
  if (!is_present && !IsAbsenceError(is_present.error())) return Fail(is_present.error());
  return is_present == true ? metadata : std::nullopt;
}

SystemResult<VolumeSurvey> SurveyRoots(FileSystem& file_system, const VolumeRoot& subject,
                                       std::uint64_t device, std::span<const VolumeRoot> roots,
                                       SurveyPurpose purpose) {
  const auto mounts = file_system.ListMounts();
  if (!mounts) return Fail(mounts.error());
  const MountEntry& own_mount = FindMount(*mounts, subject.path);
  const auto is_on_own_mount = [&](const VolumeRoot& root) {
    return FindMount(*mounts, root.path).device == own_mount.device;
  };
  // A second mount is expected on another device than the other roots of its ID.
  std::set<std::uint32_t> related_ids;
  if (!subject.is_second_mount) related_ids.insert(subject.file_system_id);
  for (const VolumeRoot& root : roots) {
    if (purpose != SurveyPurpose::kVerification && !root.is_second_mount && is_on_own_mount(root))
      related_ids.insert(root.file_system_id);
  }
  // A subvolume is another device than its mount, and than its siblings.
  const bool is_subvolume = own_mount.info.is_local && own_mount.device != device;

  const auto get_evidence = [](const VolumeRoot& root) {
    return std::tuple(root.file_system_id, root.is_registered, root.is_second_mount,
                      root.volume.id != 0);
  };
  std::set<decltype(get_evidence(subject))> found_evidence;
  VolumeSurvey survey;
  for (const VolumeRoot& root : roots) {
    const bool is_on_mount = is_on_own_mount(root);
    if (!is_on_mount && (root.is_second_mount || !related_ids.contains(root.file_system_id)))
      continue;
    if (purpose == SurveyPurpose::kVerification && is_on_mount && !is_subvolume &&
        root.file_system_id == subject.file_system_id) {
      continue;
    }
    const bool is_sampled = purpose == SurveyPurpose::kAddition && is_on_mount && !is_subvolume;
    if (is_sampled && found_evidence.contains(get_evidence(root))) continue;
    const auto metadata = ProbeRoot(file_system, root);
    if (!metadata) {
      survey.push_back({root, is_on_mount, metadata.error()});
    } else if (*metadata) {
      survey.push_back({root, (*metadata)->device == device});
      if (is_sampled && survey.back().is_on_same_device) found_evidence.insert(get_evidence(root));
    }
  }
  return survey;
}

SystemResult<bool> IsOnLocalMount(FileSystem& file_system, const std::string& path) {
  return file_system.ListMounts().map(
      [&](const std::vector<MountEntry>& mounts) { return FindMount(mounts, path).info.is_local; });
}

RequestResult<std::optional<VolumeRoot>> FindSecondMount(FileSystem& file_system,
                                                         const VolumeRoot& subject,
                                                         std::span<const VolumeRoot> candidates,
                                                         const MountProbe& probe) {
  const auto fail = [&](std::string_view other, errc error) {
    return FailRequest(Status::kUnexpectedIoError, "cannot compare path={:?} with {}: {}",
                       subject.path, other, std::make_error_code(error).message());
  };
  const auto mounts = file_system.ListMounts();
  if (!mounts) return fail("the mount table", mounts.error());
  const MountEntry& own_mount = FindMount(*mounts, subject.path);
  if (own_mount.info.is_local) return std::nullopt;
  const auto find_first_mount = [&](const VolumeRoot& match) {
    return FindFirstMount(file_system, match, candidates, *mounts, own_mount.device);
  };
  // Without its volume, a share's path is on a local mount, which says nothing about the volume.
  std::map<std::uint32_t, const VolumeRoot*> absent_shares;
  std::set<std::uint32_t> present_ids;
  std::map<std::uint64_t, const VolumeRoot*> unmatched_roots;  // One for each mount.
  for (const VolumeRoot& root : candidates) {
    const MountEntry& mount = FindMount(*mounts, root.path);
    if (!mount.info.is_local || !root.volume.colocated_path.empty() || root.IsNested() ||
        root.file_system_id == subject.file_system_id ||
        ProbeRoot(file_system, root).value_or(std::nullopt)) {
      present_ids.insert(root.file_system_id);
    } else {
      absent_shares[root.file_system_id] = &root;
    }
    if (mount.device == own_mount.device || mount.info.type != own_mount.info.type) continue;
    auto is_same = IsReachableThroughMount(file_system, subject.path, mount.path, probe.volume_id);
    if (is_same == false)
      is_same = IsReachableThroughMount(file_system, root.path, own_mount.path, probe.volume_id);
    if (!is_same) return fail(DescribeRoot(root), is_same.error());
    const auto metadata = ProbeRoot(file_system, root);
    if (!metadata) return fail(DescribeRoot(root), metadata.error());
    if (*metadata && *is_same) return find_first_mount(root);
    if (*metadata && root.volume.id != 0) unmatched_roots.emplace(mount.id, &root);
  }
  // Such as a snapshot, whose files have the inode numbers of its origin.
  if (subject.IsNested() && subject.volume.id == 0) unmatched_roots.clear();
  const VolumeRoot* undecided_root = nullptr;
  for (const auto& [mount_id, root] : unmatched_roots) {
    const MountEntry& mount = FindMount(*mounts, root->path);
    const auto outcome =
        CompareMounts(file_system, subject.path, own_mount, root->path, mount, probe);
    if (!outcome) return fail(DescribeRoot(*root), outcome.error());
    if (outcome == SearchOutcome::kFound) return find_first_mount(*root);
    if (outcome != SearchOutcome::kIncomplete ||
        (subject.IsNested() && AreDistinctExports(mount, own_mount))) {
      continue;
    }
    // A subtree with a quota has its own capacity, so that decides only for an existing root.
    if (root->file_system_id != subject.file_system_id ||
        ReadCapacity(file_system, mount) == ReadCapacity(file_system, own_mount)) {
      undecided_root = root;
    }
  }
  if (undecided_root != nullptr && subject.IsNested() &&
      undecided_root->file_system_id == subject.file_system_id) {
    return find_first_mount(*undecided_root);
  }
  if (undecided_root != nullptr) {
    return FailRequest(Status::kInvalidParameter,
                       "cannot compare path={:?} with {}, whose mount cannot be searched "
                       "completely; {} --file-system-id={} if both are on the same storage, and "
                       "otherwise an ID that no share has",
                       subject.path, DescribeRoot(*undecided_root),
                       subject.IsNested() ? "add a share of that path, and pass" : "pass",
                       undecided_root->file_system_id);
  }
  for (const auto& [id, root] : absent_shares) {
    if (present_ids.contains(id)) continue;
    return FailRequest(Status::kUnexpectedIoError,
                       "cannot compare path={:?} with {}, whose directory is missing; mount its "
                       "volume or remove it",
                       subject.path, DescribeRoot(*root));
  }
  return std::nullopt;
}

namespace {

// Returns the paths that the directory at `path` has in the other mounts of `roots`, which are on
// its file system.
SystemResult<std::set<std::string>> ListAliases(FileSystem& file_system, const std::string& path,
                                                std::span<const VolumeRoot> roots) {
  const auto mounts = file_system.ListMounts();
  if (!mounts) return Fail(mounts.error());
  const MountEntry& own_mount = FindMount(*mounts, path);
  const std::string inner_path = own_mount.root + path.substr(own_mount.path.size());
  std::set<std::string> candidates;
  for (const VolumeRoot& root : roots) {
    const MountEntry& mount = FindMount(*mounts, root.path);
    if (mount.id == own_mount.id) continue;
    if (IsPathAtOrBelow(inner_path, mount.root))
      candidates.insert(mount.path + inner_path.substr(mount.root.size()));
    // The table does not say which part of network storage a mount shows.
    for (std::size_t start = path.size(); start > 0 && mount.device != own_mount.device;) {
      start = path.rfind('/', start - 1);
      candidates.insert(mount.path + path.substr(start));
    }
    if (mount.device == own_mount.device || path == own_mount.path) continue;
    // This mount can show a subtree of the other, so any ancestor of that root with its suffix can
    // be the directory.
    const std::string_view suffix = std::string_view(path).substr(own_mount.path.size());
    for (std::string_view ancestor = root.path; ancestor.size() > mount.path.size();
         ancestor = ancestor.substr(0, ancestor.rfind('/'))) {
      if (ancestor.substr(mount.path.size()).ends_with(suffix)) candidates.emplace(ancestor);
    }
  }
  std::set<std::string> aliases;
  if (candidates.empty()) return aliases;
  const auto original = ProbeRoot(file_system, {.path = path});
  if (!original) return Fail(original.error());
  for (const std::string& candidate : candidates) {
    const auto found = ProbeRoot(file_system, {.path = candidate});
    if (!found) return Fail(found.error());
    if (*found && *original && (*found)->inode == (*original)->inode) aliases.insert(candidate);
  }
  return aliases;
}

}  // namespace

SystemResult<RootAliases> ListRootAliases(FileSystem& file_system,
                                          std::span<const VolumeRoot> roots) {
  const auto mounts = file_system.ListMounts();
  if (!mounts) return Fail(mounts.error());
  std::map<std::uint64_t, VolumeRoot> roots_by_mount;
  for (const VolumeRoot& root : roots)
    roots_by_mount.emplace(FindMount(*mounts, root.path).id, root);
  RootAliases table;
  if (roots_by_mount.size() <= 1) return table;
  std::vector<VolumeRoot> representatives;
  representatives.reserve(roots_by_mount.size());
  for (const auto& [id, root] : roots_by_mount) representatives.push_back(root);
  for (const VolumeRoot& root : roots) {
    const auto aliases = ListAliases(file_system, root.path, representatives);
    if (!aliases) return Fail(aliases.error());
    for (const std::string& alias : *aliases) {
      table.emplace(root.path, alias);
      table.emplace(alias, root.path);
    }
  }
  return table;
}

}  // namespace godwit::identity
