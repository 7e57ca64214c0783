#include "apps/godwit/cluster/node_processes.h"

#include <algorithm>
#include <thread>

#include <fcntl.h>
#include <fmt/format.h>

#include "apps/godwit/cluster/supervisor.h"
#include "apps/godwit/cluster_status.h"
#include "apps/godwit/local_file.h"
#include "platform/runtime/clock.h"

namespace godwit::cli {
namespace {

using Path = std::filesystem::path;

constexpr Duration kStartTimeout = 60s;  // Without any further node becoming ready.
constexpr Duration kQueryTimeout = 2s;
constexpr Duration kProcessPollInterval = 20ms;

// Returns the last complete lines, each preceded by a newline.
std::string ReadLogTail(const Path& path) {
  constexpr off_t kTailSize = 1000;
  const platform::UniqueDescriptor log(open(path.c_str(), O_RDONLY));
  const bool is_truncated = lseek(*log, -kTailSize, SEEK_END) > 0;
  std::string tail;
  if (!ReadBytes(*log, kTailSize, tail, path)) return {};
  if (tail.ends_with('\n')) tail.pop_back();
  return "\n" + tail.substr(is_truncated ? tail.find('\n') + 1 : 0);
}

class NodeStarter {
 public:
  NodeStarter(const ClusterLayout& layout, std::vector<NodeId> ids)
      : layout_(layout), ids_(std::move(ids)) {}

  CommandResult StartNodes() {
    const auto configuration = client::ReadConfiguration(layout_.GetClientConfiguration());
    if (!configuration) return FailUsage(configuration.error());
    CommandResult result;
    for (const NodeId id : ids_) {
      if (result) result = WaitUntilReady(*configuration, id);
    }
    if (!result) std::ignore = StopNodes(layout_, started_ids_);
    return result;
  }

 private:
  CommandResult WaitUntilReady(const client::Configuration& configuration, NodeId id) {
    const Time deadline = platform::ReadBootClock() + kStartTimeout;
    while (true) {
      // Repeated, because the supervisor of a node that was just killed may still be exiting.
      if (auto started = StartMissingSupervisors(); !started) return started;
      const auto status = QueryClusterStatus(configuration, id, kQueryTimeout);
      if (status && AreAllStarted(*status) && DoOtherNodesAgree(configuration, *status)) return {};
      if (!status && IsNodeExcluded(configuration, id)) return {};
      if (platform::ReadBootClock() > deadline) {
        return FailWithLog(
            id, fmt::format("is not ready after {} s ({})", kStartTimeout / 1s,
                            status ? "a node is not active" : DescribeError(status.error())));
      }
      std::this_thread::sleep_for(kProcessPollInterval);
    }
  }

  CommandResult StartMissingSupervisors() {
    for (const NodeId id : ids_) {
      const auto supervisor = FindSupervisor(layout_.GetSupervisorLock(id));
      if (!supervisor) return Fail(supervisor.error());
      if (supervisor->IsOpen()) continue;
      if (std::ranges::count(started_ids_, id) > 0) return FailWithLog(id, "exited");
      auto started = StartSupervisor(
          {.command = {GetDaemonPath(), "--config", layout_.GetNodeConfiguration(id)},
           .lock_path = layout_.GetSupervisorLock(id),
           .log_path = layout_.GetNodeLog(id),
           .should_restart = !exists(layout_.GetNoRestartMarker())});
      if (!started) return started;
      started_ids_.push_back(id);
    }
    return {};
  }

  bool AreAllStarted(const proto::ClusterStatusResponse& status) const {
    return std::ranges::all_of(ids_, [&](NodeId id) {
      const std::string state = GetNodeState(status, ToInteger(id));
      return state == "active" || state == "drained" || state == "unhealthy" || IsExcluded(state);
    });
  }

  static bool IsNodeExcluded(const client::Configuration& configuration, NodeId id) {
    const auto status = QueryClusterStatus(configuration, std::nullopt, kQueryTimeout);
    return status && IsExcluded(GetNodeState(*status, ToInteger(id)));
  }

  // They learn of a new member from its next heartbeat. One that does not answer is ignored.
  bool DoOtherNodesAgree(const client::Configuration& configuration,
                         const proto::ClusterStatusResponse& status) const {
    return std::ranges::all_of(status.nodes(), [&](const auto& node) {
      const auto id = static_cast<NodeId>(node.id());
      if (node.state() != "active" || std::ranges::binary_search(ids_, id)) return true;
      const auto other_status = QueryClusterStatus(configuration, id, kQueryTimeout);
      return !other_status || AreAllStarted(*other_status);
    });
  }

  CommandResult FailWithLog(NodeId id, std::string_view problem) const {
    const Path log = layout_.GetNodeLog(id);
    return FailLocally(
        fmt::format("node {} {}; {:?} ends with:{}", id, problem, log.string(), ReadLogTail(log)));
  }

  const ClusterLayout& layout_;
  std::vector<NodeId> ids_;  // Sorted.
  std::vector<NodeId> started_ids_;
};

}  // namespace

Path GetDaemonPath() {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename("godwitd");
}

CommandResult StartNodes(const ClusterLayout& layout, const std::vector<NodeId>& ids) {
  return NodeStarter(layout, ids).StartNodes();
}

CommandResult StopNodes(const ClusterLayout& layout, const std::vector<NodeId>& ids) {
  std::vector<Path> lock_paths(ids.size());
  std::ranges::transform(ids, lock_paths.begin(),
                         [&](NodeId id) { return layout.GetSupervisorLock(id); });
  return StopSupervisors(lock_paths);
}

}  // namespace godwit::cli
