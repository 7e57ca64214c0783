#pragma once

#include <span>
#include <vector>

#include "records/directories/lock_scope.h"
#include "records/directories/lock_server.h"
#include "records/directories/query_server.h"
#include "records/directories/report_relay.h"

namespace godwit::names {

// Serves the directories of this node's buckets. It grants locks and claims, recalls holds, and
// keeps its caches from outliving a move of their bucket. It never accesses the storage.
class DirectoryMaster {
 public:
  DirectoryMaster(Environment environment, Storage& storage, records::RecordManager& records,
                  const recovery::Recovery& recovery, Outbox& outbox, ReportRelay& relay,
                  std::size_t max_byte_count, PatternMatcher match_pattern);

  void HandleRequest(NodeId sender, const wire::Request& request);
  void HandleAnnouncement(NodeId sender, const wire::Announcement& announcement) {
    locks_.HandleAnnouncement(sender, announcement);
  }
  void HandleBucketChange(std::span<const NodeId> dead_nodes);
  // Continues those that have waited for a takeover, or for another node.
  void ResumeRequests();

  void DiscardVolume(std::uint32_t file_system_id);
  std::size_t GetByteCount() const { return store_.GetByteCount(); }

 private:
  DirectoryRecord& PrepareRecord(const DirectoryId& directory);
  // Returns null unless a node's report on the key's bucket is missing.
  const recovery::Takeover* FindTakeover(const records::RecordKey& key) const;
  bool MayHaveUnknownUse(const records::RecordKey& key, DirectoryUse use) const;
  // For the claims and holds of absent nodes, and for all if the record's bucket has moved.
  void AddBounds(const DirectoryRecord& record, bool has_moved);
  // Returns false while a client can still get an answer by an earlier map of the key's bucket.
  bool CanAddClaim(const records::RecordKey& key, bool recalls_holds) const;
  void AddClaim(DirectoryRecord& record, NodeId sender, const wire::Request& request);
  // Returns false if the record does not have the claim.
  bool ReleaseClaim(DirectoryRecord& record, NodeId sender, const std::string& key,
                    const wire::Request::ReleaseClaim& release);
  void GrantLock(NodeId origin, const wire::Request& request);
  void ReleaseLock(const DirectoryId& directory, NodeId sender, const wire::Request& request);
  bool MayBeDeleted(const records::RecordKey& key) const;
  void RegisterLeases(DirectoryRecord& record, NodeId sender, const wire::Request& request);
  void BreakLeases(DirectoryRecord& record, NodeId sender, const wire::Request& request);
  void ReleaseHold(DirectoryRecord& record, NodeId sender, const std::string& key);
  // Grants the claims that no hold delays, and erases `name` if it has no user.
  void GrantClaims(DirectoryRecord& record, const std::string& key);
  void EraseNode(DirectoryRecord& record, NodeId node, bool is_dead);

  Environment environment_;
  records::RecordManager& records_;
  const records::BucketMap& buckets_;
  const recovery::Recovery& recovery_;
  Outbox& outbox_;
  ReportRelay& relay_;
  DirectoryStore store_;
  QueryServer queries_;
  LockServer locks_;
  std::vector<DeferredRequest> deferred_claims_;  // They wait for markers.
  std::vector<Member> members_;
  records::Epoch peer_loss_epoch_{};  // Of the takeover that awaits the last lost peers.
};

}  // namespace godwit::names
