#include "records/directories/lock_server.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "records/directories/lock_scope.h"

namespace godwit::names {

using Item = wire::Request::Lock::Item;

void LockServer::AddRequest(const records::RecordKey& key, NodeId origin,
                            const wire::Request& request) {
  Directory& directory = directories_[key];
  if (request.lock().is_restored()) return AddHolders(directory, origin, request);
  const bool is_nonblocking = request.lock().is_nonblocking();
  const Obstacle obstacle = FindObstacle(key, directory, origin, request.lock());
  if (obstacle == Obstacle::kNone && (directory.waiters.empty() || is_nonblocking)) {
    AddHolders(directory, origin, request);
    return handlers_.send_grant(origin, request);
  }
  if (is_nonblocking) {
    RefuseRequest(directory, origin, request, obstacle);
    if (directory.IsEmpty()) directories_.erase(key);
    return;
  }
  counters_.Increment("names.queued_locks");
  directory.waiters.emplace_back(origin, request);
  GrantWaiters(key, directory);
}

void LockServer::RemoveLock(const records::RecordKey& directory_key, const std::string& key,
                            LockId id) {
  const auto entry = directories_.find(directory_key);
  if (entry == directories_.end()) return;
  Directory& directory = entry->second;
  const auto holders = directory.holders.find(key);
  if (holders != directory.holders.end() && holders->second.ids.erase(id) != 0) {
    if (!holders->second.ids.empty()) return;
    directory.holders.erase(holders);
  } else {
    directory.waiters.remove_if([id](const Waiter& waiter) {
      return waiter.origin == id.first && id.second >= waiter.request.id() &&
             std::cmp_less(id.second - waiter.request.id(), waiter.request.lock().items_size());
    });
  }
  GrantWaiters(directory_key, directory);
  if (directory.IsEmpty()) directories_.erase(entry);
}

// An absent sender's bounds are already sent. It repeats the announcement when it returns.
void LockServer::HandleAnnouncement(NodeId sender, const wire::Announcement& announcement) {
  const LockId id{sender, announcement.lock_id()};
  if (!announcement.has_directory()) {
    announced_locks_.erase(id);
  } else if (buckets_.IsPresent(sender)) {
    announced_locks_[id] =
        MakeScopeKey(DecodeDirectory(announcement.directory()).key, announcement.key());
    outbox_.GetMessage(sender).add_acknowledged_lock_ids(announcement.lock_id());
  }
}

void LockServer::HandleBucketChange(std::span<const NodeId> dead_nodes) {
  const auto is_dead = [dead_nodes](NodeId node) {
    return std::ranges::count(dead_nodes, node) != 0;
  };
  std::erase_if(announced_locks_, [&](const auto& lock) { return is_dead(lock.first.first); });
  for (const auto& [id, key] : announced_locks_) {
    if (!buckets_.IsPresent(id.first))
      bounds_.AddScope(id.first, key, MakeScope(/*is_exclusive=*/true));
  }
  for (auto entry = directories_.begin(); entry != directories_.end();) {
    auto& [directory_key, directory] = *entry;
    const bool has_moved = buckets_.HasJustMoved(directory_key);
    directory.waiters.remove_if([&](const Waiter& waiter) { return is_dead(waiter.origin); });
    for (auto& [key, holders] : directory.holders) {
      absl::erase_if(holders.ids, [&](LockId id) { return is_dead(id.first); });
      for (const auto& [node, number] : holders.ids) {
        if (!has_moved && buckets_.IsPresent(node)) continue;
        bounds_.AddScope(node, MakeScopeKey(directory_key, key), MakeScope(holders.is_exclusive));
      }
    }
    std::erase_if(directory.holders, [](const auto& item) { return item.second.ids.empty(); });
    entry = has_moved || directory.IsEmpty() ? directories_.erase(entry) : std::next(entry);
  }
}

void LockServer::GrantAllWaiters() {
  for (auto& [key, directory] : directories_) GrantWaiters(key, directory);
}

LockServer::Obstacle LockServer::FindObstacle(const records::RecordKey& key,
                                              const Directory& directory, NodeId origin,
                                              const wire::Request::Lock& lock) const {
  // A node that still holds an inactive one absent relies on its bounds, which must not grow.
  if (!buckets_.IsActive(origin)) return Obstacle::kStall;
  const recovery::Takeover* takeover = recovery_.FindTakeover(buckets_.GetMoveEpoch(key));
  if (takeover != nullptr && !takeover->IsServed()) return Obstacle::kStall;
  const auto is_absent = [this](LockId id) { return !buckets_.IsPresent(id.first); };
  Obstacle obstacle = Obstacle::kNone;
  for (const Item& item : lock.items()) {
    if (takeover != nullptr &&
        HasBoundConflict(key, *takeover, item, lock.ignores_unbounded_nodes()))
      return Obstacle::kStall;
    if (item.is_exclusive() && !item.spellings().empty() && !handlers_.can_claim(key))
      return Obstacle::kStall;
    const auto holders = directory.holders.find(item.key());
    if (holders == directory.holders.end()) continue;
    if (!item.is_exclusive() && !holders->second.is_exclusive) continue;
    if (buckets_.HasAbsentNode() && std::ranges::any_of(holders->second.ids, is_absent))
      return Obstacle::kStall;
    obstacle = Obstacle::kHolder;
  }
  return obstacle;
}

bool LockServer::HasBoundConflict(const records::RecordKey& key, const recovery::Takeover& takeover,
                                  const Item& item, bool ignores_unbounded_nodes) const {
  return std::ranges::any_of(takeover.awaited_nodes, [&](NodeId node) {
    if (takeover.unbounded_nodes.contains(node) && !ignores_unbounded_nodes) return true;
    const locking::Scope* bound = bounds_.FindScope(node, MakeScopeKey(key, item.key()));
    return bound != nullptr && bound->HasRangeConflict(MakeScopeRange(item.is_exclusive()));
  });
}

void LockServer::RefuseRequest(const Directory& directory, NodeId origin,
                               const wire::Request& request, Obstacle obstacle) {
  wire::Reply& reply = *outbox_.GetMessage(origin).add_replies();
  reply.set_id(request.id());
  reply.set_is_refused(true);
  if (obstacle == Obstacle::kStall) return;
  for (const auto& [node, id] : directory.holders.at(request.lock().items(0).key()).ids) {
    if (reply.holders().empty() || *reply.holders().rbegin() != ToInteger(node))
      reply.add_holders(ToInteger(node));
  }
}

void LockServer::AddHolders(Directory& directory, NodeId origin, const wire::Request& request) {
  std::uint64_t id = request.id();
  for (const Item& item : request.lock().items()) {
    Holders& holders = directory.holders[item.key()];
    GODWIT_CHECK(holders.ids.empty() || !(holders.is_exclusive || item.is_exclusive()),
                 "nodes {} and {} hold conflicting locks of key={:?}", origin,
                 holders.ids.begin()->first, item.key());
    holders.ids.emplace(origin, id++);
    holders.is_exclusive = item.is_exclusive();
  }
}

void LockServer::GrantWaiters(const records::RecordKey& key, Directory& directory) {
  // The keys for which an earlier request waits, and whether one does so exclusively.
  absl::flat_hash_map<std::string_view, bool> awaited_keys;
  const auto follows_waiter = [&awaited_keys](const Item& item) {
    const auto earlier = awaited_keys.find(item.key());
    return earlier != awaited_keys.end() && (earlier->second || item.is_exclusive());
  };
  for (auto waiter = directory.waiters.begin(); waiter != directory.waiters.end();) {
    const wire::Request::Lock& lock = waiter->request.lock();
    const Obstacle obstacle = FindObstacle(key, directory, waiter->origin, lock);
    if (obstacle == Obstacle::kNone && std::ranges::none_of(lock.items(), follows_waiter)) {
      AddHolders(directory, waiter->origin, waiter->request);
      handlers_.send_grant(waiter->origin, waiter->request);
      waiter = directory.waiters.erase(waiter);
      continue;
    }
    if (obstacle != Obstacle::kStall) {
      for (const Item& item : lock.items()) awaited_keys[item.key()] |= item.is_exclusive();
    }
    ++waiter;
  }
}

}  // namespace godwit::names
