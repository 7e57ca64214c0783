#include "file_store/quota_jobs.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/parse_integer.h"
#include "file_store/location.h"
#include "file_store/names.h"
#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

using std::errc;

constexpr char kCephLimitKey[] = "ceph.quota.max_bytes";
constexpr char kCephFileLimitKey[] = "ceph.quota.max_files";
constexpr char kCephUsageKey[] = "ceph.dir.rbytes";
// No storage lists its quotas by path. So this directory has a symbolic link to each, which is
// named after the directory's path. See IsInternalName.
constexpr char kIndexName[] = ".godwit:quotas";
constexpr std::size_t kPageSize = 256;
// Far above the IDs that administrators assign by hand.
constexpr std::uint32_t kFirstProjectId = 1 << 30;

SystemResult<ScopedDescriptor> OpenForReading(FileSystem& file_system, Descriptor directory,
                                              const std::string& path) {
  return file_system.OpenFile(directory, path, OpenMode::kRead).map([&](Descriptor opened) {
    return ScopedDescriptor(file_system, opened);
  });
}

SystemResult<std::uint64_t> ReadCephNumber(FileSystem& file_system, Descriptor directory,
                                           const char* key) {
  const auto text = file_system.ReadExtendedAttribute(directory, "", key);
  if (text == Fail(errc::no_message_available)) return 0;
  return text.map(
      [](const std::string& digits) { return ParseInteger<std::uint64_t>(digits).value_or(0); });
}

// The project quota of one directory.
class Project {
 public:
  Project(FileSystem& file_system, ProjectQuotas& projects, Descriptor directory)
      : file_system_(file_system), projects_(projects), directory_(directory) {}

  // Finds no project if the directory only inherits that of `parent`, which can be null.
  SystemResult<Quota> ReadQuota(const ScopedDescriptor* parent) {
    const auto id = projects_.GetProjectId(directory_);
    if (!id) return Fail(id.error());
    // The parent of a volume's root is on another volume, where the call can fail.
    if (*id == 0 || (parent != nullptr && projects_.GetProjectId(**parent) == *id)) return Quota();
    id_ = *id;
    return projects_.GetQuota(directory_, id_).map([](auto quota) {
      return quota.value_or(Quota());
    });
  }

  // The limit is set last, so a repetition completes an assignment that was interrupted.
  SystemResult<> SetLimit(const ScopedDescriptor* parent, std::uint64_t limit_bytes) {
    const auto quota = ReadQuota(parent);
    if (!quota) return Fail(quota.error());
    if (quota->limit_bytes == 0) {
      if (limit_bytes == 0) return {};
      const SystemResult<> allocated = id_ == 0 ? AllocateId() : SystemResult<>();
      const auto assigned = allocated.and_then([&] { return AssignTree(directory_); });
      if (!assigned) return assigned;
    }
    return projects_.SetLimit(directory_, id_, limit_bytes);
  }

 private:
  // Starting at the inode number keeps simultaneous commands apart.
  SystemResult<> AllocateId() {
    const auto metadata = file_system_.GetMetadata(directory_);
    if (!metadata) return Fail(metadata.error());
    for (id_ = kFirstProjectId + metadata->inode % kFirstProjectId;; ++id_) {
      const auto quota = projects_.GetQuota(directory_, id_);
      if (!quota) return Fail(quota.error());
      if (!*quota) return {};
    }
  }

  // A directory precedes its entries, so the files that are created meanwhile inherit the project.
  SystemResult<> AssignTree(Descriptor directory) {
    const auto outer_id = projects_.GetProjectId(directory);
    const auto entries =
        outer_id
            .and_then([&](std::uint32_t) { return projects_.SetProjectId(directory, id_, true); })
            .and_then([&] { return file_system_.ListDirectory(directory); });
    if (!entries) return Fail(entries.error());
    for (const DirectoryEntry& entry : *entries) {
      const SystemResult<> assigned = AssignEntry(directory, entry.name, *outer_id);
      if (!assigned && !IsRemovalError(assigned.error())) return assigned;
    }
    return {};
  }

  // Skips what has a quota of its own, and other volumes.
  SystemResult<> AssignEntry(Descriptor directory, const std::string& name,
                             std::uint32_t outer_id) {
    const auto metadata = file_system_.GetMetadataAt(directory, name);
    if (!metadata) return Fail(metadata.error());
    if (metadata->is_mount_point ||
        (metadata->type != FileType::kRegular && !IsDirectory(*metadata)))
      return {};
    return OpenForReading(file_system_, directory, name)
        .and_then([&](const ScopedDescriptor& file) {
          if (!IsDirectory(*metadata)) return projects_.SetProjectId(*file, id_, false);
          return projects_.GetProjectId(*file).and_then([&](std::uint32_t id) {
            return projects_.GetQuota(*file, id).and_then([&](const std::optional<Quota>& quota) {
              const bool has_own_quota = id != outer_id && quota && quota->limit_bytes > 0;
              return has_own_quota ? SystemResult<>() : AssignTree(*file);
            });
          });
        });
  }

  FileSystem& file_system_;
  ProjectQuotas& projects_;
  Descriptor directory_;
  std::uint32_t id_ = 0;
};

// Calls `use_ceph(directory)` or `use_project(project, parent)`.
template <typename Value>
SystemResult<Value> AccessQuota(FileSystem& file_system, ProjectQuotas* projects, Descriptor root,
                                const std::string& path, auto use_ceph, auto use_project) {
  const auto directory = OpenForReading(file_system, root, "." + path);
  const auto mount =
      directory.and_then([&](const auto& opened) { return file_system.GetMountInfo(*opened); });
  if (!mount) return Fail(mount.error());
  if (IsCephfs(*mount)) return use_ceph(**directory);
  if (projects == nullptr || !projects->IsEnforced(**directory))
    return Fail(errc::operation_not_supported);
  Project project(file_system, *projects, **directory);
  if (path.empty()) return use_project(project, nullptr);
  return OpenForReading(file_system, root, "." + std::string(GetParentPath(path)))
      .and_then([&](const ScopedDescriptor& parent) { return use_project(project, &parent); });
}

SystemResult<Quota> ReadQuota(FileSystem& file_system, ProjectQuotas* projects, Descriptor root,
                              const std::string& path) {
  const auto read_ceph_quota = [&](Descriptor directory) {
    return ReadCephNumber(file_system, directory, kCephLimitKey).and_then([&](std::uint64_t limit) {
      return ReadCephNumber(file_system, directory, kCephUsageKey).map([&](std::uint64_t usage) {
        return Quota{limit, usage};
      });
    });
  };
  return AccessQuota<Quota>(file_system, projects, root, path, read_ceph_quota,
                            std::mem_fn(&Project::ReadQuota));
}

SystemResult<> AddToIndex(FileSystem& file_system, Descriptor root, const std::string& path) {
  const auto ignore_existing = [](const SystemResult<>& created) {
    return created == Fail(errc::file_exists) ? SystemResult<>() : created;
  };
  const std::string name = fmt::format("{:016x}", HashStoredPath(path));
  return ignore_existing(file_system.CreateDirectory(root, kIndexName, 0700))
      .and_then([&] { return OpenForReading(file_system, root, kIndexName); })
      .and_then([&](const ScopedDescriptor& index) {
        return ignore_existing(file_system.CreateSymbolicLink(*index, name, ".." + path))
            .and_then([&] { return file_system.SyncFile(*index); });
      })
      .and_then([&] { return file_system.SyncFile(root); });
}

SystemResult<ScopedDescriptor> OpenAbsolute(FileSystem& file_system, std::string_view path) {
  return file_system.OpenRoot(ToSystemPath(path)).map([&](Descriptor opened) {
    return ScopedDescriptor(file_system, opened);
  });
}

SystemResult<bool> HasCephQuota(FileSystem& file_system, Descriptor directory) {
  return ReadCephNumber(file_system, directory, kCephLimitKey).and_then([&](std::uint64_t bytes) {
    return ReadCephNumber(file_system, directory, kCephFileLimitKey).map([&](std::uint64_t files) {
      return bytes > 0 || files > 0;
    });
  });
}

}  // namespace

bool CanHaveQuotas(const MountInfo& mount) {
  return IsCephfs(mount) || mount.type == "xfs" || mount.type == "ext4";
}

SystemResult<std::string> FindQuotaRoot(FileSystem& file_system, ProjectQuotas* projects,
                                        const MountInfo& mount, const std::string& top_path,
                                        std::string path) {
  const auto read_project_id = [&](std::string_view directory_path) {
    return OpenAbsolute(file_system, directory_path).and_then([&](const ScopedDescriptor& opened) {
      return projects->GetProjectId(*opened);
    });
  };
  if (!IsCephfs(mount) && projects == nullptr) return top_path;
  for (; path != top_path; path.resize(GetParentPath(path).size())) {
    SystemResult<bool> is_root;
    if (IsCephfs(mount)) {
      is_root = OpenAbsolute(file_system, path).and_then([&](const ScopedDescriptor& directory) {
        return HasCephQuota(file_system, *directory);
      });
    } else {
      is_root = read_project_id(path).and_then([&](std::uint32_t id) {
        return read_project_id(GetParentPath(path)).map([id](std::uint32_t parent_id) {
          return id != parent_id;
        });
      });
    }
    if (!is_root) return Fail(is_root.error());
    if (*is_root) break;
  }
  return path;
}

SystemResult<> SetQuota(FileSystem& file_system, ProjectQuotas* projects, Descriptor root,
                        const std::string& path, std::uint64_t limit_bytes) {
  // The index comes first, since the new quota can leave no space for it.
  const auto add_to_index = [&] {
    return limit_bytes == 0 ? SystemResult<>() : AddToIndex(file_system, root, path);
  };
  const auto set_ceph_limit = [&](Descriptor directory) {
    return add_to_index()
        .and_then([&] {
          return file_system.WriteExtendedAttribute(directory, "", kCephLimitKey,
                                                    fmt::to_string(limit_bytes));
        })
        .and_then([&] { return file_system.SyncFile(directory); });
  };
  const auto set_project_limit = [&](Project& project, const ScopedDescriptor* parent) {
    return add_to_index().and_then([&] { return project.SetLimit(parent, limit_bytes); });
  };
  return AccessQuota<void>(file_system, projects, root, path, set_ceph_limit, set_project_limit);
}

SystemResult<QuotaPage> ListQuotas(FileSystem& file_system, ProjectQuotas* projects,
                                   Descriptor root, const std::string& start_after) {
  QuotaPage page;
  const auto index = OpenForReading(file_system, root, kIndexName);
  auto entries =
      index.and_then([&](const auto& opened) { return file_system.ListDirectory(*opened); });
  if (entries == Fail(errc::no_such_file_or_directory)) return page;
  if (!entries) return Fail(entries.error());
  std::erase_if(*entries, [&](const DirectoryEntry& entry) { return entry.name <= start_after; });
  std::ranges::sort(*entries, {}, &DirectoryEntry::name);
  if (entries->size() > kPageSize) {
    entries->resize(kPageSize);
    page.next = entries->back().name;
  }
  for (const DirectoryEntry& entry : *entries) {
    const auto target = file_system.ReadSymbolicLink(**index, entry.name);
    if (!target) return Fail(target.error());
    if (!target->starts_with("..")) continue;
    const std::string path = target->substr(2);
    const auto quota = ReadQuota(file_system, projects, root, path);
    if (!quota && !IsRemovalError(quota.error()) && quota.error() != errc::not_a_directory)
      return Fail(quota.error());
    if (quota && quota->limit_bytes > 0) page.quotas.emplace_back(path, *quota);
  }
  return page;
}

}  // namespace godwit::files
