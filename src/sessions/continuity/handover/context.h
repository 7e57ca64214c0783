#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/transport.h"
#include "godwit/proto/handover.pb.h"
#include "records/record_manager.h"
#include "sessions/continuity/session_transfer.h"

namespace godwit::handover {

using Message = proto::handover::HandoverMessage;
using SessionList = std::vector<sessions::SessionPointer>;

// Each node's fixed host:port for native clients. A node's announcement replaces the configured
// one.
using ClientAddresses = std::map<NodeId, std::string>;

// What the parts of the HandoverService share. Only that class modifies it.
struct Context : Environment {
  void SendMessage(NodeId recipient, std::uint64_t transfer_id, Message message) {
    message.set_generation(ToInteger(view.generation));
    message.set_transfer_id(transfer_id);
    send(recipient, std::move(message));
  }

  void BroadcastMessage(const Message& message) {
    for (const Member member : view.members) SendMessage(member.id, /*transfer_id=*/0, message);
  }

  // Returns true for a member, or an evicted node that is not yet declared dead.
  bool IsLive(NodeId node) const {
    return view.HasNode(node) || std::ranges::count(view.evicted, node, &Member::id) > 0;
  }

  bool IsLive(Member member) const {
    return view.HasMember(member) || std::ranges::count(view.evicted, member) > 0;
  }

  // Returns "" for a node that this node's configuration lacks. Its clients then search for it.
  std::string GetClientAddress(NodeId node) const {
    const auto entry = client_addresses.find(node);
    return entry == client_addresses.end() ? "" : entry->second;
  }

  PeerSender<Message> send;
  sessions::SessionTransfer transfer;
  ClientAddresses client_addresses;
  records::RecordManager& records;
  const records::BucketMap& buckets;
  Function<Task<bool>()> renew_lease;
  cluster_log::View view;
};

}  // namespace godwit::handover
