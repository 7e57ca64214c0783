#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/transport.h"
#include "godwit/proto/handover.pb.h"
#include "sessions/continuity/session_transfer.h"

namespace godwit::handover {

using Message = proto::handover::HandoverMessage;
using SessionList = std::vector<sessions::SessionPointer>;

// Each node's fixed host:port for native clients. A node's announcement replaces the configured
// one.
using ClientAddresses = std::map<NodeId, std::string>;

// Sends the messages of moves, and knows the nodes that can receive them.
class Messenger {
 public:
  Messenger(PeerSender<Message> send, ClientAddresses client_addresses)
      : send_(std::move(send)), client_addresses_(std::move(client_addresses)) {}

  // Returns the previous view.
  cluster_log::View ReplaceView(const cluster_log::View& view) {
    return std::exchange(view_, view);
  }
  const cluster_log::View& GetView() const { return view_; }

  void SendMessage(NodeId recipient, std::uint64_t transfer_id, Message message) {
    message.set_generation(ToInteger(view_.generation));
    message.set_transfer_id(transfer_id);
    send_(recipient, std::move(message));
  }
  void BroadcastMessage(const Message& message) {
    for (const Member member : view_.members) SendMessage(member.id, /*transfer_id=*/0, message);
  }

  // These return true for a member, or an evicted node that is not yet declared dead.
  bool IsLive(NodeId node) const {
    return view_.HasNode(node) || std::ranges::count(view_.evicted, node, &Member::id) > 0;
  }
  bool IsLive(Member member) const {
    return view_.HasMember(member) || std::ranges::count(view_.evicted, member) > 0;
  }

  void SetClientAddress(NodeId node, const std::string& address) {
    client_addresses_[node] = address;
  }
  // Returns "" for a node that this node's configuration lacks. Its clients then search for it.
  std::string GetClientAddress(NodeId node) const {
    const auto entry = client_addresses_.find(node);
    return entry == client_addresses_.end() ? "" : entry->second;
  }

 private:
  PeerSender<Message> send_;
  ClientAddresses client_addresses_;
  cluster_log::View view_;
};

}  // namespace godwit::handover
