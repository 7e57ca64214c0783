#pragma once

#include <string>

#include "godwit/proto/membership.pb.h"
#include "membership/local_node.h"

namespace godwit::membership {

// Fills in the fields that every message has.
inline std::string EncodeMessage(const LocalNode& sender, proto::MembershipMessage message) {
  message.set_cluster_id(sender.cluster.cluster_id);
  message.set_generation(ToInteger(sender.GetView().generation));
  message.set_process_id(sender.identity.process_id);
  return message.SerializeAsString();
}

}  // namespace godwit::membership
