#pragma once

// The native protocol's messages for recorded operations, with or without a socket.

#include "fault/recorder/protocol_session.h"
#include "godwit/proto/client.pb.h"

namespace godwit::fault {

proto::Request EncodeRequest(const Request& request, const std::string& share,
                             std::uint32_t tree_id);
Answer DecodeAnswer(const Operation& operation, const proto::Response& response);

}  // namespace godwit::fault
