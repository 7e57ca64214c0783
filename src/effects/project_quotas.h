#pragma once

#include <cstdint>

#include "effects/file_system.h"

namespace godwit {

struct Quota {
  std::uint64_t limit_bytes = 0;  // Zero without a limit.
  std::uint64_t used_bytes = 0;
};

// The project quotas of XFS and ext4. These blocking calls run inside a Storage job, on descriptors
// that are open for reading.
class ProjectQuotas {
 public:
  virtual ~ProjectQuotas() = default;

  // Returns true if the volume of `file` enforces them.
  virtual bool IsEnforced(Descriptor file) = 0;
  // Returns zero for a file in no project.
  virtual SystemResult<std::uint32_t> GetProjectId(Descriptor file) = 0;
  // A directory passes the project on to its new entries. One in no project takes any entry.
  virtual SystemResult<> SetProjectId(Descriptor file, std::uint32_t id, bool is_directory) = 0;
  // Returns nullopt for a project that has neither a file nor a limit on the volume of `file`.
  virtual SystemResult<std::optional<Quota>> GetQuota(Descriptor file, std::uint32_t id) = 0;
  virtual SystemResult<> SetLimit(Descriptor file, std::uint32_t id, std::uint64_t limit_bytes) = 0;
};

}  // namespace godwit
