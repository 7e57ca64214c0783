#pragma once

#include <list>
#include <map>
#include <span>
#include <string>

#include <absl/container/btree_set.h>

#include "records/directories/outbox.h"
#include "records/recovery/recovery.h"

namespace godwit::names {

// The entry locks of this node's buckets. A request gets all of its entries at once, after the
// earlier requests that conflict with it. A nonblocking one passes those.
//
// A request is *stalled* while it waits for an absent node or a takeover, or its own node is not
// active. It then delays no other, so a silent node delays only the entries that it may hold.
class LockServer {
 public:
  using LockId = std::pair<NodeId, std::uint64_t>;

  struct Handlers {
    // Returns false while no entry of the directory may be claimed.
    Function<bool(const records::RecordKey&) const> can_claim;
    // It must not call this object.
    Function<void(NodeId origin, const wire::Request&)> send_grant;
  };

  LockServer(Counters& counters, const records::BucketMap& buckets, records::BoundTable& bounds,
             const recovery::Recovery& recovery, Outbox& outbox, Handlers handlers)
      : counters_(counters),
        buckets_(buckets),
        bounds_(bounds),
        recovery_(recovery),
        outbox_(outbox),
        handlers_(std::move(handlers)) {}

  void AddRequest(const records::RecordKey& key, NodeId origin, const wire::Request& request);
  // Removes a granted lock, or the request that has it. Does nothing if neither exists.
  void RemoveLock(const records::RecordKey& directory_key, const std::string& key, LockId id);
  // For a lock in any bucket.
  void HandleAnnouncement(NodeId sender, const wire::Announcement& announcement);

  // Erases the locks of dead nodes and of moved buckets. Those of the latter, and of absent nodes,
  // become bounds. It grants nothing.
  void HandleBucketChange(std::span<const NodeId> dead_nodes);
  void GrantAllWaiters();

 private:
  struct Holders {
    absl::btree_set<LockId> ids;  // Never empty.
    bool is_exclusive = false;
  };

  struct Waiter {
    NodeId origin{};
    wire::Request request;
  };

  struct Directory {
    bool IsEmpty() const { return holders.empty() && waiters.empty(); }

    std::map<std::string, Holders, std::less<>> holders;
    std::list<Waiter> waiters;  // In order of arrival.
  };

  enum class Obstacle : std::uint8_t { kNone, kHolder, kStall };

  Obstacle FindObstacle(const records::RecordKey& key, const Directory& directory, NodeId origin,
                        const wire::Request::Lock& lock) const;
  bool HasBoundConflict(const records::RecordKey& key, const recovery::Takeover& takeover,
                        const wire::Request::Lock::Item& item, bool ignores_unbounded_nodes) const;
  void RefuseRequest(const Directory& directory, NodeId origin, const wire::Request& request,
                     Obstacle obstacle);
  static void AddHolders(Directory& directory, NodeId origin, const wire::Request& request);
  void GrantWaiters(const records::RecordKey& key, Directory& directory);

  Counters& counters_;
  const records::BucketMap& buckets_;
  records::BoundTable& bounds_;
  const recovery::Recovery& recovery_;
  Outbox& outbox_;
  Handlers handlers_;
  std::map<records::RecordKey, Directory> directories_;   // None is empty.
  std::map<LockId, records::RecordKey> announced_locks_;  // With the keys of their scopes.
};

}  // namespace godwit::names
