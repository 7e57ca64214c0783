#pragma once

#include <map>
#include <string>

#include "frontend/smb/client_connection.h"
#include "sessions/continuity/movable_connections.h"

namespace godwit::frontend::smb {

// Moves the connections of a server with TCP_REPAIR. Requires: platform::CanRepairSockets.
class ConnectionMover final : public sessions::MovableConnections {
 public:
  // Adds a connection with the given keys to the server.
  using ConnectionFactory =
      Function<ClientConnectionPointer(platform::DetachedSocket, std::unique_ptr<FrameCodec>)>;

  ConnectionMover(ServerContext& server, ConnectionFactory create_connection)
      : server_(server), create_connection_(std::move(create_connection)) {}

  // For each new connection.
  void ApplyPhase(ClientConnection& connection) const;

  std::size_t CountConnections(const std::string& address) override {
    return ListConnections(address).size();
  }
  std::size_t Quiesce(const std::string& address) override;
  std::vector<SessionId> ListBusySessions(const std::string& address) override;
  void ResetBusyLogons(const std::string& address) override;
  void Freeze(const std::string& address) override;
  void Export(const std::string& address, ExportHandler completion) override {
    server_.requests.Spawn(ExportConnections(address, std::move(completion)));
  }
  void Reset(const std::string& address) override;
  std::unique_ptr<Arrival> Import(std::string address, std::vector<std::string> states) override;
  void Resume(const std::string& address) override;

 private:
  class ImportedConnections;

  Task<> ExportConnections(std::string address, ExportHandler handler);
  std::vector<ClientConnectionPointer> ListConnections(const std::string& address) const;
  // Suspends what it can, and returns the connections that cannot be exported yet.
  std::vector<ClientConnectionPointer> ListBusyConnections(const std::string& address);
  void ReportLoss(std::string_view client_address, std::string_view cause) const;

  ServerContext& server_;
  ConnectionFactory create_connection_;
  std::map<std::string, MovePhase> phases_;  // By address.
};

}  // namespace godwit::frontend::smb
