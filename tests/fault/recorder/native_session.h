#pragma once

#include "client/session.h"
#include "fault/recorder/protocol_session.h"

namespace godwit::fault {

class NativeSession final : public ProtocolSession {
 public:
  NativeSession(platform::EventLoop& loop, const client::Configuration& configuration,
                std::string_view share, std::optional<NodeId> node)
      : session_(loop, configuration, {.node = node, .retry_timeout = 0s}),
        share_(share),
        tree_id_(session_.GetTreeId(share)),
        epoch_(session_.GetEpoch()) {}

  Task<Answer> SendRequest(Request request) override;

 private:
  client::Session session_;
  const std::string share_;
  const std::uint32_t tree_id_;
  const std::uint32_t epoch_;
};

}  // namespace godwit::fault
