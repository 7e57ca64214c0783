#include <random>
#include <thread>

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include "platform/network/socket.h"
#include "platform/network/split_transport.h"
#include "platform/network/tcp_datagram_transport.h"
#include "platform/network/tcp_reliable_transport.h"
#include "platform/runtime/io_thread_pool.h"
#include "platform/tls/random.h"
#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

template <typename Transport>
struct Peer {
  template <typename... Arguments>
  Peer(EventLoop& loop, NodeId id, PeerMeshOptions options, Arguments... arguments)
      : self{id, Incarnation{GenerateRandomInteger()}},
        transport({self, loop, counters, logger}, loop, std::move(options), arguments...) {
    transport.SetReceiver([this](Member sender, std::string_view payload) {
      last_sender = sender;
      messages.emplace_back(payload);
    });
    EXPECT_TRUE(transport.Start());
  }

  Member self;
  Counters counters;
  std::ostringstream log;
  spdlog::logger logger{"peer", std::make_shared<spdlog::sinks::ostream_sink_st>(log)};
  Transport transport;
  Member last_sender;
  std::vector<std::string> messages;
};

struct ReliablePeer : Peer<TcpReliableTransport> {
  ReliablePeer(EventLoop& loop, NodeId id, PeerMeshOptions options, LinkLimits limits = {})
      : Peer(
            loop, id, std::move(options), [this](NodeId, bool state) { is_stalled = state; },
            limits) {}

  bool is_stalled = false;
};

using DatagramPeer = Peer<TcpDatagramTransport>;

constexpr NodeId kFirst{0};
constexpr NodeId kSecond{1};

void IgnoreConnectionLoss(NodeId /*peer*/) {}

class TransportTest : public testing::Test {
 protected:
  // A bound socket that does not listen reserves its port for this test's listeners.
  TransportTest() {
    for (const NodeId id : {kFirst, kSecond}) {
      const Endpoint any_port = *Endpoint::Parse("127.0.0.1:0");
      const int socket = *reservations.emplace_back(CreateTcpSocket(any_port));
      EXPECT_EQ(bind(socket, any_port.GetSocketAddress(), any_port.GetSocketAddressSize()), 0);
      SetSocketOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
      endpoints[id] = Endpoint::GetLocalEndpoint(socket);
    }
  }

  PeerMeshOptions GetOptions(NodeId id) const {
    return {"test", TlsContext::CreateForPeer(authority.GetNodeFiles(id)).value(), endpoints};
  }

  // Closes the second node's socket underneath its transport.
  void BreakConnection() const {
    for (int socket = 0; socket < 64; ++socket) {
      if (Endpoint::GetRemoteEndpoint(socket) == endpoints.at(kFirst)) shutdown(socket, SHUT_RDWR);
    }
  }

  bool WaitForMessages(const auto& peer, std::size_t count) {
    return RunUntil(loop, [&] { return peer.messages.size() >= count; });
  }

  // Returns the log of a first node that is offered a message by a second node with `options`.
  std::string GetRejectionLog(PeerMeshOptions options) {
    ReliablePeer first(loop, kFirst, GetOptions(kFirst));
    ReliablePeer second(loop, kSecond, std::move(options));
    second.transport.Send(first.self, "message");
    EXPECT_TRUE(RunUntil(
        loop, [&] { return first.counters.GetCount("transport.connection_rejected") > 1; }));
    EXPECT_THAT(first.messages, ElementsAre());
    return first.log.str();
  }

  EventLoop loop;
  TestAuthority authority;
  std::vector<UniqueDescriptor> reservations;
  std::map<NodeId, Endpoint> endpoints;
};

TEST_F(TransportTest, DoesNotAwaitTheRetransmissionOfALostSyn) {
  DatagramPeer second(loop, kSecond, GetOptions(kSecond), IgnoreConnectionLoss);
  {
    const DatagramPeer first(loop, kFirst, GetOptions(kFirst), IgnoreConnectionLoss);
    ASSERT_TRUE(RunUntil(
        loop, [&] { return second.counters.GetCount("transport.connection_established") > 0; }));
  }
  // A listener whose queue is full drops further SYNs.
  const Endpoint& endpoint = endpoints.at(kFirst);
  const UniqueDescriptor filler = CreateTcpSocket(endpoint);
  ASSERT_EQ(listen(*reservations.front(), 0), 0);
  std::ignore = connect(*filler, endpoint.GetSocketAddress(), endpoint.GetSocketAddressSize());
  EXPECT_TRUE(
      RunUntil(loop, [&] { return second.counters.GetCount("transport.connect_replaced") >= 3; }));
}

TEST_F(TransportTest, DeliversExactlyOnceAndInOrderAcrossLostConnections) {
  ReliablePeer first(loop, kFirst, GetOptions(kFirst));
  ReliablePeer second(loop, kSecond, GetOptions(kSecond));
  std::mt19937 random(1);
  std::vector<std::string> expected;
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < 200; ++index) {
      expected.push_back(std::to_string(expected.size()) + std::string(random() % 30'000, 'x'));
      first.transport.Send(second.self, expected.back());
      second.transport.Send(first.self, expected.back());
    }
    ASSERT_TRUE(WaitForMessages(first, expected.size() - 150));
    BreakConnection();
  }
  for (const ReliablePeer* peer : {&first, &second}) {
    ASSERT_TRUE(
        RunUntil(loop, [&] { return peer->transport.GetUnacknowledgedMessageCount() == 0; }));
  }
  EXPECT_TRUE(first.messages == expected);
  EXPECT_TRUE(second.messages == expected);
  EXPECT_GT(first.counters.GetCount("transport.duplicate_dropped"), 0);
}

TEST_F(TransportTest, DeliversOnlyToTheAddressedIncarnation) {
  ReliablePeer second(loop, kSecond, GetOptions(kSecond));
  std::optional<ReliablePeer> first(std::in_place, loop, kFirst, GetOptions(kFirst));
  const Member old_member = first->self;
  second.transport.Send(old_member, "delivered to the old incarnation");
  ASSERT_TRUE(WaitForMessages(*first, 1));

  first.emplace(loop, kFirst, GetOptions(kFirst));
  second.transport.Send(old_member, "never delivered");
  second.transport.Send(first->self, "request");
  first->transport.Send(second.self, "response");
  ASSERT_TRUE(WaitForMessages(second, 1) && WaitForMessages(*first, 1));
  second.transport.Disconnect(old_member);
  EXPECT_TRUE(
      RunUntil(loop, [&] { return second.transport.GetUnacknowledgedMessageCount() == 0; }));
  EXPECT_THAT(first->messages, ElementsAre("request"));
  EXPECT_EQ(second.last_sender, first->self);
}

TEST_F(TransportTest, AcceptsALaterReleaseWithACommonProtocolVersion) {
  PeerMeshOptions options = GetOptions(kSecond);
  options.versions.max = cluster_log::ClusterVersion{ToInteger(options.versions.max) + 1};
  ReliablePeer first(loop, kFirst, GetOptions(kFirst));
  ReliablePeer second(loop, kSecond, options);
  second.transport.Send(first.self, "message");
  EXPECT_TRUE(WaitForMessages(first, 1));
}

TEST_F(TransportTest, RejectsAPeerWithoutACommonProtocolVersion) {
  PeerMeshOptions options = GetOptions(kSecond);
  options.versions = {cluster_log::ClusterVersion{98}, cluster_log::ClusterVersion{99}};
  EXPECT_THAT(GetRejectionLog(options), HasSubstr("protocol versions 98 to 99; expected"));
}

TEST_F(TransportTest, RejectsAnotherClusterName) {
  PeerMeshOptions options = GetOptions(kSecond);
  options.cluster_name = "other";
  EXPECT_THAT(GetRejectionLog(options), HasSubstr(R"(cluster.name="other"; expected "test")"));
}

TEST_F(TransportTest, RejectsACertificateOfAnotherAuthority) {
  const TestAuthority other_authority;
  TlsFiles files = other_authority.GetNodeFiles(kSecond);
  files.ca_certificate = authority.GetFiles().certificate;
  EXPECT_THAT(GetRejectionLog({"test", TlsContext::CreateForPeer(files).value(), endpoints}),
              HasSubstr("certificate verify failed"));
}

TEST_F(TransportTest, RejectsACertificateOfAnUnconfiguredNode) {
  EXPECT_THAT(GetRejectionLog(GetOptions(NodeId{5})), HasSubstr("another configured node"));
}

TEST_F(TransportTest, SilentConnectionsAreLimitedAndDoNotExcludeAPeer) {
  ReliablePeer first(loop, kFirst, GetOptions(kFirst));
  const Endpoint& endpoint = endpoints.at(kFirst);
  std::vector<UniqueDescriptor> sockets(50);
  for (UniqueDescriptor& descriptor : sockets) {
    descriptor = UniqueDescriptor(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(connect(*descriptor, endpoint.GetSocketAddress(), endpoint.GetSocketAddressSize()),
              0);
  }
  ReliablePeer second(loop, kSecond, GetOptions(kSecond));
  second.transport.Send(first.self, "message");
  ASSERT_TRUE(WaitForMessages(first, 1));
  char byte = 0;
  EXPECT_EQ(recv(*sockets.front(), &byte, 1, MSG_DONTWAIT), 0);
}

TEST_F(TransportTest, KeepsTheLatestDatagramsUntilConnectedAndReportsTheLoss) {
  std::vector<NodeId> lost_peers;
  DatagramPeer first(loop, kFirst, GetOptions(kFirst),
                     [&](NodeId id) { lost_peers.push_back(id); });
  for (int index = 0; index < 10; ++index) first.transport.Send(kSecond, std::to_string(index));
  {
    DatagramPeer second(loop, kSecond, GetOptions(kSecond), IgnoreConnectionLoss);
    ASSERT_TRUE(WaitForMessages(second, 4));
    EXPECT_THAT(second.messages, ElementsAre("6", "7", "8", "9"));
    EXPECT_EQ(second.last_sender, first.self);
  }
  ASSERT_TRUE(RunUntil(loop, [&] { return !lost_peers.empty(); }));
  EXPECT_THAT(lost_peers, ElementsAre(kSecond));
}

TEST_F(TransportTest, DropsDatagramsWhileOutputIsQueued) {
  DatagramPeer first(loop, kFirst, GetOptions(kFirst), IgnoreConnectionLoss);
  DatagramPeer second(loop, kSecond, GetOptions(kSecond), IgnoreConnectionLoss);
  first.transport.Send(kSecond, "first");
  ASSERT_TRUE(WaitForMessages(second, 1));
  first.transport.Send(kSecond, std::string(1 << 20, 'x'));
  first.transport.Send(kSecond, "dropped");
  ASSERT_TRUE(WaitForMessages(second, 2));
  first.transport.Send(kSecond, "last");
  ASSERT_TRUE(WaitForMessages(second, 3));
  EXPECT_EQ(second.messages[2], "last");
}

TEST_F(TransportTest, ReportsAStallUntilThePeerConnects) {
  ReliablePeer first(loop, kFirst, GetOptions(kFirst), {.check_interval = 20ms});
  ASSERT_TRUE(RunUntil(loop, [&] { return first.is_stalled; }));
  ReliablePeer second(loop, kSecond, GetOptions(kSecond));
  EXPECT_TRUE(RunUntil(loop, [&] { return !first.is_stalled; }));
}

TEST_F(TransportTest, OverloadPostponesAStall) {
  const Time start_time = loop.GetTime();
  ReliablePeer first(loop, kFirst, GetOptions(kFirst), {.check_interval = 20ms});
  first.transport.SetOverloaded(true);
  ASSERT_TRUE(RunUntil(loop, [&] { return first.is_stalled; }));
  EXPECT_GT(loop.GetTime() - start_time, 1s);
}

TEST_F(TransportTest, ABurstAboveTheQueueLimitIsDelivered) {
  ReliablePeer first(loop, kFirst, GetOptions(kFirst), {.max_queued_byte_count = 10});
  ReliablePeer second(loop, kSecond, GetOptions(kSecond));
  for (const char* message : {"queued", "above", "later"})
    first.transport.Send(second.self, message);
  ASSERT_TRUE(RunUntil(loop, [&] { return second.messages.size() == 3; }));
}

TEST_F(TransportTest, AMessageAbove256MibIsQueued) {
  ReliablePeer first(loop, kFirst, GetOptions(kFirst));
  first.transport.Send({kSecond, Incarnation{1}}, std::string(std::size_t{257} << 20, 'x'));
  EXPECT_EQ(first.transport.GetUnacknowledgedMessageCount(), 1);
}

TEST_F(TransportTest, AnOverflowWithoutProgressFreesTheQueueAndStallsTheLink) {
  ReliablePeer first(loop, kFirst, GetOptions(kFirst),
                     {.check_interval = 20ms, .max_queued_byte_count = 10});
  EventLoop second_loop;  // It does not run before the overflow.
  ReliablePeer second(second_loop, kSecond, GetOptions(kSecond));
  for (const char* message : {"queued", "overflow"}) first.transport.Send(second.self, message);
  ASSERT_TRUE(RunUntil(loop, [&] { return first.transport.GetUnacknowledgedMessageCount() == 0; }));
  first.transport.Send(second.self, "later");
  EXPECT_EQ(first.transport.GetUnacknowledgedMessageCount(), 0);
  ASSERT_TRUE(RunUntil(loop, [&] {
    second_loop.RunNestedIteration(/*is_descriptor_readable=*/true);
    return first.counters.GetCount("transport.connection_established") >= 3;
  }));
  EXPECT_TRUE(first.is_stalled);
  EXPECT_THAT(second.messages, ElementsAre());
}

TEST_F(TransportTest, ABacklogOfMessagesYieldsToTimers) {
  constexpr std::size_t kMessageCount = 8;
  ReliablePeer first(loop, kFirst, GetOptions(kFirst));
  ReliablePeer second(loop, kSecond, GetOptions(kSecond));
  std::size_t message_count = 0;
  std::size_t count_at_timer = 0;
  Timer timer(loop);
  second.transport.SetReceiver([&](Member /*sender*/, std::string_view /*payload*/) {
    if (++message_count == 1) timer.Start(0s, [&] { count_at_timer = message_count; });
    std::this_thread::sleep_for(EventLoop::kBacklogTimeLimit);
  });
  for (std::size_t index = 0; index < kMessageCount; ++index)
    first.transport.Send(second.self, "x");
  ASSERT_TRUE(RunUntil(loop, [&] { return message_count == kMessageCount && !timer.IsPending(); }));
  EXPECT_LT(count_at_timer, kMessageCount);
}

// The first node is split. The parameter is its number of I/O threads.
class SplitTransportTest : public TransportTest, public testing::WithParamInterface<std::size_t> {
 protected:
  SplitTransportTest() {
    transport.SetReceiver([this](Member sender, std::string_view payload) {
      EXPECT_EQ(std::this_thread::get_id(), thread_id);
      EXPECT_EQ(sender, second.self);
      messages.emplace_back(payload);
      if (on_message) on_message();
    });
    EXPECT_TRUE(transport.Start());
    SwitchThreads();
  }
  ~SplitTransportTest() override { pool.JoinThreads(); }

  // Keeps moving the transport between the I/O thread and the owner's.
  void SwitchThreads() {
    pool.SetActiveThreadCount(1 - pool.GetActiveThreadCount());
    switch_timer.Start(700us, [this] { SwitchThreads(); });
  }

  const std::thread::id thread_id = std::this_thread::get_id();
  const Member self{kFirst, Incarnation{1}};
  Counters counters;
  spdlog::logger logger{"first"};
  IoThreadPool pool{loop, GetParam()};
  SplitTransport transport{{self, loop, counters, logger},
                           pool.GetPeerLoop(),
                           GetOptions(kFirst),
                           [](NodeId /*peer*/, bool /*is_stalled*/) {}};
  ReliablePeer second{loop, kSecond, GetOptions(kSecond)};
  Timer switch_timer{loop};
  std::vector<std::string> messages;
  Callback on_message;
};

INSTANTIATE_TEST_SUITE_P(, SplitTransportTest, testing::Values(0, 1));

TEST_P(SplitTransportTest, DeliversExactlyOnceAndInOrderAcrossLostConnections) {
  std::mt19937 random(1);
  std::vector<std::string> expected;
  for (int round = 0; round < 5; ++round) {
    for (int index = 0; index < 200; ++index) {
      const std::size_t size = random() % (index % 20 == 0 ? 200'000 : 300);
      expected.push_back(std::to_string(expected.size()) + std::string(size, 'x'));
      transport.Send(second.self, expected.back());
      second.transport.Send(self, expected.back());
    }
    ASSERT_TRUE(WaitForMessages(second, expected.size() - 150));
    BreakConnection();
  }
  ASSERT_TRUE(RunUntil(loop, [&] {
    return messages.size() >= expected.size() && second.messages.size() >= expected.size();
  }));
  EXPECT_TRUE(messages == expected);
  EXPECT_TRUE(second.messages == expected);
  EXPECT_GT(counters.GetCount("transport.connection_established"), 1);
}

TEST_P(SplitTransportTest, ABacklogOfMessagesYieldsToTimersAndKeepsItsOrder) {
  const std::vector<std::string> expected{"a", "b", "c", "d", "e", "f"};
  Timer timer(loop);
  std::size_t count_at_timer = 0;
  on_message = [&] {
    if (messages.size() == 1) timer.Start(0s, [&] { count_at_timer = messages.size(); });
    std::this_thread::sleep_for(EventLoop::kBacklogTimeLimit);
  };
  for (const std::string& message : expected) second.transport.Send(self, message);
  ASSERT_TRUE(RunUntil(loop, [&] { return messages.size() >= expected.size() && count_at_timer; }));
  EXPECT_EQ(messages, expected);
  EXPECT_LE(count_at_timer, 2);
}

TEST_P(SplitTransportTest, DisconnectDiscardsTheMessagesOfItsOwnIteration) {
  transport.Send(second.self, "discarded");
  transport.Disconnect(second.self);
  second.transport.Send(self, "connected");
  ASSERT_TRUE(RunUntil(loop, [&] { return !messages.empty(); }));
  RunFor(loop, 20ms);
  EXPECT_THAT(second.messages, ElementsAre());
}

}  // namespace
}  // namespace godwit::platform
