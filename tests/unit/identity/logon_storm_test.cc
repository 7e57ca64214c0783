#include <numeric>

#include "unit/identity/identity_fixture.h"

namespace godwit::identity {
namespace {

// All of these transactions conflict, so each commit can register the logons of only one node.
TEST_F(IdentityTest, TwentyFourNodesRegisterThreeThousandFirstLogonsPerSecond) {
  constexpr int kNodeCount = 24;
  constexpr int kUserCount = 6'000;
  for (int id = 3; id < kNodeCount; ++id) {
    StartNode(id);
    AddService(id, cryptography);
  }
  std::vector<int> ids(kNodeCount);
  std::iota(ids.begin(), ids.end(), 0);
  PublishView(ids);
  ASSERT_EQ(ExecuteChange("domain_join { realm: 'corp.example' keytab { keys { "
                          "principal: 'FILES$@CORP.EXAMPLE' value: 'key' } } }"),
            Status::kSuccess);
  simulation.SetStorageLatency(500us, 500us);
  simulation.GetNetwork().SetLatency(100us, 200us);

  const Duration start_time = simulation.GetTime();
  std::list<simulation::Future<Result<TicketLogon, std::string>>> logons;
  for (int index = 0; index < kUserCount; ++index) {
    const std::string name = fmt::format("user{}", index);
    domain.SetUser(name, 10'000 + index, {FakeDomain::kSid.GetMember(2000 + index % 300)});
    logons.emplace_back(services[index % kNodeCount].GetLogonService().AuthenticateWithTicket(
        name, LogonProtocol::kSmb));
  }
  for (auto& logon : logons) ASSERT_TRUE(WaitForResult(logon));
  EXPECT_LT(simulation.GetTime() - start_time, 2s);
}

}  // namespace
}  // namespace godwit::identity
