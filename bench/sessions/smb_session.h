#pragma once

#include <memory>

#include "bench/sessions/protocol_session.h"
#include "bench/sessions/smb_connector.h"

namespace godwit::bench {

// What an open with data access asks for. The defaults are those of Windows.
struct SmbOpenOptions {
  bool requests_lease = true;
  bool requests_durability = true;  // Has no effect without a lease.
};

// Sends each operation as a Windows client does; see docs/benchmarks.md.
std::unique_ptr<ProtocolSession> MakeSmbSession(Scheduler& scheduler,
                                                std::unique_ptr<SmbConnector> connector,
                                                SmbOpenOptions options);

}  // namespace godwit::bench
