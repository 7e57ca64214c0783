#include "file_store/quota_jobs.h"

#include <fmt/format.h>

#include "base/parse_integer.h"
#include "file_store/project_trees.h"
#include "file_store/quota_index.h"
#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

using std::errc;

constexpr char kCephLimitKey[] = "ceph.quota.max_bytes";
constexpr char kCephFileLimitKey[] = "ceph.quota.max_files";
constexpr char kCephUsageKey[] = "ceph.dir.rbytes";
constexpr std::size_t kPageSize = 256;

SystemResult<std::uint64_t> ReadCephNumber(FileSystem& file_system, Descriptor directory,
                                           const char* key) {
  const auto text = file_system.ReadExtendedAttribute(directory, "", key);
  if (text == Fail(errc::no_message_available)) return 0;
  return text.map(
      [](const std::string& digits) { return ParseInteger<std::uint64_t>(digits).value_or(0); });
}

// The project quota of one directory.
struct Project {
  SystemResult<Quota> ReadQuota() const {
    if (own_id == 0) return Quota();
    return projects.GetQuota(directory, own_id).map([](auto quota) {
      return quota.value_or(Quota());
    });
  }

  // The limit changes last, so a repetition completes an assignment that was interrupted.
  SystemResult<> SetLimit(std::uint64_t limit_bytes) {
    const auto quota = ReadQuota();
    if (!quota) return Fail(quota.error());
    SystemResult<> assigned;
    if (quota->limit_bytes == 0 || projects.GetProjectId(directory) != own_id)
      assigned = AssignProject(file_system, projects, directory, own_id, parent_id);
    return assigned.and_then([&] { return projects.SetLimit(directory, own_id, limit_bytes); });
  }

  // Its files count for the enclosing quota again.
  SystemResult<> RemoveLimit() {
    if (own_id == 0) {
      if (projects.GetProjectId(directory) == parent_id) return {};
      return AssignProject(file_system, projects, directory, parent_id, parent_id);
    }
    return RecordOwner()
        .and_then(
            [&] { return AssignProject(file_system, projects, directory, parent_id, own_id); })
        .and_then([&] { return projects.SetLimit(directory, own_id, 0); })
        .and_then([&] { return ClearOwnProject(file_system, directory); });
  }

  SystemResult<> RecordOwner() {
    return RecordOwnProject(file_system, projects, directory, own_id).map([this](std::uint32_t id) {
      own_id = id;
    });
  }

  FileSystem& file_system;
  ProjectQuotas& projects;
  Descriptor directory;
  std::uint32_t parent_id = 0;
  std::uint32_t own_id = 0;  // See FindOwnProject.
};

// Returns zero for the root of a volume. That of a share can be below another quota.
SystemResult<std::uint32_t> ReadParentProject(FileSystem& file_system, ProjectQuotas& projects,
                                              Descriptor directory,
                                              const std::string& absolute_path) {
  const auto parent = OpenAbsolute(file_system, GetParentPath(absolute_path));
  if (!parent) return Fail(parent.error());
  const auto metadata = file_system.GetMetadata(directory);
  const auto parent_metadata = file_system.GetMetadata(**parent);
  if (!metadata || !parent_metadata)
    return Fail(metadata ? parent_metadata.error() : metadata.error());
  if (absolute_path.empty() || metadata->device != parent_metadata->device) return 0;
  return projects.GetProjectId(**parent);
}

// Calls `use_ceph(directory)` or `use_project(project)`.
template <typename Value>
SystemResult<Value> AccessQuota(FileSystem& file_system, const ShareRoot& root,
                                const std::string& path, auto use_ceph, auto use_project) {
  const auto directory = OpenForReading(file_system, *root.descriptor, "." + path);
  const auto mount =
      directory.and_then([&](const auto& opened) { return file_system.GetMountInfo(*opened); });
  if (!mount) return Fail(mount.error());
  if (IsCephfs(*mount)) return use_ceph(**directory);
  ProjectQuotas* const projects = root.project_quotas;
  if (projects == nullptr || !projects->IsEnforced(**directory))
    return Fail(errc::operation_not_supported);
  const bool is_listed = IsInQuotaIndex(file_system, *root.descriptor, path);
  const auto parent_id = ReadParentProject(file_system, *projects, **directory, root.path + path);
  const auto own_id = parent_id.and_then([&](std::uint32_t id) {
    return FindOwnProject(file_system, *projects, **directory, id, is_listed);
  });
  if (!own_id) return Fail(own_id.error());
  return use_project(Project{file_system, *projects, **directory, *parent_id, *own_id});
}

SystemResult<Quota> ReadQuota(FileSystem& file_system, const ShareRoot& root,
                              const std::string& path) {
  const auto read_ceph_quota = [&](Descriptor directory) {
    return ReadCephNumber(file_system, directory, kCephLimitKey).and_then([&](std::uint64_t limit) {
      return ReadCephNumber(file_system, directory, kCephUsageKey).map([&](std::uint64_t usage) {
        return Quota{limit, usage};
      });
    });
  };
  return AccessQuota<Quota>(file_system, root, path, read_ceph_quota,
                            std::mem_fn(&Project::ReadQuota));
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

SystemResult<> SetQuota(FileSystem& file_system, const ShareRoot& root, const std::string& path,
                        std::uint64_t limit_bytes) {
  // The index comes first, since the new quota can leave no space for it.
  const auto add_to_index = [&] {
    return limit_bytes == 0 ? SystemResult<>()
                            : AddToQuotaIndex(file_system, *root.descriptor, path);
  };
  const auto set_ceph_limit = [&](Descriptor directory) {
    return add_to_index()
        .and_then([&] {
          return file_system.WriteExtendedAttribute(directory, "", kCephLimitKey,
                                                    fmt::to_string(limit_bytes));
        })
        .and_then([&] { return file_system.SyncFile(directory); });
  };
  const auto set_project_limit = [&](Project project) {
    if (limit_bytes == 0) return project.RemoveLimit();
    return project.RecordOwner().and_then(add_to_index).and_then([&] {
      return project.SetLimit(limit_bytes);
    });
  };
  return AccessQuota<void>(file_system, root, path, set_ceph_limit, set_project_limit);
}

SystemResult<QuotaPage> ListQuotas(FileSystem& file_system, const ShareRoot& root,
                                   const std::string& start_after) {
  const auto listed = ListQuotaIndex(file_system, *root.descriptor, start_after, kPageSize);
  if (!listed) return Fail(listed.error());
  QuotaPage page{.next = listed->next};
  for (const std::string& path : listed->paths) {
    const auto quota = ReadQuota(file_system, root, path);
    if (!quota && !IsRemovalError(quota.error()) && quota.error() != errc::not_a_directory)
      return Fail(quota.error());
    if (quota && quota->limit_bytes > 0) page.quotas.emplace_back(path, *quota);
  }
  return page;
}

}  // namespace godwit::files
