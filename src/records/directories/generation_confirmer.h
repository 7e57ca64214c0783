#pragma once

#include <cstdint>

#include "effects/environment.h"
#include "records/directories/outbox.h"
#include "records/protocol/bucket_map.h"

namespace godwit::names {

// Lets a master answer its own clients. Its buckets may have moved while it was paused, and it then
// has outdated values. But the new master allows no change before every other node has the new
// bucket map, and a peer's message is handled only once this node has that peer's map. So a round
// trip to any peer either shows that nothing had changed at its start, or moves the bucket here
// too.
class GenerationConfirmer {
 public:
  GenerationConfirmer(Environment environment, const records::BucketMap& buckets, Outbox& outbox)
      : environment_(environment),
        buckets_(buckets),
        outbox_(outbox),
        progress_(environment.scheduler),
        timer_(environment.scheduler) {}

  // Completes after a round trip that began during this call, or at once for a sole master.
  Task<> ConfirmGeneration();

  void HandleMessage(NodeId sender, const wire::NamesMessage& message);
  void HandleBucketChange();

 private:
  bool HasPeer() const { return buckets_.GetMasters().size() > 1; }
  void PingAllPeers();

  Environment environment_;
  const records::BucketMap& buckets_;
  Outbox& outbox_;
  std::optional<NodeId> preferred_peer_;  // The one that answered first.
  std::uint64_t last_ping_ = 0;
  std::uint64_t last_pong_ = 0;
  WaitQueue progress_;
  Timer timer_;
};

}  // namespace godwit::names
