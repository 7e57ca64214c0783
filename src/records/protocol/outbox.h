#pragma once

#include <utility>
#include <vector>

#include "effects/scheduler.h"
#include "effects/transport.h"
#include "records/codec.h"

namespace godwit::records {

// Collects what this node has to tell each peer, and sends it as one message once the event loop
// has run the callbacks that are already due.
class Outbox {
 public:
  Outbox(Scheduler& scheduler, PeerSender<wire::RecordMessage> sender)
      : scheduler_(scheduler), sender_(std::move(sender)) {}

  // The reference is valid until the next call.
  wire::RecordMessage& GetMessage(NodeId recipient);

  // Sends the messages now, so that whatever is sent next follows all of their items.
  void Flush();

 private:
  Scheduler& scheduler_;
  PeerSender<wire::RecordMessage> sender_;
  std::vector<std::pair<NodeId, wire::RecordMessage>> messages_;
};

}  // namespace godwit::records
