#include "frontend/smb/connection_mover.h"

#include "base/progress.h"
#include "frontend/smb/connection_state.h"
#include "platform/network/tcp_repair.h"

namespace godwit::frontend::smb {

class ConnectionMover::ImportedConnections final : public Arrival {
 public:
  ImportedConnections(ConnectionMover& mover, std::string address)
      : mover_(mover), address_(std::move(address)) {}

  void AddConnection(proto::smb::Connection state) {
    const std::string client_address = state.socket().remote_endpoint();
    auto socket = platform::ImportSocket(std::move(*state.mutable_socket()));
    if (!socket) return mover_.ReportLoss(client_address, socket.error());
    connections_.emplace_back(*std::move(socket), std::move(state));
  }

  void Attach() override {
    mover_.Freeze(address_);
    for (auto& [socket, state] : connections_) {
      CountBulkStep();
      platform::StartImportedSocket(socket);
      const ClientConnectionPointer connection =
          mover_.create_connection_(std::move(socket), ConnectionState::CreateCodec(state));
      ConnectionState::Import(state, *connection);
      mover_.server_.environment.counters.Increment("smb.imported_connections");
    }
  }

 private:
  ConnectionMover& mover_;
  std::string address_;
  std::vector<std::pair<platform::DetachedSocket, proto::smb::Connection>> connections_;
};

void ConnectionMover::ApplyPhase(ClientConnection& connection) const {
  const auto phase = phases_.find(connection.GetLocalAddress());
  if (phase != phases_.end()) connection.GetFrameGate().SetPhase(phase->second);
}

bool ConnectionMover::Quiesce(const std::string& address) {
  phases_[address] = MovePhase::kQuiescing;
  bool is_idle = true;
  for (const ClientConnectionPointer& connection : ListConnections(address))
    is_idle &= connection->GetFrameGate().Quiesce();
  return is_idle;
}

void ConnectionMover::Freeze(const std::string& address) {
  phases_[address] = MovePhase::kFrozen;
  for (const ClientConnectionPointer& connection : ListConnections(address))
    ApplyPhase(*connection);
}

Task<> ConnectionMover::ExportConnections(std::string address, ExportHandler handler) {
  std::vector<std::string> states;
  std::size_t pending_count = 0;
  WaitQueue completion(server_.environment.scheduler);
  for (const ClientConnectionPointer& connection : ListConnections(address)) {
    if (!connection->IsOpen()) continue;
    CountBulkStep();
    ++pending_count;
    connection->Detach(
        [&, connection,
         state = ConnectionState::Export(*connection)](platform::DetachedSocket socket) mutable {
          auto exported = platform::ExportSocket(std::move(socket));
          if (!exported)
            return ReportLoss(connection->GetAttachment().client_address, exported.error());
          *state.mutable_socket() = *std::move(exported);
          connection->GetFrameGate().ExportHeldFrames(state);
          states.push_back(state.SerializeAsString());
        },
        [&] {
          if (--pending_count == 0) completion.NotifyAll();
        });
  }
  while (pending_count > 0) co_await completion.Wait();
  phases_.erase(address);
  handler(std::move(states));
}

void ConnectionMover::Reset(const std::string& address) {
  phases_.erase(address);
  for (const ClientConnectionPointer& connection : ListConnections(address)) connection->Reset();
}

std::unique_ptr<ConnectionMover::Arrival> ConnectionMover::Import(std::string address,
                                                                  std::vector<std::string> states) {
  auto arrival = std::make_unique<ImportedConnections>(*this, std::move(address));
  for (const std::string& encoded : states) {
    CountBulkStep();
    proto::smb::Connection state;
    GODWIT_CHECK(state.ParseFromString(encoded), "a peer has sent an invalid connection state");
    arrival->AddConnection(std::move(state));
  }
  return arrival;
}

void ConnectionMover::Resume(const std::string& address) {
  phases_.erase(address);
  const auto resume_frames = [](ClientConnectionPointer connection) -> Task<> {
    co_await connection->GetFrameGate().Resume();
  };
  for (const ClientConnectionPointer& connection : ListConnections(address))
    server_.requests.Spawn(resume_frames(connection));
}

std::vector<ClientConnectionPointer> ConnectionMover::ListConnections(
    const std::string& address) const {
  std::vector<ClientConnectionPointer> connections;
  for (const auto& [id, connection] : server_.connections) {
    if (connection->GetLocalAddress() == address) connections.push_back(connection);
  }
  return connections;
}

void ConnectionMover::ReportLoss(std::string_view client_address, std::string_view cause) const {
  server_.environment.counters.Increment("smb.unmoved_connections");
  server_.environment.logger.info("cannot move the SMB connection of client={}: {}", client_address,
                                  cause);
}

}  // namespace godwit::frontend::smb
