#include "frontend/witness/server.h"

#include <array>
#include <cerrno>

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include "frontend/witness/association.h"
#include "frontend/witness/endpoint_mapper.h"

namespace godwit::frontend::witness {
namespace {

using Reservation = platform::ConnectionRegistry::Reservation;

constexpr std::size_t kMaxInputSize = std::size_t{16} << 10;
constexpr int kSendBufferSize = 256 << 10;  // It holds the longest response.
constexpr int kKeepaliveSeconds = 60;
// A client of the endpoint mapper needs no logon, and leaves after one call.
constexpr Duration kAuthenticationTimeout = 20s;

}  // namespace

class Server::Connection final : public platform::EventLoop::Watcher,
                                 public std::enable_shared_from_this<Connection> {
 public:
  Connection(Server& server, std::uint64_t id, platform::UniqueDescriptor socket,
             Reservation reservation)
      : server_(server),
        id_(id),
        socket_(std::move(socket)),
        reservation_(std::move(reservation)),
        client_host_(platform::Endpoint::GetRemoteEndpoint(*socket_).GetAddress()),
        association_(server.sessions_, platform::Endpoint::GetRemoteEndpoint(*socket_).ToString()) {
    platform::SetSocketOption(*socket_, SOL_SOCKET, SO_SNDBUF, kSendBufferSize);
    platform::SetSocketOption(*socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
    platform::SetSocketOption(*socket_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveSeconds);
    server_.loop_.WatchDescriptor(*socket_, EPOLLIN, *this);
    timer_.Start(kAuthenticationTimeout, [this] {
      if (!IsAuthenticated()) Close();
    });
  }
  ~Connection() override {
    if (socket_.IsOpen()) server_.loop_.UnwatchDescriptor(*socket_);
  }

  bool IsAuthenticated() const { return association_.GetUser() != nullptr; }

  Reservation TakeReservation() { return std::move(reservation_); }

  void Close() {
    if (!socket_.IsOpen()) return;
    server_.loop_.UnwatchDescriptor(*socket_);
    socket_ = {};
    server_.service_.HandleDisconnection(id_, FindSibling());
    // The loop may be calling this object.
    server_.loop_.Post([self = shared_from_this()] {});
    server_.connections_.erase(id_);
  }

 private:
  // All associations get the same group ID, so a group is one user's connections from one host.
  std::optional<std::uint64_t> FindSibling() const {
    if (!IsAuthenticated()) return std::nullopt;
    for (const auto& [id, other] : server_.connections_) {
      if (id != id_ && other->client_host_ == client_host_ && other->IsAuthenticated() &&
          other->association_.GetUser()->sid == association_.GetUser()->sid)
        return id;
    }
    return std::nullopt;
  }

  void HandleEvents(std::uint32_t /*events*/) override {
    std::array<char, 4096> buffer;
    const ssize_t size = recv(*socket_, buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0 || input_.size() > kMaxInputSize) return Close();
    input_.append(buffer.data(), static_cast<std::size_t>(size));
    if (!std::exchange(is_serving_, true)) server_.tasks_.Spawn(ServeInput(shared_from_this()));
  }

  Task<> ServeInput(std::shared_ptr<Connection> /*self*/) {
    while (socket_.IsOpen()) {
      const std::optional<std::size_t> size = Association::GetPduSize(input_);
      if (!size || *size > input_.size()) break;
      std::string pdu = input_.substr(0, *size);
      input_.erase(0, *size);
      const bool is_valid = co_await association_.HandlePdu(std::move(pdu));
      if (auto call = association_.TakeCall(); call && is_valid && socket_.IsOpen())
        association_.CompleteCall(co_await ExecuteCall(*std::move(call)));
      const std::string output = association_.TakeOutput();
      if (!is_valid || !socket_.IsOpen() ||
          send(*socket_, output.data(), output.size(), MSG_NOSIGNAL) != std::ssize(output)) {
        Close();
      }
    }
    is_serving_ = false;
  }

  Task<rpc::CallResult> ExecuteCall(rpc::Pipe::Call call) {
    if (call.service == rpc::Service::kEndpointMapper) {
      co_return CallEndpointMapper(call.operation, call.arguments,
                                   platform::Endpoint::GetLocalEndpoint(*socket_));
    }
    const identity::User* user = association_.GetUser();
    if (user == nullptr) co_return Fail(rpc::Fault::kAccessDenied);
    WitnessService::Caller caller{id_, user->sid};
    co_return co_await server_.service_.Call(std::move(caller), call.operation,
                                             std::move(call.arguments));
  }

  Server& server_;
  std::uint64_t id_;
  platform::UniqueDescriptor socket_;
  Reservation reservation_;
  std::string client_host_;
  Association association_;
  std::string input_;
  bool is_serving_ = false;
  Timer timer_{server_.loop_};
};

Server::Server(platform::EventLoop& loop, sessions::SessionManager& sessions,
               platform::ConnectionRegistry& registry, WitnessService::ClusterState cluster)
    : loop_(loop),
      sessions_(sessions),
      registry_(registry),
      service_(sessions.GetEnvironment(), cluster, sessions.GetMovableConnections() != nullptr) {}

Server::~Server() = default;

Result<void, std::string> Server::Listen(const platform::Endpoint& endpoint) {
  return platform::Listener::Listen(loop_, endpoint,
                                    std::bind_front(&Server::AcceptConnection, this))
      .map([this](std::unique_ptr<platform::Listener> listener) {
        listener_ = std::move(listener);
      });
}

void Server::AcceptConnection(platform::UniqueDescriptor socket) {
  Reservation reservation =
      registry_.ReserveDescriptor(platform::ConnectionRegistry::Purpose::kWitness);
  if (!reservation) {
    const auto oldest = std::ranges::find_if(
        connections_, [](const auto& entry) { return !entry.second->IsAuthenticated(); });
    if (oldest == connections_.end()) return;
    reservation = oldest->second->TakeReservation();
    oldest->second->Close();
  }
  const std::uint64_t id = ++last_connection_id_;
  connections_.emplace(
      id, std::make_shared<Connection>(*this, id, std::move(socket), std::move(reservation)));
}

}  // namespace godwit::frontend::witness
