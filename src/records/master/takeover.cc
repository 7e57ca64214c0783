// The methods of LocationMaster that follow a view.

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "records/master/location_master.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {

std::vector<PendingDeletion> LocationMaster::FindEndangeredDeletions(
    std::span<const NodeId> dead_nodes) {
  std::vector<PendingDeletion> deletions;
  store_.VisitRecords([&](const RecordKey& key, const Record& record) {
    for (const locking::LinkState& link : record.table.GetOpens().GetLinkStates()) {
      if (!link.is_delete_pending) continue;
      const auto is_opener = [&](NodeId node) { return HasOpener(record, node); };
      if (!buckets_.HasJustMoved(key) && std::ranges::any_of(dead_nodes, is_opener)) {
        deletions.push_back({key, link});
      }
    }
  });
  return deletions;
}

std::vector<std::pair<RecordKey, PendingOperation>> LocationMaster::DiscardMovedBuckets() {
  const auto has_moved = [this](const RecordKey& key) { return buckets_.HasJustMoved(key); };
  // A migrated record stays with its user, unless that becomes its location master.
  store_.DiscardRecords(has_moved, [this](const RecordKey& key) {
    return buckets_.GetPreviousMaster(key) != environment_.self.id &&
           buckets_.GetMaster(key) != environment_.self.id;
  });
  boost::unordered::erase_if(migrations_,
                             [&](const auto& entry) { return has_moved(entry.first); });
  for (auto& [generation, takeover] : takeovers_) {
    std::erase_if(takeover.waiters,
                  [&](const RestoredWaiter& waiter) { return has_moved(waiter.key); });
  }

  std::vector<std::pair<RecordKey, PendingOperation>> own_operations;
  for (auto& [key, operations] : suspended_) {
    if (!has_moved(key)) continue;
    for (SuspendedOperations::Entry& entry : operations.ExtractEntries(environment_.self.id)) {
      own_operations.emplace_back(key, std::move(entry.pending));
    }
  }
  std::erase_if(suspended_, [&](const auto& entry) { return has_moved(entry.first); });
  for (auto& [key, items] : deferred_work_) {
    if (!has_moved(key)) continue;
    for (DeferredWork& work : items) {
      if (auto* pending = std::get_if<PendingOperation>(&work)) {
        own_operations.emplace_back(key, std::move(*pending));
      }
    }
  }
  std::erase_if(deferred_work_, [&](const auto& entry) { return has_moved(entry.first); });
  return own_operations;
}

void LocationMaster::EraseNode(NodeId node) {
  boost::unordered::erase_if(migrations_,
                             [node](const auto& entry) { return entry.second.user == node; });
  for (auto& [generation, takeover] : takeovers_) {
    std::erase_if(takeover.waiters, [node](const RestoredWaiter& waiter) {
      return GetOrigin(waiter.request.id) == node;
    });
  }
  for (auto& [key, items] : deferred_work_) {
    items.remove_if([node](const DeferredWork& work) {
      const auto* batch = std::get_if<RemoteBatch>(&work);
      return batch != nullptr && batch->requester == node;
    });
  }
  for (auto& [key, operations] : suspended_) operations.ExtractEntries(node);
  store_.VisitRecords([&](const RecordKey& key, Record& record) {
    EraseOrigin(record, node);
    if (record.table.HasWork()) data_master_.ScheduleWork(key);
  });
  environment_.counters.Increment("records.nodes_released");
}

void LocationMaster::AddUser(const RecordKey& key, NodeId user) {
  const auto [entry, is_new] = migrations_.try_emplace(key, Migration{Time::min(), user});
  GODWIT_CHECK(is_new, "nodes {} and {} retain one record", user, entry->second.user);
}

void LocationMaster::MergeClaims(const RecordKey& key, locking::TableContents contents) {
  for (locking::RangeRequest& waiter : std::exchange(contents.waiters, {})) {
    takeovers_.at(buckets_.GetMoveGeneration(key)).waiters.push_back({key, std::move(waiter)});
  }
  if (contents != locking::TableContents()) store_.FindOrCreate(key).table.ImportContents(contents);
}

void LocationMaster::MergeOwnClaims(const FileClaims& file) {
  const bool has_grant = std::ranges::any_of(file.handles, [](const HandleClaim& handle) {
    return handle.is_open_granted || handle.ranges;
  });
  if (!has_grant) return;
  if (!store_.Contains(file.key) && !migrations_.contains(file.key)) {
    return store_.AddImplied(file.key);
  }
  locking::TableContents contents;
  file.ExportContents(contents);
  MergeClaims(file.key, std::move(contents));
}

void LocationMaster::AddBoundedKey(const RecordKey& key) {
  takeovers_.at(buckets_.GetMoveGeneration(key)).bounded_keys.insert(key);
}

void LocationMaster::ServeUnboundedKeys(Generation generation) {
  Takeover& takeover = takeovers_.at(generation);
  takeover.serves_unbounded_keys = true;
  std::vector<RestoredWaiter> waiters;
  for (RestoredWaiter& waiter : std::exchange(takeover.waiters, {})) {
    (IsServing(waiter.key) ? waiters : takeover.waiters).push_back(std::move(waiter));
  }
  RestoreWaiters(std::move(waiters));
}

void LocationMaster::FinishTakeover(Generation generation) {
  RestoreWaiters(std::move(takeovers_.extract(generation).mapped().waiters));
}

bool LocationMaster::IsServing(const RecordKey& key) const {
  if (takeovers_.empty()) return true;
  const auto entry = takeovers_.find(buckets_.GetMoveGeneration(key));
  return entry == takeovers_.end() ||
         (entry->second.serves_unbounded_keys && !entry->second.bounded_keys.contains(key));
}

void LocationMaster::RestoreWaiters(std::vector<RestoredWaiter> waiters) {
  std::ranges::sort(waiters, {}, [](const RestoredWaiter& waiter) {
    return std::tie(waiter.request.version, waiter.request.id);
  });
  for (RestoredWaiter& waiter : waiters) {
    Record& record = store_.FindOrCreate(waiter.key);
    record.table.GetRanges().Restore(std::move(waiter.request));
    data_master_.StartWork(waiter.key, record);
  }
}

}  // namespace godwit::records
