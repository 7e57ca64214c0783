#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster_log/directory.h"
#include "membership/host.h"

// Each incarnation has a file on the shared storage, in which it advances a counter and on which
// it holds an OFD lock until it has exited. These functions block; `directory` holds those files.
namespace godwit::membership {

using cluster_log::Directory;
using cluster_log::LogResult;

// The names of an incarnation's other files start with this name and a period.
std::string GetIncarnationFileName(Member member);

// Returns the path of the file that PublishDeath creates.
std::string GetDeathFilePath(std::string_view cluster_directory, Member member);

struct Registration {
  std::vector<Member> predecessors;      // Other incarnations of this node that have a file.
  std::set<std::string> ended_boot_ids;  // Earlier boots of this host, in which they ran.
};

// Creates the files of `self` durably, and holds its lock for the rest of the process's life.
LogResult<Registration> RegisterIncarnation(const Directory& directory, Member self,
                                            const ProcessIdentity& identity);

LogResult<> WriteCounter(const Directory& directory, Member self, std::uint64_t counter);

// Can block for minutes if the host of `target` failed during a WriteCounter.
LogResult<std::uint64_t> ReadCounter(const Directory& directory, Member target);

// Returns whether `target` is proven dead, and publishes a new proof.
LogResult<bool> FindProofOfDeath(const Directory& directory, Member target,
                                 const ProcessIdentity& identity, const Registration& registration);

// States to every host that `member` can no longer write.
LogResult<> PublishDeath(const Directory& directory, Member member);

// Deletes the files of the predecessors that are proven dead. Requires: no view lists them.
LogResult<> RemovePredecessors(const Directory& directory, const ProcessIdentity& identity,
                               const Registration& registration);

}  // namespace godwit::membership
