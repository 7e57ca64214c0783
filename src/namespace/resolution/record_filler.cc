#include "namespace/resolution/record_filler.h"

#include "namespace/resolution/entry_claims.h"
#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

// Beyond this the storage is too slow for the refreshes, and requests read what has expired.
constexpr std::size_t kMaxPendingRefreshCount = 1024;

// On CephFS a node's refreshes start together, so that their scans share ConfirmMountSession.
Duration GetRefreshDelay(const std::weak_ptr<const ShareRoot>& weak_root, Duration interval,
                         Time now) {
  const std::shared_ptr<const ShareRoot> root = weak_root.lock();
  if (!root || !IsCephfs(root->mount.info)) return interval;
  return interval - now.time_since_epoch() % std::max(interval / 2, Duration(1));
}

}  // namespace

Task<Status> RecordFiller::HandleAnswer(const Tree& tree, const Directory& directory,
                                        const names::DirectoryId& record,
                                        const names::Answer& answer) {
  if (answer.is_refresher && refreshed_records_.insert(record.key).second) {
    refreshes_.Spawn(RefreshPeriodically(
        {tree.root, directory.CopyAddress(), {record, "", tree.options.max_cache_age}}));
  }
  co_return answer.needs_scan ? co_await ScanDirectory(tree, directory, answer) : Status::kSuccess;
}

void RecordFiller::StoreEntries(const Directory& directory, names::Stamp stamp,
                                std::span<const StoredEntry> entries) {
  const StoredEntry& first = entries.front();
  names::Entry stored;
  for (const StoredEntry& entry : entries) stored.spellings.push_back(entry.name);
  if (entries.size() == 1 && IsCacheable(first.value.metadata)) {
    stored.value = EncodeEntryValue(first.value);
  }
  names_.StoreEntry(GetRecordId(directory.GetId(), first.name), FoldName(first.name), stamp,
                    std::move(stored));
}

// A provisional record lacks the claims of one node. That node can complete one rename per name,
// which can hide the name from only one of two scans.
Task<Status> RecordFiller::ScanDirectory(const Tree& tree, const Directory& directory,
                                         const names::Answer& answer) {
  auto scanned = co_await reader_.ScanDirectory(tree, directory, answer.is_provisional ? 2 : 1);
  const Status status = scanned ? Status::kSuccess : scanned.error();
  co_await names_.StoreNames(directory.GetId(), answer.stamp,
                             scanned ? std::optional(*std::move(scanned)) : std::nullopt);
  co_return status;
}

// After a failure the items expire, and the request that needs one gets the error.
Task<> RecordFiller::RefreshPeriodically(Refresh refresh) {
  const Duration interval = names::RefreshState::GetInterval(refresh.query.max_age);
  while (co_await RefreshOnce(refresh)) {
    co_await SleepFor(environment_.scheduler,
                      GetRefreshDelay(refresh.root, interval, environment_.scheduler.GetTime()));
  }
  refreshed_records_.erase(refresh.query.directory.key);
}

Task<bool> RecordFiller::RefreshOnce(const Refresh& refresh) {
  if (refresh.root.expired() || refresh_limit_.GetTaskCount() >= kMaxPendingRefreshCount) {
    co_return false;
  }
  const names::Answer answer = co_await names_.GetRefreshWork(refresh.query);
  if (!answer.needs_scan && answer.entries.empty()) co_return answer.is_refresher;
  Tree tree;
  tree.root = refresh.root.lock();
  if (!tree.root) co_return false;
  environment_.counters.Increment("files.refreshes");
  const Status status =
      co_await refresh_limit_.RunWithPermit(RereadItems(tree, refresh.directory, answer));
  co_return status == Status::kSuccess;
}

Task<Status> RecordFiller::RereadItems(const Tree& tree, const Directory& directory,
                                       const names::Answer& answer) {
  if (answer.needs_scan) {
    const Status status = co_await ScanDirectory(tree, directory, answer);
    if (status != Status::kSuccess) co_return status;
  }
  for (const names::Entry& entry : answer.entries) {
    const auto found =
        co_await reader_.ReadEntry(tree, directory, entry, {.needs_directory_times = false});
    if (!found) co_return found.error();
    if (!found->empty()) StoreEntries(directory, answer.stamp, *found);
  }
  co_return Status::kSuccess;
}

}  // namespace godwit::files
