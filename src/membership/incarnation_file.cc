#include "membership/incarnation_file.h"

#include <charconv>

#include <fmt/format.h>

#include "godwit/proto/membership.pb.h"

namespace godwit::membership {
namespace {

using cluster_log::LogError;
using cluster_log::LogErrorCode;

std::string GetDeathFileName(Member member) { return GetIncarnationFileName(member) + ".dead"; }

// The counter has a file of its own, because storage can block the reads of a file for minutes
// after its writer's host has failed. Proof of death and a restart need only this one.
std::string GetHostFileName(Member member) { return GetIncarnationFileName(member) + ".host"; }

std::string EncodeCounter(std::uint64_t counter) {
  proto::IncarnationFile file;
  file.set_counter(counter);
  return file.SerializeAsString();
}

LogError DescribeDamagedFile(const Directory& directory, const std::string& name) {
  return {LogErrorCode::kDamaged, directory.GetPath(name) + " is damaged"};
}

LogResult<> WriteHostFile(const Directory& directory, Member self,
                          const ProcessIdentity& identity) {
  proto::HostFile file;
  file.set_host_id(identity.host_id);
  file.set_boot_id(identity.boot_id);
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
  return Fail(DescribeDamagedFile(directory, name));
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
    if (name != GetHostFileName(member) || member == self) continue;
    const auto file = ReadHostFile(directory, member);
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
  // These are left by a failed attempt.
  directory.DiscardFile(name);
  directory.DiscardFile(GetHostFileName(self));
  const auto written = WriteHostFile(directory, self, identity);
  if (!written) return Fail(written.error());
  auto file = directory.CreateSyncedFile(name, EncodeCounter(0));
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

LogResult<> WriteCounter(const Directory& directory, Member self, std::uint64_t counter) {
  // Opening the name each time ensures that peers can read what is written.
  const std::string name = GetIncarnationFileName(self);
  const auto file = directory.OpenFile(name, OpenMode::kWrite);
  if (!file) return Fail(file.error());
  return directory.AddContext(
      directory.GetFileSystem().WriteFile(**file, 0, EncodeCounter(counter)), "write", name);
}

LogResult<std::uint64_t> ReadCounter(const Directory& directory, Member target) {
  const std::string name = GetIncarnationFileName(target);
  const auto content = directory.ReadFile(name);
  if (!content) return Fail(content.error());
  proto::IncarnationFile file;
  if (file.ParseFromString(*content) && file.has_counter()) return file.counter();
  return Fail(DescribeDamagedFile(directory, name));
}

LogResult<bool> FindProofOfDeath(const Directory& directory, Member target,
                                 const ProcessIdentity& identity,
                                 const Registration& registration) {
  auto is_published = directory.HasFile(GetDeathFileName(target));
  if (!is_published || *is_published) return is_published;

  const auto file = ReadHostFile(directory, target);
  if (!file) return Fail(file.error());
  // A free lock proves nothing about another kernel: storage can revoke a live client's locks.
  auto is_dead = file->boot_id() == identity.boot_id
                     ? IsLockFree(directory, target)
                     : LogResult<bool>(registration.ended_boot_ids.contains(file->boot_id()));
  if (!is_dead || !*is_dead) return is_dead;
  return PublishDeath(directory, target).map([] { return true; });
}

LogResult<> PublishDeath(const Directory& directory, Member member) {
  const auto file = directory.CreateEmptyFile(GetDeathFileName(member));
  if (!file && file.error().code != LogErrorCode::kConflict) return Fail(file.error());
  return {};
}

LogResult<> RemovePredecessors(const Directory& directory, const ProcessIdentity& identity,
                               const Registration& registration) {
  for (const Member predecessor : registration.predecessors) {
    const auto is_dead = FindProofOfDeath(directory, predecessor, identity, registration);
    if (!is_dead.value_or(false)) continue;
    const auto names = directory.ListNames();
    if (!names) return Fail(names.error());
    for (const std::string& name : *names) {
      if (name.starts_with(GetIncarnationFileName(predecessor))) directory.DiscardFile(name);
    }
  }
  return {};
}

}  // namespace godwit::membership
