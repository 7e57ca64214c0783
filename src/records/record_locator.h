#pragma once

#include <optional>
#include <span>

#include "effects/environment.h"
#include "records/location_cache.h"
#include "records/location_directory.h"
#include "records/location_map.h"
#include "records/outbox.h"

namespace godwit::records {

// Tracks where records are: as the location master of some keys, and through a cache for the rest.
class RecordLocator {
 public:
  RecordLocator(Environment environment, const ClaimTable& claims, Outbox& outbox,
                std::size_t cache_capacity)
      : environment_(environment), outbox_(outbox), cache_(claims, cache_capacity) {}

  // Discards all locations.
  void SetMembers(std::span<const Member> members);

  NodeId GetLocationMaster(const RecordKey& key) const { return map_.GetLocationMaster(key); }
  // Returns the cached data master if that is another node.
  std::optional<NodeId> FindCachedDataMaster(const RecordKey& key) const;

  // Forwards a request for a record that is not here. If this node knows that the record does not
  // exist, it returns the reply that creates it on the requester instead.
  std::optional<wire::BatchReply> RouteRequest(const RecordKey& key,
                                               const wire::BatchRequest& request);

  // The record's previous data master calls these, and HandleAnnouncements receives them.
  void AnnounceMigration(const RecordKey& key, const Location& location,
                         std::span<const NodeId> openers);
  void AnnounceVacuum(const RecordKey& key, SequenceNumber sequence_number);
  void HandleAnnouncements(const wire::RecordMessage& message);

  LocationDirectory& GetDirectory() { return directory_; }
  LocationCache& GetCache() { return cache_; }

 private:
  void ForwardRequest(const wire::BatchRequest& request, NodeId recipient,
                      std::uint32_t transfer_batch_id);
  bool IsSelf(NodeId node) const { return node == environment_.self.id; }

  Environment environment_;
  Outbox& outbox_;
  LocationMap map_;
  LocationDirectory directory_;
  LocationCache cache_;
};

}  // namespace godwit::records
