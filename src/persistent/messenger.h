#pragma once

#include <utility>

#include "cluster_log/view.h"
#include "effects/transport.h"
#include "godwit/proto/persistent.pb.h"

namespace godwit::persistent {

using Message = proto::PersistentMessage;

// Sends messages that are valid only in this node's latest view.
class Messenger {
 public:
  explicit Messenger(PeerSender<Message> send) : send_(std::move(send)) {}

  const cluster_log::View& GetView() const { return view_; }
  void SetView(const cluster_log::View& view) { view_ = view; }

  void SendMessage(NodeId recipient, Message message) {
    message.set_generation(ToInteger(view_.generation));
    send_(recipient, std::move(message));
  }

 private:
  PeerSender<Message> send_;
  cluster_log::View view_;
};

}  // namespace godwit::persistent
