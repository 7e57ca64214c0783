#pragma once

// Keeps each file on XFS and ext4 in the project of the nearest quota above it. A directory *owns*
// the project of its quota. The functions run inside a Storage job, and a `directory` is open for
// reading. See journal/quotas.md.

#include <absl/functional/function_ref.h>

#include "effects/project_quotas.h"
#include "file_store/entry_jobs.h"

namespace godwit::files {

// Returns the project that `directory` owns, or zero. `parent_id` is that of its parent. With
// `is_listed`, its path is known to have had a quota.
SystemResult<std::uint32_t> FindOwnProject(FileSystem& file_system, ProjectQuotas& projects,
                                           Descriptor directory, std::uint32_t parent_id,
                                           bool is_listed = false);

// Makes `directory` the owner of `id`, or of an unused project if that is zero. Returns that.
SystemResult<std::uint32_t> RecordOwnProject(FileSystem& file_system, ProjectQuotas& projects,
                                             Descriptor directory, std::uint32_t id);
SystemResult<> ClearOwnProject(FileSystem& file_system, Descriptor directory);

// Puts `directory` and its content into the project `id`, except for inner quotas and other
// volumes. `previous_id` is the project of the quota that they leave.
SystemResult<> AssignProject(FileSystem& file_system, ProjectQuotas& projects, Descriptor directory,
                             std::uint32_t id, std::uint32_t previous_id);

// Calls `rename_source`, which moves `source` into `target_directory`. A file changes to the
// project there, and a quota's directory keeps its own. Any other directory fails with
// cross_device_link if it would change its project. `projects` can be null.
SystemResult<> RenameAmongProjects(FileSystem& file_system, ProjectQuotas* projects,
                                   const EntryName& source, Descriptor target_directory,
                                   absl::FunctionRef<SystemResult<>()> rename_source);

}  // namespace godwit::files
