#include "simulation/cluster/clone.h"

namespace godwit::simulation {
namespace {

Environment ReplaceNodeId(Environment environment, NodeId id) {
  environment.self.id = id;
  return environment;
}

}  // namespace

Clone::Clone(Simulation& simulation, NodeId host, NodeId original,
             membership::ProcessIdentity identity, const membership::Options& options)
    : original_(original),
      identity_(std::move(identity)),
      process_(simulation, host),
      membership_(ReplaceNodeId(process_.GetEnvironment(), original), options,
                  process_.GetStorage(), *this, *this, process_.GetEventLoop(),
                  {.handle_view = [](const cluster_log::View&) {},
                   .handle_lease = [](Time, WallTime) {},
                   .handle_overload = [](bool) {},
                   .handle_suspicion = [](const auto&) {}}) {
  PostCallback([this] { membership_.Start(); });
}

void Clone::IdentifyMounts(MountCompletion completion) {
  PostCallback(std::bind_front(std::move(completion), membership::MountNames{identity_.boot_id}));
}

void Clone::RunFenceAgent(membership::AgentAction /*action*/, Member /*target*/,
                          const membership::MountNames& /*mounts*/, Duration /*timeout*/,
                          FenceCompletion completion) {
  PostCallback(
      std::bind_front(std::move(completion), Fail(std::string("the clone has no network"))));
}

}  // namespace godwit::simulation
