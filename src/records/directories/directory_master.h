#pragma once

#include <vector>

#include "records/directories/query_server.h"
#include "records/directories/takeover_tracker.h"

namespace godwit::names {

// Serves the directories of this node's buckets. It grants claims, recalls holds, and keeps its
// caches from outliving a move of their bucket. It never accesses the storage.
class DirectoryMaster {
 public:
  DirectoryMaster(Environment environment, Storage& storage, const records::BucketMap& buckets,
                  Outbox& outbox, std::size_t max_byte_count, PatternMatcher match_pattern)
      : environment_(environment),
        buckets_(buckets),
        outbox_(outbox),
        takeovers_(environment.self.id, buckets),
        store_(environment, storage, max_byte_count),
        queries_(environment, store_, outbox, match_pattern) {}

  void HandleRequest(NodeId sender, const wire::Request& request);
  void HandleMarker(NodeId sender, records::Epoch epoch);
  void HandleView(const cluster_log::View& view);
  void HandleBucketChange();

  std::uint64_t GetPeerLossCount() const { return takeovers_.GetPeerLossCount(); }
  void DiscardVolume(std::uint32_t file_system_id);
  std::size_t GetByteCount() const { return store_.GetByteCount(); }

 private:
  DirectoryRecord& PrepareRecord(const DirectoryId& directory);
  bool CanAddClaim(const records::RecordKey& key, const wire::Request::Claim& claim) const;
  void AddClaim(DirectoryRecord& record, NodeId sender, const wire::Request& request);
  void ReleaseClaim(DirectoryRecord& record, NodeId sender, const wire::Request& request);
  void ReleaseHold(DirectoryRecord& record, NodeId sender, const std::string& key);
  // Grants the claims that no hold delays, and erases `name` if it has no user.
  void GrantClaims(DirectoryRecord& record, const std::string& key);
  void EraseNode(DirectoryRecord& record, NodeId node, bool is_dead);
  void ResumeClaims();

  Environment environment_;
  const records::BucketMap& buckets_;
  Outbox& outbox_;
  TakeoverTracker takeovers_;
  DirectoryStore store_;
  QueryServer queries_;
  std::vector<DeferredRequest> deferred_claims_;  // They wait for markers.
};

}  // namespace godwit::names
