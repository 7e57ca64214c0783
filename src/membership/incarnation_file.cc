#include "membership/incarnation_file.h"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>

#include "effects/unsafe_mounts.h"
#include "godwit/proto/membership.pb.h"
#include "membership/lease_file.h"

namespace godwit::membership {
namespace {

using cluster_log::LogError;
using cluster_log::LogErrorCode;

constexpr std::ptrdiff_t kMaxStoredBootCount = 16;
constexpr char kDeathSuffix[] = ".dead";

std::string GetDeathFileName(Member member) {
  return GetIncarnationFileName(member) + kDeathSuffix;
}

// The counter has a file of its own, because storage can block the reads of a file for minutes
// after its writer's host has failed. Proof of death and a restart need only this one.
std::string GetHostFileName(Member member) { return GetIncarnationFileName(member) + ".host"; }

std::string GetRemoteStorageFileName(Member member) {
  return GetIncarnationFileName(member) + ".remote";
}

std::string GetClientLeaseFileName(Member member) {
  return GetIncarnationFileName(member) + ".client-lease";
}

std::string GetAgentFileName(Member member) { return GetIncarnationFileName(member) + ".agent"; }

LogResult<> WriteHostFile(const Directory& directory, Member self,
                          const Registration& registration) {
  const ProcessIdentity& identity = registration.identity;
  proto::HostFile file;
  const std::vector<std::string>& ids = registration.earlier_boot_ids;
  file.mutable_earlier_boot_ids()->Add(ids.end() - std::min(std::ssize(ids), kMaxStoredBootCount),
                                       ids.end());
  file.set_host_id(identity.host_id);
  file.set_boot_id(identity.boot_id);
  file.set_hardware_id(identity.hardware_id);
  file.set_is_physical_machine(identity.is_physical_machine);
  const auto created = directory.CreateSyncedFile(GetHostFileName(self), file.SerializeAsString());
  if (!created) return Fail(created.error());
  return {};
}

LogResult<proto::HostFile> ReadHostFile(const Directory& directory, Member member) {
  const std::string name = GetHostFileName(member);
  const auto content = directory.ReadFile(name);
  if (!content) return Fail(content.error());
  proto::HostFile file;
  if (file.ParseFromString(*content) && !file.boot_id().empty()) return file;
  return Fail(LogError{LogErrorCode::kDamaged, directory.GetPath(name) + " is damaged"});
}

bool HasSameHost(const proto::HostFile& file, const ProcessIdentity& identity) {
  return file.host_id() == identity.host_id &&
         (file.hardware_id().empty() || file.hardware_id() == identity.hardware_id);
}

// A virtual machine's UUID proves nothing: a second hypervisor can start it while the first runs
// it.
bool HasSamePhysicalMachine(const proto::HostFile& file, const ProcessIdentity& identity) {
  return file.is_physical_machine() && identity.is_physical_machine &&
         file.hardware_id() == identity.hardware_id;
}

void AddEarlierBoot(const std::string& boot_id, Registration& registration) {
  if (boot_id == registration.identity.boot_id) return;
  std::vector<std::string>& ids = registration.earlier_boot_ids;
  std::erase(ids, boot_id);
  ids.push_back(boot_id);
}

// Requires: `file` has another boot ID than this process.
bool IsFromEarlierBoot(const proto::HostFile& file, const Registration& registration) {
  const auto is_known = [&](const std::string& boot_id) {
    return std::ranges::count(registration.earlier_boot_ids, boot_id) > 0;
  };
  if (is_known(file.boot_id())) return true;
  // This node need not have run in that boot if all nodes share one host. A local disk shows that
  // they do, and so does a boot in which both have run.
  if (registration.fencing_method != FencingMethod::kProcess) return false;
  if (registration.mount.is_local) return file.host_id() == registration.identity.host_id;
  return HasSameHost(file, registration.identity) &&
         std::ranges::any_of(file.earlier_boot_ids(), is_known);
}

LogResult<Registration> FindPredecessors(const Directory& directory, Member self,
                                         const ProcessIdentity& identity) {
  const auto names = directory.ListNames();
  if (!names) return Fail(names.error());
  Registration registration{.identity = identity};
  for (const std::string& name : *names) {
    std::uint64_t incarnation = 0;
    std::from_chars(name.data() + (name.find('.') + 1), name.data() + name.size(), incarnation, 16);
    const Member member{self.id, Incarnation{incarnation}};
    if (name != GetHostFileName(member) || member == self) continue;
    const auto file = ReadHostFile(directory, member);
    // A predecessor that died while it wrote its file was never a member.
    if (!file && file.error().code == LogErrorCode::kDamaged) continue;
    if (!file) return Fail(file.error());
    registration.predecessors.push_back(member);
    // Only this node's own files are evidence of a reboot: cloned machines share a host ID.
    if (!HasSameHost(*file, identity)) continue;
    for (const std::string& id : file->earlier_boot_ids()) AddEarlierBoot(id, registration);
    AddEarlierBoot(file->boot_id(), registration);
  }
  return registration;
}

LogResult<bool> IsLockFree(const Directory& directory, Member member) {
  const std::string name = GetIncarnationFileName(member);
  const auto file = directory.OpenFile(name, OpenMode::kReadWrite);
  if (!file) return Fail(file.error());
  return directory.AddContext(directory.GetFileSystem().TryLockFile(**file), "lock", name);
}

LogResult<> CreateMarkerFile(const Directory& directory, const std::string& name) {
  const auto file = directory.CreateEmptyFile(name);
  if (!file && file.error().code != LogErrorCode::kConflict) return Fail(file.error());
  return {};
}

LogResult<DeathEvidence> InspectLock(const Directory& directory, Member target,
                                     const Registration& registration, bool is_exiting) {
  const auto file = ReadHostFile(directory, target);
  if (!file) return Fail(file.error());
  const bool is_same_kernel = file->boot_id() == registration.identity.boot_id;
  const bool is_exit_proof =
      AreWritesCompleteAtExit(registration.mount, registration.fencing_method);
  // Version 0.1.0 published no proof when a cluster was stopped, and recorded no mounts. An upgrade
  // stops all nodes, which is assumed to outlast their requests, as a reboot does.
  const bool is_upgrade = !file->has_hardware_id();
  const bool is_usable =
      is_same_kernel ? is_exit_proof || is_upgrade : IsFromEarlierBoot(*file, registration);
  if (!is_usable) return DeathEvidence::kNone;
  // Unless it is the same machine, this host can be a clone whose original is cut off, with a write
  // in its kernel.
  const bool may_be_clone = !is_same_kernel && !is_upgrade && !registration.mount.is_local &&
                            registration.fencing_method != FencingMethod::kProcess;
  if (may_be_clone && (registration.fencing_method == FencingMethod::kCephFs ||
                       !HasSamePhysicalMachine(*file, registration.identity))) {
    return DeathEvidence::kEarlierBoot;
  }
  const auto is_free =
      is_same_kernel && is_exiting ? LogResult<bool>(true) : IsLockFree(directory, target);
  if (!is_free) return Fail(is_free.error());
  if (!*is_free) return may_be_clone ? DeathEvidence::kEarlierBoot : DeathEvidence::kNone;
  if (!is_same_kernel || !is_exit_proof) {
    // No second kernel has a local file system mounted.
    if (registration.mount.is_local) return DeathEvidence::kProof;
    return DeathEvidence::kReboot;
  }
  // After the lock is free, because until then `target` can create this file.
  return directory.HasFile(GetRemoteStorageFileName(target)).map([](bool has_remote_storage) {
    return has_remote_storage ? DeathEvidence::kNone : DeathEvidence::kProof;
  });
}

}  // namespace

std::string GetIncarnationFileName(Member member) {
  return fmt::format("{}.{:016x}", member.id, ToInteger(member.incarnation));
}

std::string GetDeathFilePath(std::string_view cluster_directory, Member member) {
  return fmt::format("{}/{}/{}", cluster_directory, cluster_log::kIncarnationDirectory,
                     GetDeathFileName(member));
}

// A FUSE server completes a killed process's requests before that process exits. Only with one host
// are the next holder's requests known to pass through the same server.
bool AreWritesCompleteAtExit(const MountInfo& mount, FencingMethod method) {
  return mount.is_local || (mount.type.starts_with("fuse") && method == FencingMethod::kProcess);
}

LogResult<Registration> RegisterIncarnation(const Directory& directory, Member self,
                                            const ProcessIdentity& identity, FencingMethod method) {
  FileSystem& file_system = directory.GetFileSystem();
  auto registration = FindPredecessors(directory, self, identity);
  if (!registration) return registration;
  auto mount =
      directory.AddContext(file_system.GetMountInfo(directory.GetDescriptor()), "inspect", "");
  if (!mount) return Fail(mount.error());
  if (const auto defect = FindMountDefect(file_system, directory.GetDescriptor(), *mount)) {
    return Fail(LogError{LogErrorCode::kMissing,
                         fmt::format("cannot use {}: {}", directory.GetPath(""), *defect)});
  }
  const std::string name = GetIncarnationFileName(self);
  // These are left by a failed attempt.
  directory.DiscardFile(name);
  directory.DiscardFile(GetHostFileName(self));
  const auto written = WriteHostFile(directory, self, *registration);
  if (!written) return Fail(written.error());
  auto locked_file = directory.CreateSyncedFile(name, GetInitialLeaseFileContent());
  if (!locked_file) return Fail(locked_file.error());
  const auto is_locked = directory.AddContext(file_system.TryLockFile(**locked_file), "lock", name);
  if (!is_locked) return Fail(is_locked.error());
  if (!*is_locked) {
    return Fail(LogError{LogErrorCode::kConflict, directory.GetPath(name) + " is already locked"});
  }
  if (const auto synced = directory.SyncNames(); !synced) return Fail(synced.error());
  // A second descriptor, because NFS fails all I/O through one whose lock the server has lost.
  const auto lease_file = directory.AddContext(
      OpenLeaseFile(file_system, directory.GetDescriptor(), name), "open", name);
  if (!lease_file) return Fail(lease_file.error());
  std::ignore = locked_file->Release();
  registration->fencing_method = method;
  registration->mount = std::move(*mount);
  registration->lease_file = *lease_file;
  return registration;
}

LogResult<> PublishRemoteStorageUse(const Directory& directory, Member self) {
  return CreateMarkerFile(directory, GetRemoteStorageFileName(self)).and_then([&] {
    return directory.SyncNames();
  });
}

LogResult<> SetClientLeaseUse(const Directory& directory, Member self, bool is_used) {
  if (!is_used) {
    directory.DiscardFile(GetClientLeaseFileName(self));
    return {};
  }
  auto created = CreateMarkerFile(directory, GetClientLeaseFileName(self));
  if (created || created.error().code != LogErrorCode::kDiskFull) return created;
  // A hole at the end of the lease file needs no space. It states the same, and is never removed.
  const std::string name = GetIncarnationFileName(self);
  const auto file = directory.OpenFile(name, OpenMode::kWrite);
  if (!file) return Fail(file.error());
  return directory.AddContext(
      directory.GetFileSystem().TruncateFile(**file, GetInitialLeaseFileContent().size() + 1),
      "extend", name);
}

LogResult<bool> HasClientLeaseUse(const Directory& directory, Member member) {
  auto has_marker = directory.HasFile(GetClientLeaseFileName(member));
  if (has_marker.value_or(true)) return has_marker;
  const std::string name = GetIncarnationFileName(member);
  const auto file = directory.OpenFile(name, OpenMode::kRead);  // It refreshes a cached size.
  if (!file) return Fail(file.error());
  return directory.AddContext(directory.GetFileSystem().GetMetadata(**file), "stat", name)
      .map(
          [](const auto& metadata) { return metadata.size > GetInitialLeaseFileContent().size(); });
}

LogResult<bool> AnnounceAgent(const Directory& directory, Member target) {
  return CreateMarkerFile(directory, GetAgentFileName(target))
      .and_then([&] { return directory.HasFile(GetDeathFileName(target)); })
      .map([](bool is_dead) { return !is_dead; });
}

LogResult<bool> IsAgentAnnounced(const Directory& directory, Member target) {
  return directory.HasFile(GetAgentFileName(target));
}

LogResult<DeathEvidence> FindDeathEvidence(const Directory& directory, Member target,
                                           const Registration& registration, bool is_exiting) {
  const auto is_published = directory.HasFile(GetDeathFileName(target));
  if (!is_published) return Fail(is_published.error());
  if (*is_published) return DeathEvidence::kProof;
  auto evidence = InspectLock(directory, target, registration, is_exiting);
  // A full volume prevents the publication, which only other hosts need.
  if (evidence == DeathEvidence::kProof) std::ignore = PublishDeath(directory, target);
  return evidence;
}

LogResult<> PublishDeath(const Directory& directory, Member member) {
  return CreateMarkerFile(directory, GetDeathFileName(member));
}

LogResult<> PublishDeaths(const Directory& directory, const std::vector<std::string>& dead_names) {
  const auto names = directory.ListNames();
  if (!names) return Fail(names.error());
  for (const std::string& name : dead_names) {
    if (!std::ranges::binary_search(*names, name) ||
        std::ranges::binary_search(*names, name + kDeathSuffix)) {
      continue;
    }
    if (auto created = CreateMarkerFile(directory, name + kDeathSuffix); !created) return created;
  }
  return {};
}

LogResult<> RemovePredecessors(const Directory& directory, const Registration& registration) {
  const auto names = directory.ListNames();
  if (!names) return Fail(names.error());
  for (const Member predecessor : registration.predecessors) {
    if (!std::ranges::binary_search(*names, GetDeathFileName(predecessor)) &&
        !IsLockFree(directory, predecessor).value_or(false)) {
      continue;
    }
    for (const std::string& name : *names) {
      if (name.starts_with(GetIncarnationFileName(predecessor))) directory.DiscardFile(name);
    }
  }
  return {};
}

}  // namespace godwit::membership
