#pragma once

#include <deque>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "records/directories/name_service.h"
#include "simulation/peer_bus.h"

namespace godwit::names {

using simulation::Future;
using testing::ElementsAre;

inline constexpr Duration kMaxAge = 10s;

// The name services of four nodes, and one directory whose master is node 0. The test takes the
// roles of membership and of the storage. A name is its own key, unless it gives a spelling.
class NameClusterTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 4;

  struct Node {
    Node(NameClusterTest& cluster, NodeId id, const Options& options);

    simulation::Process process;
    records::RecordManager records;
    recovery::Recovery recovery;
    membership::NodeLease lease;
    NameService names;
    int recall_count = 0;
  };

  explicit NameClusterTest(const Options& options = {});
  ~NameClusterTest() override;

  // Gives the other nodes a view in which `node` is evicted, or declared dead.
  void EvictNode(int node, bool has_lease_ended = false);
  void SuspectNode(int node);
  void DeclareNodeDead(int node);
  void PublishView();
  // Delays, or resumes, all messages from and to `node`.
  void IsolateNode(int node);
  void ReconnectNode(int node);
  void RunUntilIdle() { simulation.RunFor(10ms); }

  Task<Answer> StartLookUp(int node, std::string name, Stamp absence_stamp = {},
                           bool requests_hold = false);
  Answer LookUp(int node, std::string name, Stamp absence_stamp = {}, bool requests_hold = false) {
    return simulation.RunTask(StartLookUp(node, std::move(name), absence_stamp, requests_hold));
  }
  Task<Answer> StartListing(int node);
  Task<Claim> StartClaim(int node, const std::string& name, bool recalls_holds = false) {
    return nodes[node].names.ClaimEntry(directory, name, name, recalls_holds);
  }
  Claim ClaimEntry(int node, const std::string& name) {
    return simulation.RunTask(StartClaim(node, name));
  }

  Value MakeValue(int node, std::string info);
  void StoreValue(int node, const std::string& name, Stamp stamp, std::string info);
  void StoreNames(int node, Stamp stamp, const std::vector<std::string>& stored_names);
  void CacheValue(int node, const std::string& name, std::string info);
  void CacheNames(int node, const std::vector<std::string>& stored_names);
  // Returns the cached info, or "unknown", "absent" or "scan".
  static std::string DescribeAnswer(const Answer& answer);
  std::string GetState(int node, std::string name);

  simulation::Simulation simulation;
  simulation::PeerBus<records::wire::RecordMessage> record_bus{simulation};
  simulation::PeerBus<recovery::wire::RecoveryMessage> recovery_bus{simulation};
  simulation::PeerBus<wire::NamesMessage> bus{simulation};
  std::deque<Node> nodes;
  cluster_log::View view;
  DirectoryId directory;
};

}  // namespace godwit::names
