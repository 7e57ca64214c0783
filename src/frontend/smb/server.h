#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "frontend/smb/client_connection.h"
#include "frontend/smb/connection_mover.h"
#include "platform/network/connection_registry.h"
#include "platform/network/listener.h"
#include "platform/runtime/io_thread_pool.h"

namespace godwit::frontend::smb {

// Serves SMB 2.0.2 to 3.1.1 on the record loop; see docs/smb.md. It is destroyed after that loop
// has stopped, and before the SessionManager.
class Server {
 public:
  Server(platform::EventLoop& loop, platform::IoThreadPool& io_threads,
         sessions::SessionManager& sessions, platform::ConnectionRegistry& registry,
         const Options& options);

  // The error names the endpoint and the cause.
  Result<void, std::string> Listen(const platform::Endpoint& endpoint);

  // Serves a socket from another listener, such as that of a public address.
  void AcceptConnection(platform::UniqueDescriptor socket);

  // Applies to the sessions that log on from now on.
  void SetSecurityPolicy(const Options& options) {
    context_.options.requires_signing = options.requires_signing;
    context_.options.encryption_mode = options.encryption_mode;
  }

 private:
  ClientConnectionPointer AddConnection(platform::DetachedSocket socket,
                                        std::unique_ptr<FrameCodec> imported_keys);

  platform::EventLoop& loop_;
  platform::IoThreadPool& io_threads_;
  platform::ConnectionRegistry& registry_;
  ServerContext context_;
  ConnectionMover mover_{context_, std::bind_front(&Server::AddConnection, this)};
  std::uint64_t last_connection_id_ = 0;
  std::vector<std::unique_ptr<platform::Listener>> listeners_;
};

}  // namespace godwit::frontend::smb
