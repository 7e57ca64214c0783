#pragma once

#include "sessions/session_manager.h"
#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// The public addresses make node 0 the destination of node 1's sessions.
inline constexpr NodeId kDestination{0};
inline constexpr NodeId kSource{1};
inline constexpr NodeId kThirdNode{2};
inline constexpr NodeId kFourthNode{3};

inline Scenario CreateHandoverScenario() {
  Scenario scenario;
  node::Options& options = scenario.node_options;
  options.membership.cluster_directory = options.addresses.cluster_directory = kClusterDirectory;
  options.bootstrap = {kUserName, kPassword, {{kShareName, std::string(kShareDirectory)}}};
  for (const NodeId id : {kDestination, kSource, kThirdNode, kFourthNode}) {
    options.membership.node_ids.push_back(id);
    options.client_addresses[id] = fmt::format("node-{}:4455", id);
    options.addresses.home_nodes[fmt::format("192.0.2.{}", id)] = id;
  }
  scenario.max_network_latency = 2ms;
  scenario.max_storage_latency = 500us;
  return scenario;
}

// It starts first, so it is the recovery master whatever the storage's latencies.
inline void StartWithFourthNodeAsMaster(Simulation& simulation) {
  const auto stall =
      simulation.StallStorage([](const FileCall& call) { return call.caller.id != kFourthNode; });
  simulation.RunFor(1s);
  simulation.EndStall(stall);
  simulation.RunFor(10s);
}

// The connection of a session at the source's public address.
struct MovedConnection final : MovableSocket, sessions::ClientLink {
  sessions::Attachment MakeAttachment() {
    return {.link = this, .server_address = address + ":445", .is_transferable = false};
  }
  // As the SMB front end does when a socket closes.
  void Close() {
    unlink();
    transfer_id.clear();
    const sessions::SessionPointer session = manager->FindSession(session_id);
    if (session && session->GetAttachment().link != nullptr) manager->AbandonSession(*session);
  }

  bool HasRequest() const override { return has_request; }
  void HandleExport() override {}
  void HandleImport(Daemon& daemon) override {
    manager = &daemon.GetNode().GetSessionManager();
    manager->AttachSession(*manager->FindSession(session_id), MakeAttachment());
  }
  void HandleResumption() override {}
  void HandleReset() override { Close(); }
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void HandleDetached() override { unlink(); }

  sessions::SessionManager* manager = nullptr;
  bool has_request = false;
};

}  // namespace godwit::simulation
