#include "records/directories/generation_confirmer.h"

namespace godwit::names {
namespace {

constexpr Duration kPingTimeout = 20ms;

}  // namespace

Task<> GenerationConfirmer::ConfirmGeneration() {
  if (!HasPeer()) co_return;
  if (!preferred_peer_) preferred_peer_ = buckets_.FindWitness(environment_.self.id);
  const std::uint64_t ping = ++last_ping_;
  outbox_.GetMessage(preferred_peer_.value()).set_ping(ping);
  if (!timer_.IsPending()) timer_.Start(kPingTimeout, [this] { PingAllPeers(); });
  while (last_pong_ < ping && HasPeer()) co_await progress_.Wait();
}

void GenerationConfirmer::HandleMessage(NodeId sender, const wire::NamesMessage& message) {
  if (message.ping() != 0) outbox_.GetMessage(sender).set_pong(message.ping());
  // A node that is not yet active may have its bucket map from this node alone.
  if (message.pong() <= last_pong_ || !buckets_.IsActive(sender)) return;
  last_pong_ = message.pong();
  preferred_peer_ = sender;
  progress_.NotifyAll();
  timer_.Cancel();
  if (last_pong_ < last_ping_) timer_.Start(kPingTimeout, [this] { PingAllPeers(); });
}

void GenerationConfirmer::HandleBucketChange() {
  preferred_peer_.reset();
  if (last_pong_ < last_ping_) PingAllPeers();
  progress_.NotifyAll();
}

void GenerationConfirmer::PingAllPeers() {
  environment_.counters.Increment("names.ping_broadcasts");
  for (const NodeId node : buckets_.GetMasters()) {
    if (node != environment_.self.id) outbox_.GetMessage(node).set_ping(last_ping_);
  }
  if (HasPeer()) timer_.Start(kPingTimeout, [this] { PingAllPeers(); });
}

}  // namespace godwit::names
