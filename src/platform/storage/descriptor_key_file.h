#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "effects/descriptor_key.h"

namespace godwit::platform {

// The file `descriptor-key` in the cluster directory. Thread-safe.
class DescriptorKeyFile final : public DescriptorKeySource {
 public:
  // With `can_create`, a cluster without a key gets one.
  DescriptorKeyFile(std::string cluster_directory, bool can_create)
      : cluster_directory_(std::move(cluster_directory)), can_create_(can_create) {}

  SystemResult<DescriptorKey> GetKey(FileSystem& file_system) override;

 private:
  const std::string cluster_directory_;
  const bool can_create_;
  std::mutex mutex_;  // Never held during a storage call.
  std::optional<DescriptorKey> key_;
};

}  // namespace godwit::platform
