#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster_log/directory.h"
#include "membership/host.h"
#include "membership/options.h"

// Each incarnation has a lease file on the shared storage, on which it holds an OFD lock until it
// has exited, and further files with evidence about its death. These functions block; `directory`
// holds those files.
namespace godwit::membership {

using cluster_log::Directory;
using cluster_log::LogResult;

// Returns the name of the lease file. Those of an incarnation's other files start with it and a
// period.
std::string GetIncarnationFileName(Member member);

// Returns the path of the file that PublishDeath creates.
std::string GetDeathFilePath(std::string_view cluster_directory, Member member);

// Returns whether no write through `mount` can land after its process has exited. On other storage,
// dirty pages and queued requests outlive the process.
bool AreWritesCompleteAtExit(const MountInfo& mount, FencingMethod method);

struct Registration {
  ProcessIdentity identity;
  FencingMethod fencing_method{};
  MountInfo mount;  // Of the cluster directory.
  Descriptor lease_file{};
  std::vector<Member> predecessors;  // Other incarnations of this node that have a file.
  // The latest boots in which this node ran with this host's identity, oldest first.
  std::vector<std::string> earlier_boot_ids;
};

// Creates the files of `self` durably, and holds its lock for the rest of the process's life.
LogResult<Registration> RegisterIncarnation(const Directory& directory, Member self,
                                            const ProcessIdentity& identity, FencingMethod method);

// States durably that the free lock of `self` will not prove its death.
// Requires: it has not yet written through a mount for which AreWritesCompleteAtExit is false.
LogResult<> PublishRemoteStorageUse(const Directory& directory, Member self);

// States whether a client relies on the lease of `self`; see ClientLeaseMarker. It needs no sync,
// because no lease outlasts a reboot.
LogResult<> SetClientLeaseUse(const Directory& directory, Member self, bool is_used);
LogResult<bool> HasClientLeaseUse(const Directory& directory, Member member);

// States that a non-member may be running a fence agent for `target`, which no heartbeat tells.
// Returns false if the death of `target` is already published.
LogResult<bool> AnnounceAgent(const Directory& directory, Member target);
LogResult<bool> IsAgentAnnounced(const Directory& directory, Member target);

enum class DeathEvidence : std::uint8_t {
  kNone,
  kEarlierBoot,  // Of this host, or of its original if this is a clone. Only a fence agent counts.
  // Its lock is free, and its host has rebooted: that is this physical machine, or the only host.
  // This replaces the fence agent, but not the lease's end.
  kReboot,
  kProof,
};

// Publishes a new proof. With `is_exiting`, the lock of `target` counts as free; see
// Host::IsExiting.
LogResult<DeathEvidence> FindDeathEvidence(const Directory& directory, Member target,
                                           const Registration& registration,
                                           bool is_exiting = false);

// States to every host that `member` can no longer write.
LogResult<> PublishDeath(const Directory& directory, Member member);

// Does so for each of `dead_names`, as GetIncarnationFileName returns them, that has a lease file.
LogResult<> PublishDeaths(const Directory& directory, const std::vector<std::string>& dead_names);

// Deletes the files of the predecessors that do not run. Requires: no view lists them.
LogResult<> RemovePredecessors(const Directory& directory, const Registration& registration);

}  // namespace godwit::membership
