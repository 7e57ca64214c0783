#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "membership/incarnation_file.h"
#include "membership/incarnation_storage.h"
#include "membership/local_node.h"
#include "membership/options.h"

namespace godwit::membership {

// Ensures that whatever declares this incarnation dead also stops its writes on every mount that it
// uses: the fence under FencingMethod::kCephFs, and otherwise its free lock.
class MountRegistry {
 public:
  MountRegistry(const LocalNode& node, const Options& options,
                const IncarnationStorage& incarnations)
      : node_(node), options_(options), incarnations_(incarnations) {}

  // Finds the devices of the mounts that the fence agent has identified. Blocks.
  LogResult<std::set<std::uint64_t>> OpenFencedMounts(FileSystem& file_system) const;
  void Start(const Registration& registration, std::set<std::uint64_t> fenced_devices);

  // See Membership::AdmitMount.
  Task<Result<void, std::string>> AdmitMount(std::uint64_t device, MountInfo mount);

  // Returns whether no write of this process can land after it has exited.
  bool AreAllWritesCompleteAtExit() const { return !has_remote_mount_; }

 private:
  const LocalNode& node_;
  const Options& options_;
  const IncarnationStorage& incarnations_;
  std::set<std::uint64_t> fenced_devices_;
  bool has_remote_mount_ = false;  // And the peers can tell.
};

}  // namespace godwit::membership
