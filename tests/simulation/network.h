#pragma once

#include <deque>
#include <map>
#include <utility>

#include "effects/scheduler.h"
#include "effects/transport.h"
#include "simulation/event_queue.h"
#include "simulation/random.h"

namespace godwit::simulation {

class Endpoint;

// The links between nodes. Every link is directed, and its state outlives the processes.
class Network {
 public:
  // Runs on the recipient's record loop.
  using Delivery = Function<void(Endpoint& recipient)>;

  Network(EventQueue& events, Random& random) : events_(events), random_(random) {}

  // Each message's latency is drawn from this range.
  void SetLatency(Duration minimum, Duration maximum);

  // A cut link drops datagrams and delays reliable messages, until every cut has been restored.
  void CutLink(NodeId sender, NodeId recipient) { ++links_[{sender, recipient}].cut_count; }
  void RestoreLink(NodeId sender, NodeId recipient);

  // A held link delays reliable messages and still carries datagrams.
  void HoldLink(NodeId sender, NodeId recipient) { ++links_[{sender, recipient}].hold_count; }
  void ReleaseLink(NodeId sender, NodeId recipient);

  // Returns true if a link from or to `node` has been cut or held at or after `time`.
  bool HasBlockedLinkSince(NodeId node, Duration time) const;

  // Returns nullptr if no incarnation of `node` is running.
  Endpoint* FindEndpoint(NodeId node) const;

 private:
  friend class Endpoint;

  struct Message {
    Member sender;
    Member recipient;
    Duration arrival_time;
    Delivery delivery;
  };

  struct Link {
    bool IsBlocked() const { return cut_count > 0 || hold_count > 0; }

    std::deque<Message> messages;
    int cut_count = 0;
    int hold_count = 0;
    Duration unblock_time = Duration::min();
    bool is_delivery_scheduled = false;
  };

  void SendReliable(Member sender, Member recipient, Delivery delivery);
  void SendDatagram(Member sender, NodeId recipient, std::string_view payload);
  void DropSuffix(Link& link, Member sender, std::optional<Member> recipient);
  void ScheduleDelivery(Link& link);
  void DeliverFirst(Link& link);
  Duration DrawLatency() { return random_.DrawDuration(min_latency_, max_latency_); }

  EventQueue& events_;
  Random& random_;
  Duration min_latency_ = 50us;
  Duration max_latency_ = 500us;
  std::map<std::pair<NodeId, NodeId>, Link> links_;
  std::map<NodeId, Endpoint*> endpoints_;
};

// One process's two transports.
class Endpoint {
 public:
  // Requires: no other endpoint of `self.id` is open.
  Endpoint(Network& network, Member self, Scheduler& control_loop, Scheduler& record_loop);
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  ~Endpoint() { Close(); }

  Member GetMember() const { return self_; }
  ReliableTransport& GetReliableTransport() { return reliable_; }
  DatagramTransport& GetDatagramTransport() { return datagram_; }

  // Transfers a callback instead of bytes, in order with the ReliableTransport's messages.
  void Send(Member recipient, Network::Delivery delivery);

  // Ignores later sends, and drops a random suffix of the undelivered messages on each link.
  void Close();

 private:
  friend class Network;

  struct Reliable final : ReliableTransport {
    explicit Reliable(Endpoint& owner) : endpoint(owner) {}
    void SetReceiver(PeerReceiver new_receiver) override { receiver = std::move(new_receiver); }
    void Send(Member recipient, std::string_view payload) override;
    void Disconnect(Member recipient) override;

    Endpoint& endpoint;
    PeerReceiver receiver;
    std::vector<Member> disconnected_members;
  };

  struct Datagram final : DatagramTransport {
    explicit Datagram(Endpoint& owner) : endpoint(owner) {}
    void SetReceiver(PeerReceiver new_receiver) override { receiver = std::move(new_receiver); }
    void Send(NodeId recipient, std::string_view payload) override;

    Endpoint& endpoint;
    PeerReceiver receiver;
  };

  Network& network_;
  Member self_;
  Scheduler& control_loop_;
  Scheduler& record_loop_;
  Reliable reliable_{*this};
  Datagram datagram_{*this};
  bool is_open_ = true;
};

}  // namespace godwit::simulation
