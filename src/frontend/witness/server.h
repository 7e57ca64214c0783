#pragma once

#include <map>
#include <memory>

#include "frontend/witness/witness_service.h"
#include "platform/network/connection_registry.h"
#include "platform/network/listener.h"
#include "sessions/session_manager.h"

namespace godwit::frontend::witness {

// Serves the witness protocol and its endpoint mapper on one TCP port, on the record loop. It is
// destroyed after that loop has stopped.
class Server {
 public:
  Server(platform::EventLoop& loop, sessions::SessionManager& sessions,
         platform::ConnectionRegistry& registry, WitnessService::ClusterState cluster);
  ~Server();

  // The error names the endpoint and the cause.
  Result<void, std::string> Listen(const platform::Endpoint& endpoint);
  // Serves a socket from another listener, such as that of a public address.
  void AcceptConnection(platform::UniqueDescriptor socket);

 private:
  class Connection;

  platform::EventLoop& loop_;
  sessions::SessionManager& sessions_;
  platform::ConnectionRegistry& registry_;
  WitnessService service_;
  std::uint64_t last_connection_id_ = 0;
  std::map<std::uint64_t, std::shared_ptr<Connection>> connections_;
  std::unique_ptr<platform::Listener> listener_;
  TaskScope tasks_;
};

}  // namespace godwit::frontend::witness
