#include "namespace/intents/deletion_claims.h"

#include <algorithm>

#include "file_store/names.h"
#include "namespace/transactions/removal_target.h"
#include "records/directories/deletion_key.h"

namespace godwit::files {

Task<Status> DeletionClaims::StoreDeletion(records::RecordKey key, const locking::LinkState& link) {
  // A stream has no entry, and a stat of it opens it.
  if (key.name_hash != 0) co_return co_await store_.StoreDeletion(key, link);
  const std::vector<locking::LinkName> names =
      link.names.empty() ? std::vector{GetRemovedName(link)} : link.ListVisibleNames();
  ++store_count_;
  std::vector<Key> keys;
  for (const locking::LinkName& name : names) {
    keys.emplace_back(key, name.hash, name.parent_inode, FoldName(GetLastName(name.path)));
    const auto [entry, is_new] = deletions_.try_emplace(keys.back());
    entry->second.store_number = store_count_;
    if (is_new) tasks_.Spawn(ClaimName(entry->first));
  }
  const Status status = co_await store_.StoreDeletion(key, link);
  const auto is_requested = [&](const Key& name) {
    const auto entry = deletions_.find(name);
    return entry != deletions_.end() && !entry->second.claim.IsHeld();
  };
  while (std::ranges::any_of(keys, is_requested)) co_await grant_.Wait();
  co_return status;
}

Task<Status> DeletionClaims::EndDeletion(records::RecordKey key,
                                         std::vector<locking::NameHash> names,
                                         Version deletion_version) {
  return ReleaseAfter(store_.EndDeletion(key, names, deletion_version), key, names);
}

Task<Status> DeletionClaims::ForgetDeletion(records::RecordKey key,
                                            std::vector<locking::NameHash> names,
                                            Version deletion_version) {
  return ReleaseAfter(store_.ForgetDeletion(key, names, deletion_version), key, names);
}

Task<> DeletionClaims::ClaimName(Key key) {
  const auto& [file, hash, parent_inode, folded_name] = key;
  names::Claim claim =
      co_await names_.ClaimEntry({records::MakeFileKey(file.file_system_id, parent_inode)},
                                 names::MakeDeletionKey(folded_name), "", /*recalls_holds=*/false);
  claim.SuppressReport();
  if (const auto entry = deletions_.find(key); entry != deletions_.end())
    entry->second.claim = std::move(claim);
  grant_.NotifyAll();
}

Task<Status> DeletionClaims::ReleaseAfter(Task<Status> end, records::RecordKey key,
                                          std::vector<locking::NameHash> names) {
  const std::uint64_t earlier_count = store_count_;
  const Status status = co_await end;
  if (status != Status::kSuccess) co_return status;
  for (const locking::NameHash name : names) {
    auto entry = deletions_.lower_bound({key, name, 0, ""});
    while (entry != deletions_.end() && get<0>(entry->first) == key && get<1>(entry->first) == name)
      entry =
          entry->second.store_number <= earlier_count ? deletions_.erase(entry) : std::next(entry);
  }
  co_return status;
}

}  // namespace godwit::files
