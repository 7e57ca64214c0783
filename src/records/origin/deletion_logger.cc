#include "records/origin/deletion_logger.h"

#include <algorithm>

namespace godwit::records {

Task<> DeletionLogger::LockPaths(RecordKey key, const locking::LinkState& link) {
  if (path_observer_ != nullptr) co_await path_observer_->LockPaths(key, link);
}

Task<Status> DeletionLogger::LogLink(RecordKey key, locking::LinkId id) {
  if (const LinkClaim* link = FindOpenLink(key, id)) co_await LockPaths(key, link->state);
  co_return co_await LogState(key, id, /*ends_deletion=*/false);
}

Task<Status> DeletionLogger::LogState(RecordKey key, locking::LinkId id, bool ends_deletion) {
  LinkClaim* link = FindOpenLink(key, id);
  if (link == nullptr || link->state.deletion_version == Version()) co_return Status::kSuccess;
  const locking::LinkState state = link->state;
  const bool is_pending = state.is_delete_pending && !ends_deletion;
  std::vector<locking::NameHash> names;
  for (const locking::LinkName& name : state.ListVisibleNames()) names.push_back(name.hash);

  DeletionLogState& log = link->log;
  DeletionLogState::Content content{state.deletion_version};
  if (is_pending) content.pending_names = names;
  const bool is_unlogged = log.unshared_version == state.deletion_version && log.attempt_id == 0;
  if ((log.is_durable && log.content == content) || (is_unlogged && !is_pending))
    co_return Status::kSuccess;
  // A name that the link has lost can refer to the same inode number again.
  std::vector<locking::NameHash> ended_names = std::move(log.unended_names);
  std::ranges::copy(names, std::back_inserter(ended_names));
  std::ranges::sort(ended_names);
  ended_names.erase(std::ranges::unique(ended_names).begin(), ended_names.end());
  const std::uint64_t attempt_id = ++last_attempt_id_;
  log.content = content;
  log.unended_names = ended_names;
  log.attempt_id = attempt_id;
  log.is_durable = false;
  std::erase_if(ended_names, [&](locking::NameHash name) {
    return std::ranges::count(content.pending_names, name) > 0;
  });

  Status status = Status::kSuccess;
  if (!content.pending_names.empty()) status = co_await store_->StoreDeletion(key, state);
  if (!ended_names.empty()) {
    const Status end_status =
        co_await store_->EndDeletion(key, ended_names, state.deletion_version);
    if (end_status != Status::kSuccess) status = end_status;
  }
  link = FindOpenLink(key, id);
  if (status == Status::kSuccess && link != nullptr && link->log.attempt_id == attempt_id) {
    // Until the link has ended its deletion, another opener can still store it.
    link->log.is_durable = !ends_deletion;
    link->log.unended_names = content.pending_names;
  }
  co_return status;
}

Task<Status> DeletionLogger::PrepareRemoval(const HandleClaim& handle) {
  const RecordKey key = handle.file->key;
  const auto is_other_claim = [&handle](const HandleClaim& other) {
    return &other != &handle && other.is_open_granted && other.open.link == handle.open.link;
  };
  // A notice can store the deletion again meanwhile.
  for (LinkClaim* link = FindOpenLink(key, handle.open.link);
       link != nullptr && !link->log.unended_names.empty() &&
       std::ranges::none_of(handle.file->handles, is_other_claim);
       link = FindOpenLink(key, handle.open.link)) {
    const std::uint64_t attempt_id = link->log.attempt_id = ++last_attempt_id_;
    link->log.is_durable = false;
    const Status status =
        co_await store_->ForgetDeletion(key, link->log.unended_names, link->state.deletion_version);
    if (status != Status::kSuccess) co_return status;
    link = FindOpenLink(key, handle.open.link);
    if (link->log.attempt_id == attempt_id) link->log.unended_names.clear();
  }
  co_return Status::kSuccess;
}

LinkClaim* DeletionLogger::FindOpenLink(const RecordKey& key, locking::LinkId id) const {
  FileClaims* file = claims_.Find(key);
  LinkClaim* link = file != nullptr ? file->FindLink(id) : nullptr;
  return link != nullptr && file->HasGrantedOpen(id) ? link : nullptr;
}

}  // namespace godwit::records
