#include "simulation/network.h"

#include <algorithm>
#include <string>

#include "base/check.h"

namespace godwit::simulation {

void Network::SetLatency(Duration minimum, Duration maximum) {
  min_latency_ = minimum;
  max_latency_ = maximum;
}

void Network::RestoreLink(NodeId sender, NodeId recipient) {
  Link& link = links_[{sender, recipient}];
  GODWIT_CHECK(link.cut_count > 0, "link {} -> {} is not cut", sender, recipient);
  --link.cut_count;
  link.unblock_time = events_.GetTime();
  ScheduleDelivery(link);
}

void Network::ReleaseLink(NodeId sender, NodeId recipient) {
  Link& link = links_[{sender, recipient}];
  GODWIT_CHECK(link.hold_count > 0, "link {} -> {} is not held", sender, recipient);
  --link.hold_count;
  link.unblock_time = events_.GetTime();
  ScheduleDelivery(link);
}

bool Network::HasBlockedLinkSince(NodeId node, Duration time) const {
  return std::ranges::any_of(links_, [&](const auto& entry) {
    const auto& [ends, link] = entry;
    return (ends.first == node || ends.second == node) &&
           (link.IsBlocked() || link.unblock_time >= time);
  });
}

Endpoint* Network::FindEndpoint(NodeId node) const {
  const auto entry = endpoints_.find(node);
  return entry == endpoints_.end() ? nullptr : entry->second;
}

void Network::SendReliable(Member sender, Member recipient, Delivery delivery) {
  const Duration latency = sender.id == recipient.id ? Duration::zero() : DrawLatency();
  Link& link = links_[{sender.id, recipient.id}];
  link.messages.push_back({sender, recipient, events_.GetTime() + latency, std::move(delivery)});
  ScheduleDelivery(link);
}

void Network::SendDatagram(Member sender, NodeId recipient, std::string_view payload) {
  if (links_[{sender.id, recipient}].cut_count > 0) return;
  events_.Schedule(DrawLatency(),
                   [this, sender, recipient, bytes = std::string(payload)]() mutable {
                     Endpoint* endpoint = FindEndpoint(recipient);
                     if (endpoint == nullptr) return;
                     endpoint->control_loop_.Post([endpoint, sender, datagram = std::move(bytes)] {
                       endpoint->datagram_.receiver(sender, datagram);
                     });
                   });
}

// The remaining prefix stands for bytes that had already reached the recipient's kernel.
void Network::DropSuffix(Link& link, Member sender, std::optional<Member> recipient) {
  const auto suffix = link.messages.begin() + random_.DrawBetween(0, link.messages.size());
  const auto is_dropped = [&](const Message& message) {
    return message.sender == sender && (!recipient || message.recipient == recipient);
  };
  link.messages.erase(std::remove_if(suffix, link.messages.end(), is_dropped), link.messages.end());
}

void Network::ScheduleDelivery(Link& link) {
  if (link.is_delivery_scheduled || link.IsBlocked() || link.messages.empty()) return;
  link.is_delivery_scheduled = true;
  const Duration delay = link.messages.front().arrival_time - events_.GetTime();
  events_.Schedule(std::max(delay, Duration::zero()), [this, &link] {
    link.is_delivery_scheduled = false;
    if (!link.IsBlocked() && !link.messages.empty()) DeliverFirst(link);
    ScheduleDelivery(link);
  });
}

void Network::DeliverFirst(Link& link) {
  Message message = std::move(link.messages.front());
  link.messages.pop_front();
  Endpoint* endpoint = FindEndpoint(message.recipient.id);
  if (endpoint == nullptr || endpoint->self_ != message.recipient) return;
  endpoint->record_loop_.Post(
      [endpoint, delivery = std::move(message.delivery)]() mutable { delivery(*endpoint); });
}

Endpoint::Endpoint(Network& network, Member self, Scheduler& control_loop, Scheduler& record_loop)
    : network_(network), self_(self), control_loop_(control_loop), record_loop_(record_loop) {
  const bool is_inserted = network_.endpoints_.emplace(self.id, this).second;
  GODWIT_CHECK(is_inserted, "another incarnation of node {} is running", self.id);
}

void Endpoint::Send(Member recipient, Network::Delivery delivery) {
  if (is_open_) network_.SendReliable(self_, recipient, std::move(delivery));
}

void Endpoint::Close() {
  if (!std::exchange(is_open_, false)) return;
  network_.endpoints_.erase(self_.id);
  for (auto& [nodes, link] : network_.links_) {
    if (nodes.first == self_.id) network_.DropSuffix(link, self_, std::nullopt);
  }
}

void Endpoint::Reliable::Send(Member recipient, std::string_view payload) {
  GODWIT_CHECK(recipient.id != endpoint.self_.id, "node {} sent to itself", recipient.id);
  GODWIT_CHECK(std::ranges::count(disconnected_members, recipient) == 0,
               "node {} was passed to Disconnect", recipient.id);
  GODWIT_CHECK(payload.size() <= kMaxPeerMessageSize, "payload has {} bytes", payload.size());
  endpoint.Send(recipient, [sender = endpoint.self_, bytes = std::string(payload)](Endpoint& peer) {
    peer.reliable_.receiver(sender, bytes);
  });
}

void Endpoint::Reliable::Disconnect(Member recipient) {
  disconnected_members.push_back(recipient);
  Network& network = endpoint.network_;
  network.DropSuffix(network.links_[{endpoint.self_.id, recipient.id}], endpoint.self_, recipient);
}

void Endpoint::Datagram::Send(NodeId recipient, std::string_view payload) {
  GODWIT_CHECK(recipient != endpoint.self_.id, "node {} sent to itself", recipient);
  if (endpoint.is_open_) endpoint.network_.SendDatagram(endpoint.self_, recipient, payload);
}

}  // namespace godwit::simulation
