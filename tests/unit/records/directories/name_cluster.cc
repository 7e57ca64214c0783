#include "unit/records/directories/name_cluster.h"

namespace godwit::names {
namespace {

bool HasPrefix(std::string_view pattern, std::string_view spelling) {
  return spelling.starts_with(pattern);
}

}  // namespace

NameClusterTest::Node::Node(NameClusterTest& cluster, NodeId id, const Options& options)
    : process(cluster.simulation, id),
      records(process.GetEnvironment(), cluster.record_bus.CreateSender(process), {}),
      recovery(process.GetEnvironment(), records, cluster.recovery_bus.CreateSender(process),
               {.evict_member = [](Generation, NodeId) {}, .on_thawed = [](Generation) {}}, {}),
      lease(process.GetEnvironment().scheduler),
      names(process.GetEnvironment(), process.GetStorage(), records, recovery, lease,
            cluster.bus.CreateSender(process), HasPrefix, options) {
  lease.ExtendTo(Time::max());
  names.SetRecallHandler([this](const auto&, const auto&) { ++recall_count; });
  cluster.record_bus.Attach(process, records);
  cluster.recovery_bus.Attach(process, recovery);
  cluster.bus.Attach(process, names);
}

NameClusterTest::NameClusterTest(const Options& options) {
  for (int node = 0; node < kNodeCount; ++node) {
    nodes.emplace_back(*this, static_cast<NodeId>(node), options);
    view.members.push_back(nodes.back().process.GetMember());
  }
  PublishView();
  while (nodes[0].records.GetBuckets().GetMaster(directory.key) != NodeId{0}) ++directory.key.inode;
}

NameClusterTest::~NameClusterTest() {
  for (Node& node : nodes) node.process.Crash();
}

void NameClusterTest::EvictNode(int node, bool has_lease_ended) {
  const Member member = nodes[node].process.GetMember();
  if (std::erase(view.members, member) != 0) view.evicted.push_back(member);
  view.have_evicted_leases_ended = has_lease_ended;
  PublishView();
}

void NameClusterTest::SuspectNode(int node) {
  for (Node& observer : nodes) {
    if (!observer.process.IsRunning()) continue;
    observer.recovery.HandleSuspicion({nodes[node].process.GetMember()});
    observer.recovery.HandleSuspicion({});
  }
  RunUntilIdle();
}

void NameClusterTest::DeclareNodeDead(int node) {
  nodes[node].process.Crash();
  std::erase(view.members, nodes[node].process.GetMember());
  std::erase(view.evicted, nodes[node].process.GetMember());
  PublishView();
}

void NameClusterTest::PublishView() {
  view.generation = Generation{ToInteger(view.generation) + 1};
  view.recovery_master = view.members.front().id;
  for (const Member member : view.members) {
    nodes[ToInteger(member.id)].recovery.HandleView(view);
    nodes[ToInteger(member.id)].recovery.ReportClaims();
  }
  RunUntilIdle();
}

void NameClusterTest::IsolateNode(int node) {
  for (int peer = 0; peer < kNodeCount; ++peer) {
    if (peer == node) continue;
    simulation.GetNetwork().HoldLink(static_cast<NodeId>(node), static_cast<NodeId>(peer));
    simulation.GetNetwork().HoldLink(static_cast<NodeId>(peer), static_cast<NodeId>(node));
  }
}

void NameClusterTest::ReconnectNode(int node) {
  for (int peer = 0; peer < kNodeCount; ++peer) {
    if (peer == node) continue;
    simulation.GetNetwork().ReleaseLink(static_cast<NodeId>(node), static_cast<NodeId>(peer));
    simulation.GetNetwork().ReleaseLink(static_cast<NodeId>(peer), static_cast<NodeId>(node));
  }
  RunUntilIdle();
}

Task<Answer> NameClusterTest::StartLookUp(int node, std::string name, Stamp absence_stamp,
                                          bool requests_hold) {
  const Query query{directory, name, kMaxAge};
  co_return co_await nodes[node].names.LookUpName(query, name, absence_stamp, requests_hold);
}

Task<Answer> NameClusterTest::StartListing(int node) {
  const Query query{directory, "", kMaxAge};
  co_return co_await nodes[node].names.ListNames(query, "", 100, /*is_continuation=*/false);
}

Value NameClusterTest::MakeValue(int node, std::string info) {
  return {std::move(info), "permissions", nodes[node].process.GetEnvironment().scheduler.GetTime()};
}

void NameClusterTest::StoreValue(int node, const std::string& name, Stamp stamp, std::string info) {
  nodes[node].names.StoreEntry(directory, name, stamp, {{name}, MakeValue(node, std::move(info))});
  RunUntilIdle();
}

void NameClusterTest::StoreNames(int node, Stamp stamp,
                                 const std::vector<std::string>& stored_names) {
  std::vector<ScannedName> scanned;
  scanned.reserve(stored_names.size());
  for (const std::string& name : stored_names) scanned.push_back({name, name});
  std::ranges::sort(scanned);
  simulation.RunTask(nodes[node].names.StoreNames(directory, stamp, std::move(scanned)));
  RunUntilIdle();
}

void NameClusterTest::CacheValue(int node, const std::string& name, std::string info) {
  StoreValue(node, name, LookUp(node, name).stamp, std::move(info));
}

void NameClusterTest::CacheNames(int node, const std::vector<std::string>& stored_names) {
  const Answer answer = simulation.RunTask(StartListing(node));
  ASSERT_TRUE(answer.needs_scan);
  StoreNames(node, answer.stamp, stored_names);
}

std::string NameClusterTest::DescribeAnswer(const Answer& answer) {
  if (answer.needs_scan) return "scan";
  if (answer.entries.empty()) return "absent";
  return answer.entries.front().value.value_or(Value{.info = "unknown"}).info;
}

std::string NameClusterTest::GetState(int node, std::string name) {
  RunUntilIdle();
  return DescribeAnswer(LookUp(node, std::move(name)));
}

}  // namespace godwit::names
