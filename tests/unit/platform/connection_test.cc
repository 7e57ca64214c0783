#include "platform/network/connection.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <sys/resource.h>

#include "platform/network/listener.h"
#include "platform/network/socket.h"
#include "platform/tls/random.h"
#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Kind = CloseReason::Kind;

// One end of a connection, which records its events.
struct Recorder final : Connection::Handler {
  void HandleConnected() override { is_connected = true; }
  void HandleFrame(std::string_view payload) override {
    EXPECT_TRUE(is_connected);
    frames.emplace_back(payload);
    if (after_frame) after_frame();
  }
  void HandleDrained() override { ++drain_count; }
  void HandleClosed(const CloseReason& reason) override {
    EXPECT_FALSE(close_reason);
    close_reason = reason;
  }

  std::unique_ptr<Connection> connection;
  Callback after_frame;
  bool is_connected = false;
  std::vector<std::string> frames;
  int drain_count = 0;
  std::optional<CloseReason> close_reason;
};

// The parameter selects TLS.
class ConnectionTest : public testing::TestWithParam<bool> {
 protected:
  void StartConnecting() {
    client.connection = Connection::Connect(loop, endpoint, client_options, client);
  }

  void Connect() {
    StartConnecting();
    ASSERT_TRUE(RunUntil(loop, [&] { return client.is_connected && server.is_connected; }));
  }

  // Connects without TLS and without a Connection.
  UniqueDescriptor ConnectSocket() {
    UniqueDescriptor socket = CreateTcpSocket(endpoint);
    std::ignore = connect(*socket, endpoint.GetSocketAddress(), endpoint.GetSocketAddressSize());
    EXPECT_TRUE(RunUntil(loop, [&] { return server.is_connected; }));
    return socket;
  }

  bool WaitForFrames(const Recorder& recorder, std::size_t count) {
    return RunUntil(loop, [&] { return recorder.frames.size() >= count; });
  }

  CloseReason WaitForClose(const Recorder& recorder) {
    EXPECT_TRUE(RunUntil(loop, [&] { return recorder.close_reason.has_value(); }));
    return recorder.close_reason.value();
  }

  EventLoop loop;
  TestAuthority authority;
  TlsContext server_tls = TlsContext::CreateForServer(authority.GetNodeFiles(NodeId{7})).value();
  TlsContext client_tls = TlsContext::CreateForClient(authority.GetFiles().certificate).value();
  ConnectionOptions server_options{.tls = GetParam() ? &server_tls : nullptr};
  ConnectionOptions client_options{.tls = GetParam() ? &client_tls : nullptr};
  Recorder client;
  Recorder server;
  std::unique_ptr<Listener> listener =
      Listener::Listen(loop, *Endpoint::Parse("127.0.0.1:0"), [this](UniqueDescriptor socket) {
        server.connection = Connection::Accept(loop, std::move(socket), server_options, server);
      }).value();
  Endpoint endpoint = listener->GetLocalEndpoint();
};

using TlsConnectionTest = ConnectionTest;

INSTANTIATE_TEST_SUITE_P(, ConnectionTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Tls" : "Plain"; });
INSTANTIATE_TEST_SUITE_P(, TlsConnectionTest, testing::Values(true));

TEST_P(ConnectionTest, EchoesFramesThatWereQueuedBeforeTheHandshake) {
  server.after_frame = [&] { server.connection->SendFrame(server.frames.back()); };
  StartConnecting();
  std::vector<std::string> expected;
  for (const int size : {0, 1, 16'379, 16'380, 16'381, 0, 262'140, 3, 2 << 20, 1 << 20, 100}) {
    const std::string_view frame = expected.emplace_back(GenerateRandomBytes(size));
    client.connection->SendFrame(frame.substr(0, size / 3), frame.substr(size / 3));
  }
  // Small frames of odd sizes put record and chunk boundaries inside their headers.
  for (int index = 0; index < 200'000; ++index) {
    client.connection->SendFrame(expected.emplace_back(std::to_string(index)));
  }
  ASSERT_TRUE(WaitForFrames(client, expected.size()));
  EXPECT_TRUE(client.frames == expected);
}

TEST_P(ConnectionTest, ConnectsFromTheSourceAddress) {
  client_options.source = Endpoint::Parse("127.0.0.9:0");
  Connect();
  EXPECT_EQ(server.connection->GetRemoteEndpoint().GetAddress(), "127.0.0.9");
  EXPECT_EQ(server.connection->GetRemoteEndpoint(), client.connection->GetLocalEndpoint());
  EXPECT_EQ(server.connection->GetLocalEndpoint(), endpoint);
}

TEST_P(ConnectionTest, DestructorSendsQueuedFramesAndClosesInOrder) {
  Connect();
  client.connection->SendFrame("last");
  client.connection.reset();
  EXPECT_EQ(WaitForClose(server).kind, Kind::kOrderly);
  EXPECT_THAT(server.frames, ElementsAre("last"));
}

TEST_P(ConnectionTest, ReportsAnAbortAsAResetToAReader) {
  Connect();
  client.connection->Abort();
  EXPECT_EQ(WaitForClose(server).kind, Kind::kReset);
  EXPECT_FALSE(client.close_reason);
}

TEST_P(ConnectionTest, ReportsAnAbortAsAResetToAWriter) {
  Connect();
  server.after_frame = [&] {
    client.connection->Abort();
    server.connection->SendFrame("response");
  };
  client.connection->SendFrame("request");
  EXPECT_EQ(WaitForClose(server).kind, Kind::kReset);
}

TEST_P(ConnectionTest, ReportsAResetWhilePaused) {
  Connect();
  server.connection->PauseReading();
  client.connection->Abort();
  EXPECT_EQ(WaitForClose(server).kind, Kind::kReset);
}

TEST_P(ConnectionTest, IgnoresKeepalivesBetweenFrames) {
  server_options = {.keepalive_header = 0x85000000};
  const UniqueDescriptor socket = ConnectSocket();
  const std::string_view bytes("\x85\0\0\0\0\0\0\1a\x85\0\0\0\0\0\0\1b", 18);
  ASSERT_EQ(send(*socket, bytes.data(), bytes.size(), 0), std::ssize(bytes));
  ASSERT_TRUE(WaitForFrames(server, 2));
  EXPECT_THAT(server.frames, ElementsAre("a", "b"));
}

// The parameter selects whether the server has output that the client does not read.
using PausedPeerTest = ConnectionTest;
INSTANTIATE_TEST_SUITE_P(, PausedPeerTest, testing::Bool());

TEST_P(PausedPeerTest, KeepsTheConnectionUntilThePeersHostVanishes) {
  server_options = {.user_timeout = 1s, .can_peer_pause = true};
  const UniqueDescriptor socket = ConnectSocket();
  if (GetParam()) server.connection->SendFrame(std::string(16 << 20, 'x'));
  const Time end_time = loop.GetTime() + 2500ms;
  ASSERT_TRUE(RunUntil(loop, [&] { return loop.GetTime() > end_time; }));
  EXPECT_FALSE(server.close_reason);

  sock_filter drop_every_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  SetSocketOption(*socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop_every_packet});
  // Before Linux 6.15, the interval between window probes doubles without a low limit.
  ASSERT_TRUE(RunUntil(loop, [&] { return server.close_reason.has_value(); }));
  EXPECT_EQ(server.close_reason->kind, Kind::kTimedOut);
}

TEST_P(ConnectionTest, ReportsARefusedConnection) {
  listener.reset();
  StartConnecting();
  EXPECT_EQ(WaitForClose(client).kind, Kind::kConnectFailed);
}

TEST_P(ConnectionTest, AppliesANewFrameSizeLimitToBufferedInput) {
  server_options.max_frame_size = 3;
  server.after_frame = [&] { server.connection->SetMaxFrameSize(5); };
  StartConnecting();
  for (const char* frame : {"123", "12345", "123456"}) client.connection->SendFrame(frame);
  const CloseReason reason = WaitForClose(server);
  EXPECT_EQ(reason.kind, Kind::kProtocolError);
  EXPECT_EQ(reason.message, "frame size=6 exceeds max_frame_size=5");
  EXPECT_THAT(server.frames, ElementsAre("123", "12345"));
}

TEST_P(ConnectionTest, PauseDelaysBufferedFramesAndTheOrderlyClose) {
  Connect();
  server.after_frame = [&] { server.connection->PauseReading(); };
  client.connection->SendFrame("first");
  client.connection->SendFrame("second");
  client.connection.reset();
  for (const std::size_t expected_count : {1, 2}) {
    ASSERT_TRUE(WaitForFrames(server, expected_count));
    RunFor(loop, 10ms);
    EXPECT_EQ(server.frames.size(), expected_count);
    EXPECT_FALSE(server.close_reason);
    server.connection->ResumeReading();
  }
  EXPECT_EQ(WaitForClose(server).kind, Kind::kOrderly);
}

TEST_P(ConnectionTest, CountsUnsentBytesUntilThePeerReads) {
  constexpr std::size_t kFrameCount = 64;
  Connect();
  server.connection->PauseReading();
  for (std::size_t index = 0; index < kFrameCount; ++index) {
    client.connection->SendFrame(std::string(1 << 20, 'x'));
  }
  RunFor(loop, 100ms);
  EXPECT_GT(client.connection->GetUnsentByteCount(), 0);
  EXPECT_EQ(client.drain_count, 0);

  server.connection->ResumeReading();
  ASSERT_TRUE(WaitForFrames(server, kFrameCount));
  EXPECT_EQ(client.connection->GetUnsentByteCount(), 0);
  EXPECT_EQ(client.drain_count, 1);
}

TEST_P(ConnectionTest, HandlerCanDestroyTheConnection) {
  server.after_frame = [&] { server.connection.reset(); };
  StartConnecting();
  client.connection->SendFrame("first");
  client.connection->SendFrame("second");
  EXPECT_EQ(WaitForClose(client).kind, Kind::kOrderly);
  EXPECT_THAT(server.frames, ElementsAre("first"));
}

TEST_P(ConnectionTest, ListenerWaitsForAFreeDescriptorWithoutSpinning) {
  StartConnecting();
  // UndefinedBehaviorSanitizer needs descriptors for its first check of each dynamic type.
  ASSERT_TRUE(RunUntil(loop, [&] { return server.is_connected; }));
  server = {};
  StartConnecting();
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const rlimit exhausted{0, original.rlim_max};
  setrlimit(RLIMIT_NOFILE, &exhausted);
  const std::clock_t start = std::clock();
  RunFor(loop, 300ms);
  const std::clock_t processor_time = std::clock() - start;
  setrlimit(RLIMIT_NOFILE, &original);
  EXPECT_LT(processor_time, CLOCKS_PER_SEC / 10);
  EXPECT_EQ(server.connection, nullptr);
  EXPECT_TRUE(RunUntil(loop, [&] { return server.is_connected; }));
}

TEST_P(TlsConnectionTest, IdentifiesTheServerButNotTheClient) {
  Connect();
  EXPECT_EQ(client.connection->GetPeerNodeId(), NodeId{7});
  EXPECT_EQ(server.connection->GetPeerNodeId(), std::nullopt);
}

TEST_P(TlsConnectionTest, ClientRejectsTheCertificateOfAnotherCluster) {
  client_tls = TlsContext::CreateForClient(TestAuthority().GetFiles().certificate).value();
  StartConnecting();
  client.connection->SendFrame("password");
  EXPECT_THAT(WaitForClose(client).message, HasSubstr("certificate verify failed"));
  WaitForClose(server);
  EXPECT_FALSE(server.is_connected);
}

TEST_P(TlsConnectionTest, PeerRejectsAClientWithoutACertificate) {
  server_tls = TlsContext::CreateForPeer(authority.GetNodeFiles(NodeId{7})).value();
  StartConnecting();
  EXPECT_THAT(WaitForClose(server).message, HasSubstr("did not return a certificate"));
  EXPECT_FALSE(server.is_connected);
}

TEST_P(TlsConnectionTest, ServerRejectsPlaintext) {
  client_options.tls = nullptr;
  StartConnecting();
  client.connection->SendFrame("plaintext");
  EXPECT_EQ(WaitForClose(server).kind, Kind::kProtocolError);
}

TEST_P(TlsConnectionTest, ReportsACloseBeforeTheHandshake) {
  client_options.tls = nullptr;
  StartConnecting();
  ASSERT_TRUE(RunUntil(loop, [&] { return client.is_connected; }));
  client.connection.reset();
  EXPECT_THAT(WaitForClose(server).message, HasSubstr("before the TLS handshake"));
}

}  // namespace
}  // namespace godwit::platform
