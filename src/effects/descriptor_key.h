#pragma once

#include <string>

#include "effects/file_system.h"

namespace godwit {

// The cluster's secret that signs stored security descriptors.
struct DescriptorKey {
  std::string secret;
  WallTime creation_time;  // By the storage's clock.
};

class DescriptorKeySource {
 public:
  virtual ~DescriptorKeySource() = default;

  // Runs inside any Storage job. After a success, it makes no further call.
  virtual SystemResult<DescriptorKey> GetKey(FileSystem& file_system) = 0;
};

}  // namespace godwit
