#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "frontend/native/client_connection.h"
#include "platform/network/listener.h"

namespace godwit::frontend::native {

// Serves the native protocol of docs/protocol.md on the record loop. It is destroyed after that
// loop has stopped, and before the SessionManager.
class Server {
 public:
  Server(platform::EventLoop& loop, platform::IoThreadPool& io_threads,
         const platform::TlsContext& tls, sessions::SessionManager& sessions,
         platform::ConnectionRegistry& registry, const ConnectionLimits& limits = {});

  // The error names the endpoint and the cause.
  Result<void, std::string> Listen(const platform::Endpoint& endpoint);

  // Serves a socket from another listener, such as that of a public address.
  void AcceptConnection(platform::UniqueDescriptor socket);

 private:
  ServerContext context_;
  std::uint64_t last_connection_id_ = 0;
  std::vector<std::unique_ptr<platform::Listener>> listeners_;
};

}  // namespace godwit::frontend::native
