#include "platform/network/client_socket.h"

#include <atomic>
#include <deque>

#include <gmock/gmock.h>

#include "platform/network/connection_registry.h"
#include "platform/network/listener.h"
#include "platform/runtime/io_thread_pool.h"
#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using testing::ElementsAre;
using Kind = CloseReason::Kind;

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

struct Client final : Connection::Handler {
  void HandleFrame(std::string_view payload) override { frames.emplace_back(payload); }
  void HandleClosed(const CloseReason& reason) override { close_kind = reason.kind; }

  std::unique_ptr<Connection> connection;
  std::vector<std::string> frames;
  std::optional<Kind> close_kind;
};

struct Server final : ClientSocket::Handler {
  Callback DecodeFrame(std::string_view payload) {
    ++decoded_count;
    return [this, frame = std::string(payload)] {
      frames.push_back(frame);
      if (after_frame) after_frame();
    };
  }
  void SendFrame(const std::string& frame) const {
    socket->PostWriter(frame.size(), [frame](auto& connection) { connection.SendFrame(frame); });
  }
  void HandleBufferChange() override { ++buffer_change_count; }
  std::shared_ptr<void> ReserveFrame(std::size_t byte_count, Callback admit) override {
    if (!defers_frames) return Handler::ReserveFrame(byte_count, std::move(admit));
    admit_frame = std::move(admit);
    return reserved_size = std::make_shared<std::size_t>(byte_count);
  }
  void HandleClosed(const CloseReason& reason) override { close_kind = reason.kind; }

  bool defers_frames = false;
  Callback admit_frame;
  std::shared_ptr<std::size_t> reserved_size;
  ClientSocket::Pointer socket;
  Callback after_frame;
  std::atomic<std::size_t> decoded_count = 0;
  std::vector<std::string> frames;
  int buffer_change_count = 0;
  std::optional<Kind> close_kind;
};

// The parameter is the number of I/O threads.
class ClientSocketTest : public testing::TestWithParam<std::size_t> {
 protected:
  ClientSocketTest() { SwitchThreads(); }
  ~ClientSocketTest() override {
    for (Server& server : servers) server.socket = nullptr;
  }

  // Keeps moving the I/O loops between their threads and the owner's.
  void SwitchThreads() {
    pool.SetActiveThreadCount((pool.GetActiveThreadCount() + 1) % (GetParam() + 1));
    switch_timer.Start(700us, [this] { SwitchThreads(); });
  }

  std::pair<Client&, Server&> Connect(ConnectionOptions options = {}) {
    Client& client = clients.emplace_back();
    Server& server = servers.emplace_back();
    options.tls = &server_tls;
    const auto listener =
        Listener::Listen(loop, *Endpoint::Parse("127.0.0.1:0"), [&](UniqueDescriptor socket) {
          server.socket =
              ClientSocket::Accept(pool.SelectLoop(), std::move(socket), options, registry,
                                   std::bind_front(&Server::DecodeFrame, &server), server);
        }).value();
    client.connection =
        Connection::Connect(loop, listener->GetLocalEndpoint(), {.tls = &client_tls}, client);
    EXPECT_TRUE(RunUntil(loop, [&] { return server.socket != nullptr; }));
    return {client, server};
  }

  // Returns once the I/O loop has run the server's earlier calls.
  void Synchronize(Client& client, Server& server) {
    const std::size_t frame_count = client.frames.size();
    server.SendFrame("");
    ASSERT_TRUE(RunUntil(loop, [&] { return client.frames.size() > frame_count; }));
  }

  TestAuthority authority;
  TlsContext server_tls = TlsContext::CreateForServer(authority.GetNodeFiles(NodeId{0})).value();
  TlsContext client_tls = TlsContext::CreateForClient(authority.GetFiles().certificate).value();
  std::deque<Server> servers;
  ConnectionRegistry registry;
  EventLoop loop;
  IoThreadPool pool{loop, GetParam()};
  Timer switch_timer{loop};
  std::deque<Client> clients;
};

INSTANTIATE_TEST_SUITE_P(, ClientSocketTest, testing::Values(0, 1, 3));

TEST_P(ClientSocketTest, EchoesEveryFrameInOrderOnManyConnections) {
  std::vector<std::string> expected(3000);
  for (std::size_t index = 0; index < expected.size(); ++index) {
    expected[index] = std::to_string(index) + std::string(index % 1000 == 7 ? kMebibyte : 0, 'x');
  }
  for (int index = 0; index < 8; ++index) {
    const auto [client, server] = Connect();
    server.after_frame = [&server] { server.SendFrame(server.frames.back()); };
    for (const std::string& frame : expected) client.connection->SendFrame(frame);
  }
  for (const Client& client : clients) {
    ASSERT_TRUE(RunUntil(loop, [&] { return client.frames.size() == expected.size(); }));
    EXPECT_TRUE(client.frames == expected);
  }
}

TEST_P(ClientSocketTest, LimitsAndCountsReadAheadDuringAPause) {
  for (const auto& [size, expected_count] :
       {std::pair{std::size_t{1}, ClientSocket::kMaxReadAheadFrameCount}, {kMebibyte, 1}}) {
    const auto [client, server] = Connect();
    server.socket->PauseReading();
    for (int index = 0; index < 40; ++index) client.connection->SendFrame(std::string(size, 'x'));
    ASSERT_TRUE(RunUntil(loop, [&] {
      return server.decoded_count >= expected_count &&
             server.socket->GetBufferedByteCount() == size * expected_count;
    }));
    Synchronize(client, server);
    EXPECT_EQ(server.decoded_count, expected_count);
    EXPECT_TRUE(server.frames.empty());
    server.socket->ResumeReading();
    ASSERT_TRUE(RunUntil(loop, [&] { return server.frames.size() == 40; }));
    EXPECT_EQ(server.socket->GetBufferedByteCount(), 0);
  }
}

TEST_P(ClientSocketTest, ReceivesALargeFrameOnlyAfterItsAdmission) {
  const auto [client, server] = Connect();
  server.defers_frames = true;
  constexpr std::size_t kFrameCount = 4;
  for (std::size_t index = 0; index < kFrameCount; ++index)
    client.connection->SendFrame(std::string(kMebibyte, 'x'));
  for (std::size_t index = 0; index < kFrameCount; ++index) {
    ASSERT_TRUE(RunUntil(loop, [&] { return server.reserved_size != nullptr; }));
    Synchronize(client, server);
    const auto reservation = std::exchange(server.reserved_size, nullptr);
    EXPECT_GE(*reservation, kMebibyte);
    EXPECT_LT(server.socket->GetBufferedByteCount(), kMebibyte);
    EXPECT_EQ(server.decoded_count, index);
    server.admit_frame();
    ASSERT_TRUE(RunUntil(loop, [&] { return server.frames.size() > index; }));
    EXPECT_EQ(reservation.use_count(), 1);
  }
}

TEST_P(ClientSocketTest, NewLimitAppliesToAFrameThatWasPipelinedAfterTheLogon) {
  const auto [client, server] = Connect({.max_frame_size = 5});
  server.after_frame = [&] { server.socket->PauseReading(); };
  client.connection->SendFrame("logon");
  client.connection->SendFrame("a larger frame");
  ASSERT_TRUE(RunUntil(loop, [&] { return !server.frames.empty(); }));
  Synchronize(client, server);
  server.socket->SetMaxFrameSize(kMebibyte);
  server.socket->ResumeReading();
  ASSERT_TRUE(RunUntil(loop, [&] { return server.frames.size() == 2 || server.close_kind; }));
  EXPECT_THAT(server.frames, ElementsAre("logon", "a larger frame"));
}

TEST_P(ClientSocketTest, PauseDelaysAnOrderlyCloseButNoReset) {
  const auto [closing_client, closed_server] = Connect();
  const auto [resetting_client, reset_server] = Connect();
  for (std::size_t index = 0; index < 2; ++index) {
    servers[index].socket->PauseReading();
    clients[index].connection->SendFrame("frame");
    ASSERT_TRUE(RunUntil(loop, [&] { return servers[index].buffer_change_count == 1; }));
  }
  closing_client.connection = nullptr;
  resetting_client.connection->Abort();
  ASSERT_TRUE(RunUntil(
      loop, [&] { return closed_server.buffer_change_count == 2 && reset_server.close_kind; }));
  EXPECT_EQ(reset_server.close_kind, Kind::kReset);
  EXPECT_EQ(closed_server.close_kind, std::nullopt);
  EXPECT_EQ(registry.GetConnectionCount(), 1);

  for (const Server& server : servers) server.socket->ResumeReading();
  ASSERT_TRUE(RunUntil(loop, [&] { return closed_server.close_kind.has_value(); }));
  EXPECT_EQ(closed_server.close_kind, Kind::kOrderly);
  EXPECT_THAT(closed_server.frames, ElementsAre("frame"));
  EXPECT_TRUE(reset_server.frames.empty());
  EXPECT_EQ(registry.GetConnectionCount(), 0);
}

TEST_P(ClientSocketTest, OutputCountsUntilTheClientReadsIt) {
  const auto [client, server] = Connect();
  Synchronize(client, server);
  client.connection->PauseReading();
  for (int index = 0; index < 32; ++index) server.SendFrame(std::string(kMebibyte, 'x'));
  client.connection->SendFrame("frame");
  ASSERT_TRUE(RunUntil(loop, [&] { return !server.frames.empty(); }));
  EXPECT_GT(server.socket->GetUnsentByteCount(), 8 * kMebibyte);
  client.connection->ResumeReading();
  ASSERT_TRUE(RunUntil(loop, [&] { return server.socket->GetUnsentByteCount() == 0; }));
  EXPECT_GT(server.buffer_change_count, 0);
}

TEST_P(ClientSocketTest, CloseInAFrameSendsEarlierOutputAndDiscardsLaterFrames) {
  const auto [client, server] = Connect();
  server.after_frame = [&] {
    server.SendFrame("last");
    server.socket = nullptr;
  };
  for (const char* frame : {"1", "2", "3"}) client.connection->SendFrame(frame);
  ASSERT_TRUE(RunUntil(loop, [&] { return client.close_kind.has_value(); }));
  EXPECT_EQ(client.close_kind, Kind::kOrderly);
  EXPECT_THAT(client.frames, ElementsAre("last"));
  EXPECT_THAT(server.frames, ElementsAre("1"));
  EXPECT_EQ(server.close_kind, std::nullopt);
}

TEST_P(ClientSocketTest, AbortResetsTheConnection) {
  const auto [client, server] = Connect();
  Synchronize(client, server);
  server.socket->Abort();
  ASSERT_TRUE(RunUntil(loop, [&] { return client.close_kind.has_value(); }));
  EXPECT_EQ(client.close_kind, Kind::kReset);
  EXPECT_EQ(server.close_kind, std::nullopt);
}

}  // namespace
}  // namespace godwit::platform
