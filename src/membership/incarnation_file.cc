#include "membership/incarnation_file.h"

#include <charconv>

#include <fmt/format.h>

#include "godwit/proto/membership.pb.h"

namespace godwit::membership {
namespace {

using cluster_log::LogError;
using cluster_log::LogErrorCode;

std::string GetDeathFileName(Member member) { return GetIncarnationFileName(member) + ".dead"; }

std::string EncodeIncarnationFile(const ProcessIdentity& identity, std::uint64_t counter) {
  proto::IncarnationFile file;
  file.set_counter(counter);
  file.set_host_id(identity.host_id);
  file.set_boot_id(identity.boot_id);
  return file.SerializeAsString();
}

LogResult<proto::IncarnationFile> ReadIncarnationFile(const Directory& directory, Member member) {
  const std::string name = GetIncarnationFileName(member);
  const auto content = directory.ReadFile(name);
  if (!content) return Fail(content.error());
  proto::IncarnationFile file;
  if (file.ParseFromString(*content) && !file.boot_id().empty()) return file;
  return Fail(LogError{LogErrorCode::kDamaged, directory.GetPath(name) + " is damaged"});
}

LogResult<Registration> FindPredecessors(const Directory& directory, Member self,
                                         const ProcessIdentity& identity) {
  const auto names = directory.ListNames();
  if (!names) return Fail(names.error());
  Registration registration;
  for (const std::string& name : *names) {
    std::uint64_t incarnation = 0;
    std::from_chars(name.data() + (name.find('.') + 1), name.data() + name.size(), incarnation, 16);
    const Member member{self.id, Incarnation{incarnation}};
    if (name != GetIncarnationFileName(member) || member == self) continue;
    const auto file = ReadIncarnationFile(directory, member);
    // A predecessor that died while it wrote its file was never a member.
    if (!file && file.error().code == LogErrorCode::kDamaged) continue;
    if (!file) return Fail(file.error());
    registration.predecessors.push_back(member);
    // Only this node's own files are evidence of a reboot: cloned machines share a host ID.
    if (file->host_id() == identity.host_id && file->boot_id() != identity.boot_id) {
      registration.ended_boot_ids.insert(file->boot_id());
    }
  }
  return registration;
}

LogResult<bool> IsLockFree(const Directory& directory, Member member) {
  const std::string name = GetIncarnationFileName(member);
  const auto file = directory.OpenFile(name, OpenMode::kReadWrite);
  if (!file) return Fail(file.error());
  return directory.AddContext(directory.GetFileSystem().TryLockFile(**file), "lock", name);
}

}  // namespace

std::string GetIncarnationFileName(Member member) {
  return fmt::format("{}.{:016x}", member.id, ToInteger(member.incarnation));
}

std::string GetDeathFilePath(std::string_view cluster_directory, Member member) {
  return fmt::format("{}/{}/{}", cluster_directory, cluster_log::kIncarnationDirectory,
                     GetDeathFileName(member));
}

LogResult<Registration> RegisterIncarnation(const Directory& directory, Member self,
                                            const ProcessIdentity& identity) {
  auto registration = FindPredecessors(directory, self, identity);
  if (!registration) return registration;
  const std::string name = GetIncarnationFileName(self);
  directory.DiscardFile(name);  // Left by a failed attempt.
  auto file = directory.CreateSyncedFile(name, EncodeIncarnationFile(identity, 0));
  if (!file) return Fail(file.error());
  const auto is_locked =
      directory.AddContext(directory.GetFileSystem().TryLockFile(**file), "lock", name);
  if (!is_locked) return Fail(is_locked.error());
  if (!*is_locked) {
    return Fail(LogError{LogErrorCode::kConflict, directory.GetPath(name) + " is already locked"});
  }
  if (const auto synced = directory.SyncNames(); !synced) return Fail(synced.error());
  std::ignore = file->Release();
  return registration;
}

LogResult<> WriteCounter(const Directory& directory, Member self, const ProcessIdentity& identity,
                         std::uint64_t counter) {
  // Opening the name each time ensures that peers can read what is written.
  const std::string name = GetIncarnationFileName(self);
  const auto file = directory.OpenFile(name, OpenMode::kWrite);
  if (!file) return Fail(file.error());
  return directory.AddContext(
      directory.GetFileSystem().WriteFile(**file, 0, EncodeIncarnationFile(identity, counter)),
      "write", name);
}

LogResult<ProbeResult> ProbeIncarnation(const Directory& directory, Member target,
                                        const ProcessIdentity& identity,
                                        const Registration& registration) {
  const auto is_published = directory.HasFile(GetDeathFileName(target));
  if (!is_published) return Fail(is_published.error());
  if (*is_published) return ProbeResult{.is_dead = true};

  const auto file = ReadIncarnationFile(directory, target);
  if (!file) return Fail(file.error());
  // A free lock proves nothing about another kernel: storage can revoke a live client's locks.
  const auto is_dead = file->boot_id() == identity.boot_id
                           ? IsLockFree(directory, target)
                           : LogResult<bool>(registration.ended_boot_ids.contains(file->boot_id()));
  if (!is_dead) return Fail(is_dead.error());
  if (*is_dead) {
    if (const auto stored = PublishDeath(directory, target); !stored) return Fail(stored.error());
  }
  return ProbeResult{*is_dead, file->counter()};
}

LogResult<> PublishDeath(const Directory& directory, Member member) {
  const auto file = directory.CreateEmptyFile(GetDeathFileName(member));
  if (!file && file.error().code != LogErrorCode::kConflict) return Fail(file.error());
  return {};
}

LogResult<> RemovePredecessors(const Directory& directory, const ProcessIdentity& identity,
                               const Registration& registration) {
  for (const Member predecessor : registration.predecessors) {
    const auto probe = ProbeIncarnation(directory, predecessor, identity, registration);
    if (!probe || !probe->is_dead) continue;
    const auto names = directory.ListNames();
    if (!names) return Fail(names.error());
    for (const std::string& name : *names) {
      if (name.starts_with(GetIncarnationFileName(predecessor))) directory.DiscardFile(name);
    }
  }
  return {};
}

}  // namespace godwit::membership
