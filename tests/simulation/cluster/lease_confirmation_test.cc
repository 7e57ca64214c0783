#include <gmock/gmock.h>

#include "simulation/cluster/clients.h"

namespace godwit::simulation {
namespace {

// Node 0 is paused, with stopped clocks, until it has been declared dead.
class LeaseConfirmationTest : public testing::Test {
 protected:
  void StartCluster(bool needs_confirmations) {
    Scenario scenario{.max_network_latency = 2ms, .max_storage_latency = 500us};
    node::Options& options = scenario.node_options;
    options.membership.cluster_directory = options.addresses.cluster_directory = kClusterDirectory;
    options.membership.node_ids = {NodeId{0}, NodeId{1}, NodeId{2}};
    options.membership.fencing_method = membership::FencingMethod::kCephFs;
    options.membership.needs_lease_confirmations = needs_confirmations;
    options.bootstrap = {kUserName, kPassword, {{kShareName, std::string(kShareDirectory)}}};
    cluster_.emplace(simulation_, std::move(scenario));
    clients_.emplace(*cluster_);
    simulation_.RunFor(10s);
    daemon_ = cluster_->GetRunningDaemons().front();
    session_ = &clients_->CreateSession(*daemon_);
    simulation_.RunTask(session_->Start());
    handle_ =
        simulation_
            .RunTask(session_->Open({.path = "file", .disposition = proto::OpenRequest::OPEN_IF}))
            .value();
    ASSERT_EQ(simulation_.RunTask(session_->Lock(handle_, {.offset = 1, .length = 1})),
              Status::kSuccess);
  }

  void PauseDaemon() {
    daemon_->GetProcess().Pause();
    daemon_->StopClocks(20s);
    simulation_.Schedule(20s, [this] { daemon_->GetProcess().Resume(); });
  }

  void HangControlLoopAtLeaseRead() {
    const Duration start_time = simulation_.GetTime();
    ASSERT_TRUE(simulation_.RunUntil([&] { return daemon_->GetLeaseReadTime() > start_time; }));
    daemon_->HangLoop(Loop::kControl, 5s);
  }

  // The request needs no peer and no storage call on the share.
  void SendRequest() { status_.emplace(session_->Lock(handle_, {.length = 1})); }

  void AwaitResumption() {
    simulation_.RunFor(30s);
    ASSERT_TRUE(daemon_->GetHistory().death_generation);
  }

  Simulation simulation_;
  std::optional<Cluster> cluster_;
  std::optional<Clients> clients_;
  Daemon* daemon_ = nullptr;
  ClientSession* session_ = nullptr;
  ClientHandle handle_;
  std::optional<Future<Status>> status_;
};

TEST_F(LeaseConfirmationTest, AnswerThatWasConfirmedBeforeThePauseIsValid) {
  StartCluster(/*needs_confirmations=*/true);
  SendRequest();
  const auto count_confirmations = [this] {
    return cluster_->SumCounters()["membership.lease_confirmation"];
  };
  const std::uint64_t initial_count = count_confirmations();
  ASSERT_TRUE(simulation_.RunUntil([&] { return count_confirmations() > initial_count; }));
  PauseDaemon();
  AwaitResumption();
  EXPECT_EQ(cluster_->SumCounters()["host.answer_confirmed_before_death"], 1);
  EXPECT_THAT(cluster_->GetViolations(), testing::IsEmpty());
}

// Simulator seed 411014701.
TEST_F(LeaseConfirmationTest, AnswerWhoseConfirmationAHungLoopHasHeldBackIsValid) {
  StartCluster(/*needs_confirmations=*/true);
  SendRequest();
  HangControlLoopAtLeaseRead();
  simulation_.RunFor(1s);
  PauseDaemon();
  AwaitResumption();
  EXPECT_EQ(cluster_->SumCounters()["host.answer_confirmed_before_death"], 1);
  EXPECT_THAT(cluster_->GetViolations(), testing::IsEmpty());
}

TEST_F(LeaseConfirmationTest, UnconfirmedAnswerAfterAHungLoopIsAViolation) {
  StartCluster(/*needs_confirmations=*/false);
  daemon_->HangLoop(Loop::kRecord, 2s);
  SendRequest();
  HangControlLoopAtLeaseRead();
  simulation_.RunFor(1s);
  PauseDaemon();
  AwaitResumption();
  EXPECT_THAT(cluster_->GetViolations(),
              testing::ElementsAre(testing::HasSubstr("answered after it was declared dead")));
}

TEST_F(LeaseConfirmationTest, RequestThatAwaitsThePauseGetsNoAnswer) {
  StartCluster(/*needs_confirmations=*/true);
  PauseDaemon();
  SendRequest();
  AwaitResumption();
  EXPECT_EQ(status_->GetResult(), Status::kSessionLost);
  EXPECT_EQ(cluster_->SumCounters()["host.answer_confirmed_before_death"], 0);
  EXPECT_THAT(cluster_->GetViolations(), testing::IsEmpty());
}

// Its answer would tell the client that its locks are safe for three more seconds.
TEST_F(LeaseConfirmationTest, EchoThatAwaitsThePauseGetsNoAnswer) {
  StartCluster(/*needs_confirmations=*/true);
  PauseDaemon();
  proto::Request request;
  request.mutable_echo();
  Future response(session_->Call(request));
  AwaitResumption();
  EXPECT_EQ(Status{response.GetResult().status()}, Status::kSessionLost);
  EXPECT_THAT(cluster_->GetViolations(), testing::IsEmpty());
}

TEST_F(LeaseConfirmationTest, UnconfirmedAnswerAfterThePauseIsAViolation) {
  StartCluster(/*needs_confirmations=*/false);
  PauseDaemon();
  SendRequest();
  AwaitResumption();
  EXPECT_THAT(cluster_->GetViolations(),
              testing::ElementsAre(testing::HasSubstr("answered after it was declared dead")));
}

}  // namespace
}  // namespace godwit::simulation
