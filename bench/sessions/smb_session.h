#pragma once

#include <memory>

#include "bench/sessions/protocol_session.h"
#include "bench/sessions/smb_connector.h"

namespace godwit::bench {

// Sends each operation as a Windows client does, but asks for no lease; see docs/benchmarks.md.
// Requires: `connector` is connected.
std::unique_ptr<ProtocolSession> MakeSmbSession(platform::EventLoop& loop,
                                                std::unique_ptr<SmbConnector> connector,
                                                bool requests_leases);

}  // namespace godwit::bench
