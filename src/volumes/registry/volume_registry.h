#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "effects/wait_queue.h"
#include "identity/registry.h"
#include "volumes/registry/volume_selection.h"

namespace godwit::identity {

// Registers volume roots, and verifies them on this host; see volume_records.h.
class VolumeRegistry {
 public:
  VolumeRegistry(const Dependencies& dependencies, Registry& registry)
      : dependencies_(dependencies),
        registry_(registry),
        completion_(dependencies.environment.scheduler) {}

  // These commit `change` with the share's registration. The first requires that it creates the
  // share. The second also adopts or forgets the volumes inside the share.
  Task<RequestResult<>> AddShare(const proto::ShareSetRequest& request,
                                 const ShareDirectory& directory, Registry::Change change);
  Task<RequestResult<>> AdoptShare(const proto::ShareSetRequest& request,
                                   const ShareDirectory& directory, Registry::Change change);

  // Returns the registered record of the share, or of the nested volume at `path` if `share_name`
  // is empty. Registers it first if necessary.
  Task<RequestResult<VolumeRoot>> ResolveRoot(std::string share_name, std::string path);

  // Fails with the cause if this node must not serve `root`, which it finds on `device`. The root
  // need not have a record any more.
  Task<RequestResult<>> VerifyRoot(VolumeRoot root, std::uint64_t device);

  Task<SystemResult<RootAliases>> FindRootAliases(std::uint32_t file_system_id);

  // Returns the causes for the mounts inside the shares that it cannot register.
  Task<std::vector<std::string>> RegisterNestedMounts();
  // Returns the shares, and the nested volumes that are inside one.
  Task<std::vector<VolumeRoot>> ListServedRoots();

  // In the background, registers what lacks a registration, and the mounts inside the shares. The
  // first call also gives a volume ID to each share that has none.
  void HandleChange();

  Task<> WaitForLatestRecords() { std::ignore = co_await registry_.ReadRecords(); }
  // These describe the changes that this node has applied. A change invalidates their results.
  const std::vector<VolumeRoot>& GetRoots() { return *GetSharedRoots(); }
  const RootPaths& GetRootPaths();
  bool IsRegistered(const std::string& share_name, const std::string& path);

 private:
  struct Registration {
    RegistrationMode mode = RegistrationMode::kNew;
    VolumeRoot root;
    std::optional<std::uint32_t> requested_id;
    std::set<std::uint64_t> surplus_volume_ids;  // Of its directory.
  };

  struct SelectedRoots {
    std::vector<VolumeRoot> roots;
    std::uint64_t guard_id = 0;  // Zero unless they replace an ID with which clients can connect.
  };

  // Returns the same object for as long as the roots are equal.
  const std::shared_ptr<const std::vector<VolumeRoot>>& GetSharedRoots();
  std::optional<VolumeRoot> FindRoot(const VolumeRoot& key);
  // Fails if the directory is missing or not on the root's volume.
  Task<RequestResult<FileMetadata>> LocateRoot(const VolumeRoot& root);
  Task<RequestResult<>> RegisterRoot(Registration registration, Registry::Change change);
  Task<std::set<std::uint64_t>> FindSurplusVolumeIds(const std::string& path);
  // Stores a volume ID in `root`, unless it may be a directory below a missing mount.
  Task<RequestResult<>> IdentifyUnverifiedRoot(VolumeRoot& root, std::uint64_t device);
  Task<RequestResult<>> CommitRegistration(const Registration& registration,
                                           const FileMetadata& directory, Registry::Change change);
  Task<RequestResult<SelectedRoots>> SelectRoots(IdSelection selection,
                                                 const FileMetadata& directory);
  Task<bool> AdvanceGeneration(std::uint64_t device);
  Task<RequestResult<std::optional<VolumeRoot>>> FindSecondMountWithTimeout(
      VolumeRoot subject, std::vector<VolumeRoot> candidates);
  // Fails if clients of any node still use the ID of `root` on a volume that it has replaced.
  Task<RequestResult<>> CheckOtherNodes(const VolumeRoot& root, std::uint64_t device);
  Task<RequestResult<>> AdoptNestedRoot(VolumeRoot root);
  Task<> RegisterInBackground();
  bool IsSnapshot(const VolumeRoot& root);
  bool IsInsideShare(const std::string& path);

  const Dependencies& dependencies_;
  Registry& registry_;
  std::optional<std::uint64_t> cached_version_;
  std::uint64_t roots_hash_ = 0;                              // See HashVolumeRoots.
  std::shared_ptr<const std::vector<VolumeRoot>> roots_;      // Jobs share it.
  std::map<std::uint32_t, std::uint64_t> confirmed_devices_;  // By ID; see CheckOtherNodes.
  // The reserved version and the device of each AdvanceGeneration that has succeeded.
  std::set<std::pair<std::uint64_t, std::uint64_t>> advanced_devices_;
  RootPaths root_paths_;
  std::shared_ptr<const std::vector<VolumeRoot>> examined_roots_;  // By RegisterInBackground.
  bool is_examining_ = false;
  std::set<std::string> resolving_paths_;
  WaitQueue completion_;
  TaskScope tasks_;
};

}  // namespace godwit::identity
