#pragma once

#include <utility>
#include <vector>

#include "effects/transport.h"
#include "membership/node_lease.h"
#include "records/directories/codec.h"

namespace godwit::names {

// Collects what this node has to tell each node, and sends it as one message once the event loop
// has run the callbacks that are already due.
//
// It sends only under a valid lease. A new master stops waiting for a node whose lease has ended,
// so that node must no longer answer from its records, nor confirm another node's generation.
class Outbox {
 public:
  Outbox(Scheduler& scheduler, membership::NodeLease& lease, PeerSender<wire::NamesMessage> sender)
      : scheduler_(scheduler), lease_(lease), sender_(std::move(sender)) {}

  // The reference is valid until the next call.
  wire::NamesMessage& GetMessage(NodeId recipient);

  // Keeps a dead incarnation's message from reaching its successor.
  void DiscardMessage(NodeId recipient);

 private:
  Task<> Flush();

  Scheduler& scheduler_;
  membership::NodeLease& lease_;
  PeerSender<wire::NamesMessage> sender_;
  std::vector<std::pair<NodeId, wire::NamesMessage>> messages_;
  bool is_flush_pending_ = false;
  TaskScope tasks_;
};

}  // namespace godwit::names
