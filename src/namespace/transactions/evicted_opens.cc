#include "namespace/transactions/evicted_opens.h"

#include <algorithm>

#include "effects/interruption.h"
#include "namespace/transactions/rename_barriers.h"
#include "records/leases/lease_breaker.h"

namespace godwit::files {
namespace {

SystemResult<std::vector<Location>> ReadEntries(FileSystem& file_system, const Directory& parent) {
  const auto opened = file_system.OpenRoot(ToSystemPath(parent.path));
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor directory(file_system, *opened);
  const auto entries = file_system.ListDirectory(*directory);
  if (!entries) return Fail(entries.error());
  std::vector<Location> locations;
  for (const DirectoryEntry& entry : *entries) {
    const auto metadata = file_system.GetMetadataAt(*directory, entry.name);
    if (!metadata && !IsRemovalError(metadata.error())) return Fail(metadata.error());
    if (!metadata || metadata->is_mount_point) continue;
    locations.push_back({.path = JoinPath(parent.path, entry.name),
                         .parent = parent.CopyAddress(),
                         .metadata = *metadata});
  }
  return locations;
}

// A probe that conflicts with what a silent node may hold waits until that node is dead.
Task<Status> ProbeOpensBelow(BarrierServices services, Directory root) {
  std::vector<Directory> directories;
  directories.push_back(std::move(root));
  while (!directories.empty()) {
    const JobKey key = MakeVolumeJobKey(directories.back().file_system_id);
    const auto entries = co_await services.storage.Run(
        key, [&](FileSystem& file_system) { return ReadEntries(file_system, directories.back()); });
    directories.pop_back();
    if (!entries && IsRemovalError(entries.error())) continue;
    if (!entries) co_return ToStatus(entries);
    for (const Location& entry : *entries) {
      if (services.poll.GetView().evicted.empty()) co_return Status::kSuccess;
      const records::OpenRequest request{.mode = {locking::Access::kAll, locking::Access::kNone},
                                         .name = entry.GetLinkHash(*entry.metadata)};
      const Status status = co_await services.locks.ProbeOpen(entry.GetFileKey(), request);
      if (status == Status::kWithdrawn) co_return status;
      if (status == Status::kSharingViolation) co_return Status::kAccessDenied;
      if (!IsDirectory(*entry.metadata)) continue;
      directories.push_back({.file_system_id = entry.parent.file_system_id,
                             .metadata = *entry.metadata,
                             .path = entry.path});
    }
  }
  co_return Status::kSuccess;
}

// The barrier follows the lease breaks below `path`, so it is cancelled like a wait for one.
Task<Result<records::ScopedLock>> RaiseCancellableBarrier(BarrierServices services,
                                                          std::string path, SessionId session) {
  Interruption* const request = co_await GetInterruption();
  if (request == nullptr) co_return co_await services.barriers.RaiseBarrier(std::move(path));
  records::BreakWait wait(session);
  Interruption interruption{
      .scheduler = request->scheduler,
      .abandoned_tasks = request->abandoned_tasks,
      .is_requested = [&] { return wait.IsCancelled() || request->IsRequested(); }};
  Callback unregister_wait = services.locks.GetLeaseBreaker().RegisterWait(wait);
  auto raised = co_await AwaitInterruptibly(services.barriers.RaiseBarrier(std::move(path)))
                    .WithInterruption(&interruption);
  unregister_wait();
  if (!raised) co_return Fail(raised.error());
  co_return *std::move(raised);
}

}  // namespace

// The probes run without the barrier, which would delay other opens for as long as they wait.
Task<Result<records::ScopedLock>> RaiseRenameBarrier(BarrierServices services,
                                                     const Directory& directory,
                                                     SessionId session) {
  for (std::vector<Member> probed_members;;) {
    auto barrier = co_await RaiseCancellableBarrier(services, directory.path, session);
    const std::vector<Member>& evicted = services.poll.GetView().evicted;
    const auto is_probed = [&](Member member) {
      return std::ranges::count(probed_members, member) > 0;
    };
    if (!barrier || std::ranges::all_of(evicted, is_probed)) co_return barrier;
    probed_members = evicted;
    barrier = records::ScopedLock();
    const Status status = co_await ProbeOpensBelow(services, directory.CopyAddress());
    if (status != Status::kSuccess) co_return Fail(status);
  }
}

}  // namespace godwit::files
