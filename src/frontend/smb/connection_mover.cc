#include "frontend/smb/connection_mover.h"

#include <deque>
#include <set>

#include <absl/functional/function_ref.h>

#include "base/progress.h"
#include "frontend/smb/connection_state.h"
#include "platform/network/tcp_repair.h"
#include "platform/runtime/helper_threads.h"

namespace godwit::frontend::smb {
namespace {

// A socket takes about 20 system calls, and a client whose segment is dropped for 200 ms waits for
// 600 ms. So several threads share the sockets, while this one waits.
void RunForEachSocket(std::size_t socket_count, absl::FunctionRef<void(std::size_t index)> run) {
  constexpr std::size_t kSocketsPerThread = 64;
  constexpr std::size_t kMaxThreadCount = 8;
  const std::size_t thread_count = std::min(socket_count / kSocketsPerThread + 1, kMaxThreadCount);
  platform::RunOnHelperThreads(socket_count, thread_count, [run](std::size_t index) {
    run(index);
    CountBulkStep();
  });
}

struct MovingConnection {
  std::string client_address;
  Result<platform::DetachedSocket, std::string> socket;
  proto::smb::Connection state;
};

Result<std::string, std::string> EncodeConnection(MovingConnection& connection) {
  auto& [client_address, socket, state] = connection;
  auto exported = std::move(socket).and_then(platform::ExportSocket);
  if (exported) {
    *state.mutable_socket() = *std::move(exported);
    state.clear_lost_socket();
  } else if (state.has_lost_socket()) {
    auto& frames = *state.mutable_frames();
    frames.erase(std::ranges::find_if_not(frames, &proto::smb::Frame::has_progress), frames.end());
  } else {
    return Fail(exported.error());
  }
  return state.SerializeAsString();
}

}  // namespace

class ConnectionMover::ImportedConnections final : public Arrival {
 public:
  ImportedConnections(ConnectionMover& mover, std::string address,
                      std::vector<MovingConnection> connections)
      : mover_(mover), address_(std::move(address)), connections_(std::move(connections)) {}

  void Attach() override {
    mover_.Freeze(address_);
    std::set<sessions::RequestId> continued_ids;
    std::set<SessionId> session_ids;
    for (auto& [client_address, socket, state] : connections_) {
      CountBulkStep();
      platform::StartImportedSocket(*socket);
      const ClientConnectionPointer connection =
          mover_.create_connection_(*std::move(socket), ConnectionState::CreateCodec(state));
      ConnectionState::Import(state, *connection);
      mover_.server_.environment.counters.Increment("smb.imported_connections");
      for (const std::uint64_t id : connection->GetFrameGate().ListContinuedRequests())
        continued_ids.insert(connection->GetRequestId(id));
      for (const SessionId id : connection->ListEstablishedSessions()) session_ids.insert(id);
    }
    for (const SessionId id : session_ids)
      DropLostRequests(mover_.server_.sessions.FindSession(id), continued_ids);
  }

 private:
  // Ends the lock requests of the channels that were lost while they were frozen.
  void DropLostRequests(const sessions::SessionPointer& session,
                        const std::set<sessions::RequestId>& continued_ids) {
    const auto drop_request = [](sessions::SessionPointer owner, sessions::RequestId id) -> Task<> {
      co_await owner->GetLocks().DropImportedRequest(id);
    };
    // The session is quiesced, so no task changes its waiters yet.
    for (const auto& [id, waiter] : session->GetLocks().GetWaiters()) {
      if (!continued_ids.contains(id)) mover_.server_.requests.Spawn(drop_request(session, id));
    }
  }

  ConnectionMover& mover_;
  std::string address_;
  std::vector<MovingConnection> connections_;
};

void ConnectionMover::ApplyPhase(ClientConnection& connection) const {
  const auto phase = phases_.find(connection.GetLocalAddress());
  if (phase != phases_.end()) connection.GetFrameGate().SetPhase(phase->second);
}

std::size_t ConnectionMover::Quiesce(const std::string& address) {
  phases_[address] = MovePhase::kQuiescing;
  std::size_t busy_count = ListBusyConnections(address).size();
  for (ClientConnection& connection : server_.lost_channels) {
    if (connection.GetLocalAddress() == address && connection.GetFrameGate().HasStartedFrames())
      ++busy_count;
  }
  return busy_count;
}

// The export copies the undelivered output while the clients wait, so that has a limit. Beyond it,
// each connection with more than its share is busy.
std::vector<ClientConnectionPointer> ConnectionMover::ListBusyConnections(
    const std::string& address) {
  std::vector<ClientConnectionPointer> connections = ListConnections(address);
  std::size_t total_size = 0;
  for (const ClientConnectionPointer& connection : connections)
    total_size += connection->EstimateUndeliveredBytes();
  const std::size_t max_total_size = server_.sessions.GetLimits().max_transfer_bytes;
  const std::size_t max_size =
      total_size > max_total_size ? max_total_size / connections.size() : SIZE_MAX;
  std::erase_if(connections, [&](const ClientConnectionPointer& connection) {
    return connection->GetFrameGate().Quiesce() &&
           connection->EstimateUndeliveredBytes() <= max_size;
  });
  return connections;
}

std::vector<SessionId> ConnectionMover::ListBusySessions(const std::string& address) {
  std::vector<SessionId> ids;
  for (const ClientConnectionPointer& connection : ListBusyConnections(address))
    std::ranges::copy(connection->ListEstablishedSessions(), std::back_inserter(ids));
  return ids;
}

void ConnectionMover::ResetBusyLogons(const std::string& address) {
  for (const ClientConnectionPointer& connection : ListBusyConnections(address)) {
    // A logoff in progress needs its answer.
    if (connection->HasAuthenticated() || !connection->ListEstablishedSessions().empty()) continue;
    ReportLoss(connection->GetAttachment().client_address, "its logon has not ended");
    connection->Reset();
  }
}

void ConnectionMover::Freeze(const std::string& address) {
  phases_[address] = MovePhase::kFrozen;
  for (const ClientConnectionPointer& connection : ListConnections(address))
    ApplyPhase(*connection);
}

Task<> ConnectionMover::ExportConnections(std::string address, ExportHandler handler) {
  std::deque<MovingConnection> connections;
  std::size_t pending_count = 0;
  WaitQueue completion(server_.environment.scheduler);
  for (const ClientConnectionPointer& connection : ListConnections(address)) {
    if (!connection->IsOpen()) continue;
    CountBulkStep();
    ++pending_count;
    const sessions::Attachment& attachment = connection->GetAttachment();
    MovingConnection& moving =
        connections.emplace_back(attachment.client_address, Fail("the connection is closed"),
                                 ConnectionState::Export(*connection));
    if (connection->IsSpareChannel()) {
      moving.state.mutable_lost_socket()->set_local_endpoint(attachment.server_address);
      moving.state.mutable_lost_socket()->set_remote_endpoint(attachment.client_address);
    }
    connection->Detach(
        [&moving, connection](platform::DetachedSocket socket) {
          connection->GetFrameGate().ExportHeldFrames(moving.state);
          moving.socket = std::move(socket);
        },
        [&] {
          if (--pending_count == 0) completion.NotifyAll();
        });
  }
  while (pending_count > 0) co_await completion.Wait();
  server_.environment.counters.Increment("handover.connections_detached");
  phases_.erase(address);
  std::vector<Result<std::string, std::string>> results(connections.size());
  RunForEachSocket(connections.size(), [&](std::size_t index) {
    results[index] = EncodeConnection(connections[index]);
  });
  std::vector<std::string> states;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (results[index]) {
      states.push_back(*std::move(results[index]));
    } else {
      ReportLoss(connections[index].client_address, results[index].error());
    }
  }
  handler(std::move(states));
}

void ConnectionMover::Reset(const std::string& address) {
  phases_.erase(address);
  for (const ClientConnectionPointer& connection : ListConnections(address)) connection->Reset();
}

std::unique_ptr<ConnectionMover::Arrival> ConnectionMover::Import(std::string address,
                                                                  std::vector<std::string> states) {
  std::vector<MovingConnection> connections(states.size());
  RunForEachSocket(states.size(), [&](std::size_t index) {
    auto& [client_address, socket, state] = connections[index];
    GODWIT_CHECK(state.ParseFromString(states[index]),
                 "a peer has sent an invalid connection state");
    const bool is_lost = state.has_lost_socket();
    client_address = (is_lost ? state.lost_socket() : state.socket()).remote_endpoint();
    socket = is_lost ? platform::ImportClosedSocket(state.lost_socket())
                     : platform::ImportSocket(std::move(*state.mutable_socket()));
  });
  std::erase_if(connections, [this](const MovingConnection& connection) {
    if (!connection.socket) ReportLoss(connection.client_address, connection.socket.error());
    return !connection.socket;
  });
  // A session that lacks a channel can lack its state, which only the oldest one carries.
  for (std::size_t dropped_count = 1; dropped_count > 0;) {
    boost::unordered_flat_map<std::uint64_t, std::uint32_t> channel_counts;  // By session ID.
    for (const MovingConnection& connection : connections) {
      for (const auto& session : connection.state.sessions()) ++channel_counts[session.id()];
    }
    dropped_count = std::erase_if(connections, [&](const MovingConnection& connection) {
      const bool is_incomplete =
          std::ranges::any_of(connection.state.sessions(), [&](const auto& session) {
            return channel_counts[session.id()] < session.channel_count();
          });
      if (is_incomplete)
        ReportLoss(connection.client_address, "another channel of its session is lost");
      return is_incomplete;
    });
  }
  return std::make_unique<ImportedConnections>(*this, std::move(address), std::move(connections));
}

void ConnectionMover::Resume(const std::string& address) {
  phases_.erase(address);
  std::vector<ClientConnectionPointer> lost_channels;
  for (ClientConnection& connection : server_.lost_channels) {
    if (connection.GetLocalAddress() == address) lost_channels.emplace_back(&connection);
  }
  for (const ClientConnectionPointer& connection : lost_channels) connection->CancelRequests();
  const auto resume_frames = [](ClientConnectionPointer connection) -> Task<> {
    co_await connection->GetFrameGate().Resume();
    if (connection->IsLost()) connection->Reset();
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
