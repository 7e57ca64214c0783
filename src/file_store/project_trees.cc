#include "file_store/project_trees.h"

#include <fmt/format.h>

#include "base/parse_integer.h"

namespace godwit::files {
namespace {

using std::errc;

// "INODE ID" on the owner of a project. The inode number keeps a copy of it from owning that too.
constexpr char kOwnProjectKey[] = "trusted.godwit.project";
// Far above the IDs that administrators assign by hand.
constexpr std::uint32_t kFirstProjectId = 1 << 30;

// Starting at the inode number keeps simultaneous commands apart.
std::uint32_t GetPreferredId(const FileMetadata& directory) {
  return kFirstProjectId + directory.inode % kFirstProjectId;
}

std::string FormatRecordPrefix(const FileMetadata& directory) {
  return fmt::format("{} ", directory.inode);
}

struct Assignment {
  // A directory precedes its entries, so the files that are created meanwhile inherit the project.
  SystemResult<> AssignTree(Descriptor directory) {
    const auto entries = projects.SetProjectId(directory, id, true).and_then([&] {
      return file_system.ListDirectory(directory);
    });
    if (!entries) return Fail(entries.error());
    for (const DirectoryEntry& entry : *entries) {
      if (IsInternalName(entry.name)) continue;
      const SystemResult<> assigned = AssignEntry(directory, entry.name);
      if (!assigned && !IsRemovalError(assigned.error())) return assigned;
    }
    return {};
  }

  SystemResult<> AssignEntry(Descriptor directory, const std::string& name) {
    const auto metadata = file_system.GetMetadataAt(directory, name);
    if (!metadata) return Fail(metadata.error());
    if (metadata->is_mount_point ||
        (metadata->type != FileType::kRegular && !IsDirectory(*metadata)))
      return {};
    return OpenForReading(file_system, directory, name).and_then([&](const ScopedDescriptor& file) {
      if (!IsDirectory(*metadata)) return projects.SetProjectId(*file, id, false);
      return HasInnerQuota(*file).and_then(
          [&](bool has_quota) { return has_quota ? SystemResult<>() : AssignTree(*file); });
    });
  }

  SystemResult<bool> HasInnerQuota(Descriptor directory) {
    const auto own_id = FindOwnProject(file_system, projects, directory, previous_id);
    if (!own_id || *own_id == 0 || *own_id == id) return own_id.map([](auto) { return false; });
    return projects.GetQuota(directory, *own_id).map([](const std::optional<Quota>& quota) {
      return quota && quota->limit_bytes > 0;
    });
  }

  FileSystem& file_system;
  ProjectQuotas& projects;
  const std::uint32_t id;
  const std::uint32_t previous_id;
};

SystemResult<std::uint32_t> ReadProjectId(FileSystem& file_system, ProjectQuotas& projects,
                                          Descriptor directory) {
  return OpenForReading(file_system, directory, "").and_then([&](const ScopedDescriptor& opened) {
    return projects.GetProjectId(*opened);
  });
}

// The storage moves an entry into a project's directory only if it is in that project.
SystemResult<> RenameIntoProject(FileSystem& file_system, ProjectQuotas& projects,
                                 const EntryName& source, Descriptor target_directory,
                                 absl::FunctionRef<SystemResult<>()> rename_source) {
  const auto metadata = file_system.GetMetadataAt(source.directory, source.name);
  if (!metadata) return Fail(metadata.error());
  const bool is_directory = IsDirectory(*metadata);
  // The other links of a file stay where they are.
  if (!is_directory && (metadata->type != FileType::kRegular || metadata->link_count > 1))
    return rename_source();
  const auto file = OpenForReading(file_system, source.directory, source.name);
  const auto id = file.and_then([&](const auto& opened) { return projects.GetProjectId(*opened); });
  const auto parent_id = ReadProjectId(file_system, projects, source.directory);
  const auto target_id = ReadProjectId(file_system, projects, target_directory);
  for (const auto& result : {id, parent_id, target_id}) {
    if (!result) return Fail(result.error());
  }
  if (*id == *target_id) return rename_source();
  if (is_directory) {
    const auto own_id = FindOwnProject(file_system, projects, **file, *parent_id);
    if (!own_id) return Fail(own_id.error());
    if (*own_id == 0 && *parent_id != *target_id) return Fail(errc::cross_device_link);
    if (*own_id == 0 || *target_id == 0) return rename_source();
    // After a crash before the last step, SetQuota finds the project by that record.
    if (const auto recorded = RecordOwnProject(file_system, projects, **file, *own_id); !recorded)
      return Fail(recorded.error());
  }
  const SystemResult<> renamed =
      projects.SetProjectId(**file, *target_id, is_directory).and_then(rename_source);
  if (renamed && !is_directory) return {};
  return projects.SetProjectId(**file, *id, is_directory) ? renamed : Fail(errc::io_error);
}

}  // namespace

SystemResult<std::uint32_t> FindOwnProject(FileSystem& file_system, ProjectQuotas& projects,
                                           Descriptor directory, std::uint32_t parent_id,
                                           bool is_listed) {
  const auto metadata = file_system.GetMetadata(directory);
  if (!metadata) return Fail(metadata.error());
  const auto record = file_system.ReadExtendedAttribute(directory, "", kOwnProjectKey);
  if (!record && record.error() != errc::no_message_available) return Fail(record.error());
  if (const std::string prefix = FormatRecordPrefix(*metadata);
      record && record->starts_with(prefix))
    return ParseInteger<std::uint32_t>(record->substr(prefix.size())).value_or(0);
  // Neither release 0.4.0 nor an administrator's own tools have left a record.
  return projects.GetProjectId(directory).map([&](std::uint32_t id) {
    const bool is_own = is_listed || id < kFirstProjectId || id == GetPreferredId(*metadata);
    return is_own && id != parent_id ? id : 0;
  });
}

SystemResult<std::uint32_t> RecordOwnProject(FileSystem& file_system, ProjectQuotas& projects,
                                             Descriptor directory, std::uint32_t id) {
  const auto metadata = file_system.GetMetadata(directory);
  if (!metadata) return Fail(metadata.error());
  for (std::uint32_t candidate = GetPreferredId(*metadata); id == 0; ++candidate) {
    const auto quota = projects.GetQuota(directory, candidate);
    if (!quota) return Fail(quota.error());
    if (!*quota) id = candidate;
  }
  return file_system
      .WriteExtendedAttribute(directory, "", kOwnProjectKey,
                              FormatRecordPrefix(*metadata) + fmt::to_string(id))
      .map([id] { return id; });
}

SystemResult<> ClearOwnProject(FileSystem& file_system, Descriptor directory) {
  return file_system.RemoveExtendedAttribute(directory, "", kOwnProjectKey);
}

SystemResult<> AssignProject(FileSystem& file_system, ProjectQuotas& projects, Descriptor directory,
                             std::uint32_t id, std::uint32_t previous_id) {
  return Assignment{file_system, projects, id, previous_id}.AssignTree(directory);
}

SystemResult<> RenameAmongProjects(FileSystem& file_system, ProjectQuotas* projects,
                                   const EntryName& source, Descriptor target_directory,
                                   absl::FunctionRef<SystemResult<>()> rename_source) {
  if (projects == nullptr) return rename_source();
  // A save stays in its directory, and pays nothing.
  if (source.directory == target_directory) {
    const SystemResult<> renamed = rename_source();
    if (renamed != Fail(errc::cross_device_link)) return renamed;
  }
  if (!projects->IsEnforced(source.directory)) return rename_source();
  return RenameIntoProject(file_system, *projects, source, target_directory, rename_source);
}

}  // namespace godwit::files
