#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/transport.h"
#include "godwit/proto/handover.pb.h"
#include "sessions/session_transfer.h"

namespace godwit::handover {

using Message = proto::handover::HandoverMessage;

// Each node's fixed host:port for native clients.
using ClientAddresses = std::map<NodeId, std::string>;

// What the parts of the HandoverService share. Only that class modifies it.
struct Context : Environment {
  void SendMessage(NodeId recipient, std::uint64_t transfer_id, Message message) {
    message.set_generation(ToInteger(freeze_generation));
    message.set_transfer_id(transfer_id);
    send(recipient, std::move(message));
  }

  // Returns "" for a node that this node's configuration lacks. Its clients then search for it.
  std::string GetClientAddress(NodeId node) const {
    const auto entry = client_addresses.find(node);
    return entry == client_addresses.end() ? "" : entry->second;
  }

  PeerSender<Message> send;
  sessions::SessionTransfer transfer;
  ClientAddresses client_addresses;
  cluster_log::View view;
  Generation freeze_generation{};  // Of the latest settled view.
  bool is_frozen = true;
};

}  // namespace godwit::handover
