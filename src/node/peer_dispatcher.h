#pragma once

#include <array>
#include <string>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>
#include <google/protobuf/arena.h>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/transport.h"
#include "godwit/proto/peer.pb.h"

namespace godwit::node {

// Multiplexes the modules' messages over the reliable transport. A module receives a message only
// after it has handled the view in which the message was sent, and never from an incarnation that
// its latest view has declared dead. The order of one sender's messages holds across modules.
class PeerDispatcher {
 public:
  using Module = proto::PeerEnvelope::Module;

  // Sets the transport's receiver.
  PeerDispatcher(Environment environment, ReliableTransport& transport);

  // Delivers the messages for `module` to `handler.HandleMessage`, and returns the module's
  // PeerSender, which also accepts a message on an arena without a copy. `handler` may still be
  // under construction.
  template <typename Message, typename Handler>
  auto ConnectModule(Module module, Handler* handler) {
    receivers_[module] = [this, handler](NodeId sender, const std::string& body) {
      auto* message = google::protobuf::Arena::CreateMessage<Message>(&arena_);
      ParseMessage(sender, body, *message);
      handler->HandleMessage(sender, *message);
    };
    return [this, module, handler](NodeId recipient, Message&& message) {
      if (recipient != environment_.self.id) return SendMessage(recipient, module, message);
      environment_.scheduler.Post([handler, recipient, content = std::move(message)] {
        handler->HandleMessage(recipient, content);
      });
    };
  }

  // For each view: SetView, then every module's HandleView, then DeliverHeldMessages.
  void SetView(const cluster_log::View& view);
  void DeliverHeldMessages();

 private:
  using Receiver = Function<void(NodeId sender, const std::string& body)>;

  static void ParseMessage(NodeId sender, std::string_view bytes,
                           google::protobuf::MessageLite& message);
  void SendMessage(NodeId recipient, Module module, const google::protobuf::MessageLite& message);
  void HandlePayload(Member sender, std::string_view payload);
  bool IsPeer(Member member) const;

  Environment environment_;
  ReliableTransport& transport_;
  Generation generation_{};
  boost::unordered_flat_map<NodeId, Incarnation> peers_;  // Members and evicted nodes.
  std::array<Receiver, proto::PeerEnvelope::Module_ARRAYSIZE> receivers_;
  std::vector<std::pair<Member, std::string>> held_payloads_;

  // These are reused, so that a typical message allocates nothing here.
  proto::PeerEnvelope incoming_envelope_;
  proto::PeerEnvelope outgoing_envelope_;
  std::string outgoing_payload_;
  std::vector<char> arena_block_;
  google::protobuf::Arena arena_;
};

}  // namespace godwit::node
