// Runs the fault tests' TreeClient and its checker in the simulator.

#include <map>

#include "fault/checker/tree_rules.h"
#include "fault/recorder/native_codec.h"
#include "fault/recorder/tree_client.h"
#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr const char* kGuardPath = "trees/guard";
constexpr std::uint32_t kTreeCount = 10;

class MemoryHistory final : public fault::HistoryWriter {
 public:
  fault::OperationIndex AppendOperation(fault::Operation operation) override {
    operations.push_back(operation);
    return static_cast<fault::OperationIndex>(operations.size() - 1);
  }
  fault::Operation& GetOperation(fault::OperationIndex index) override { return operations[index]; }

  std::deque<fault::Operation> operations;
};

class SimulatedSession final : public fault::ProtocolSession {
 public:
  explicit SimulatedSession(ClientSession& session) : session_(session) {}

  Task<fault::Answer> SendRequest(fault::Request request) override {
    // The session has its connection already.
    if (request.operation.kind == fault::OperationKind::kConnect) co_return {Status::kSuccess};
    co_return fault::DecodeAnswer(
        request.operation,
        co_await session_.Call(fault::EncodeRequest(request, kShareName, ClientSession::kTreeId)));
  }

 private:
  ClientSession& session_;
};

class TreeWorkload final : public Workload {
 public:
  explicit TreeWorkload(Cluster& cluster)
      : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()) {
    Volume& volume = cluster.GetSimulation().GetVolume();
    volume.WriteFile(GetStoragePath(kGuardPath), "");
    for (std::uint32_t number = 0; number < kTreeCount; ++number) {
      volume.CreateDirectories(
          GetStoragePath(data_set_.GetDirectory({fault::ObjectType::kTree, number})));
    }
  }

  Task<> RunIteration(ClientSession& session) override {
    if (random_.DrawBool(0.5)) {
      co_return co_await RunClient(session, &fault::TreeClient::ObserveEntries);
    }
    auto guard = co_await session.Open({.path = kGuardPath});
    if (!guard) co_return;
    if (co_await session.Lock(*guard, {.length = 1, .timeout = kNever}) == Status::kSuccess) {
      co_await RunClient(session, &fault::TreeClient::ChangeEntries);
    }
    std::ignore = co_await session.Close(*guard);
  }

  Task<> CheckFinalState(ClientSession& session) override {
    co_await RunClient(session, &fault::TreeClient::ListAllDirectories);
    const std::vector operations(history_.operations.begin(), history_.operations.end());
    std::map<fault::Object, std::vector<fault::OperationIndex>> trees;
    for (fault::OperationIndex index = 0; index < operations.size(); ++index) {
      trees[operations[index].object].push_back(index);
    }
    trees.erase(fault::Object{});
    const auto get_release_time = [this](const fault::Operation& operation) {
      return Time(session_histories_.at(operation.connect_index)->release_time);
    };
    const auto get_unlink_deadline = [this](const fault::Operation& deletion, Time /*close_time*/) {
      return Time(cluster_.GetShareFaults().FindRemovalTime(
          GetStoragePath(data_set_.GetRequestPath(deletion)),
          deletion.send_time.time_since_epoch()));
    };
    const fault::TreeFaults faults{get_release_time, get_unlink_deadline};
    fault::Report report;
    for (const auto& [tree, indices] : trees) {
      fault::CheckTree(operations, indices, faults, report);
    }
    for (const fault::Operation& operation : operations) {
      if (!report.violations.empty()) cluster_.GetLogger().info(DescribeOperation(operation));
    }
    for (const auto& [rule, violations] : report.violations) {
      cluster_.ReportViolation(fmt::format("{}: {}", rule, violations.examples.front()));
    }
  }

 private:
  Task<> RunClient(ClientSession& session, Task<> (fault::TreeClient::*run_requests)()) {
    // A power loss of the storage can undo changes of attributes, so clients then continue in
    // another tree.
    const fault::Object tree{fault::ObjectType::kTree, cluster_.GetStoragePowerLossCount()};
    if (tree.number >= kTreeCount) co_return;
    const fault::RecorderContext context{
        session.GetScheduler(), history_, data_set_,
        [&session](auto, auto) { return std::make_unique<SimulatedSession>(session); }};
    fault::RecordingSession recorder(context, fault::Protocol::kNative, std::nullopt);
    const auto connection = co_await recorder.SendRequest({.kind = fault::OperationKind::kConnect});
    session_histories_[connection->index] = &session.GetConnection().GetHistory();
    fault::TreeClient client(recorder, tree, random_.DrawBits(),
                             cluster_.GetScenario().max_think_time / 2);
    co_await (client.*run_requests)();
  }

  Cluster& cluster_;
  Random& random_;
  const fault::DataSet data_set_{.directory = "trees"};
  MemoryHistory history_;
  std::map<fault::OperationIndex, const SessionHistory*> session_histories_;  // By kConnect.
};

}  // namespace

std::unique_ptr<Workload> CreateTreeWorkload(Cluster& cluster) {
  return std::make_unique<TreeWorkload>(cluster);
}

}  // namespace godwit::simulation
