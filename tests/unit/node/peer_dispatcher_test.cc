#include "node/peer_dispatcher.h"

#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include "simulation/process.h"

namespace godwit::node {
namespace {

using google::protobuf::StringValue;
using testing::ElementsAre;
using testing::IsEmpty;

struct TestNode {
  TestNode(simulation::Simulation& simulation, NodeId id) : process(simulation, id) {}

  void HandleMessage(NodeId /*sender*/, const StringValue& message) {
    received.push_back(message.value());
  }

  void HandleView(const cluster_log::View& view) {
    dispatcher.SetView(view);
    dispatcher.DeliverHeldMessages();
  }

  void SendText(const TestNode& recipient, const std::string& text) {
    StringValue message;
    message.set_value(text);
    sender(recipient.member.id, message);
  }

  simulation::Process process;
  Member member = process.GetMember();
  PeerDispatcher dispatcher{process.GetEnvironment(), process.GetReliableTransport()};
  PeerSender<StringValue> sender =
      dispatcher.ConnectModule<StringValue>(proto::PeerEnvelope::FILES, this);
  std::vector<std::string> received;
};

class PeerDispatcherTest : public testing::Test {
 public:
  PeerDispatcherTest() {
    first.HandleView(view);
    second.HandleView(view);
  }

  simulation::Simulation simulation;
  TestNode first{simulation, NodeId{0}};
  TestNode second{simulation, NodeId{1}};
  cluster_log::View view{.generation = Generation{1}, .members = {first.member, second.member}};
};

TEST_F(PeerDispatcherTest, HoldsEachMessageUntilRecipientHasItsView) {
  for (const int generation : {2, 3}) {
    first.HandleView({.generation = Generation(generation), .members = view.members});
    first.SendText(second, std::to_string(generation));
  }
  simulation.RunFor(1s);
  EXPECT_THAT(second.received, IsEmpty());
  second.HandleView({.generation = Generation{2}, .members = view.members});
  EXPECT_THAT(second.received, ElementsAre("2"));
  second.HandleView({.generation = Generation{3}, .members = view.members});
  EXPECT_THAT(second.received, ElementsAre("2", "3"));
}

TEST_F(PeerDispatcherTest, ExchangesMessagesWithEvictedNodeUntilItIsDeclaredDead) {
  const auto exchange_text = [&](const std::string& text) {
    first.SendText(second, text);
    second.SendText(first, text);
    simulation.RunFor(1s);
  };
  view = {.generation = Generation{2}, .members = {first.member}, .evicted = {second.member}};
  first.HandleView(view);
  second.HandleView(view);
  exchange_text("evicted");
  first.HandleView({.generation = Generation{3}, .members = {first.member}});
  exchange_text("dead");
  EXPECT_THAT(first.received, ElementsAre("evicted"));
  EXPECT_THAT(second.received, ElementsAre("evicted"));
}

TEST_F(PeerDispatcherTest, DeliversLocalMessageAfterSendReturns) {
  first.SendText(first, "local");
  EXPECT_THAT(first.received, IsEmpty());
  simulation.RunFor(1s);
  EXPECT_THAT(first.received, ElementsAre("local"));
}

}  // namespace
}  // namespace godwit::node
