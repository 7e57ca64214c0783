#pragma once

#include <functional>
#include <memory>
#include <string>

#include "effects/project_quotas.h"
#include "volumes/share_directory.h"

namespace godwit::files {

// The cluster's records of shares and of the volumes inside them. The defaults describe none.
struct VolumeCallbacks {
  // Fails if the address's file system ID is not certainly that of `device`, and of no other.
  std::function<Task<ShareResult<void>>(ShareAddress address, std::uint64_t device)> verify_volume =
      [](ShareAddress, std::uint64_t) -> Task<ShareResult<void>> { co_return {}; };

  // Returns the address of the volume at a mount point inside a share, equally on every node.
  std::function<Task<ShareResult<ShareAddress>>(std::string path)> resolve_nested_volume =
      [](std::string) -> Task<ShareResult<ShareAddress>> {
    co_return Fail(ShareError{"no volumes are recorded"});
  };

  // The result is valid until the caller suspends.
  std::function<const RootPaths&()> get_root_paths = []() -> const RootPaths& {
    static const RootPaths no_paths;
    return no_paths;
  };

  // Reads the storage, and so can block.
  std::function<Task<SystemResult<RootAliases>>(std::uint32_t file_system_id)> find_root_aliases =
      [](std::uint32_t) -> Task<SystemResult<RootAliases>> { co_return RootAliases(); };

  // Counts a root's descriptor until the result is destroyed. Returns null at the node's limit.
  std::function<std::shared_ptr<const void>()> reserve_descriptor = [] {
    return std::make_shared<char>();
  };

  ProjectQuotas* project_quotas = nullptr;
};

}  // namespace godwit::files
