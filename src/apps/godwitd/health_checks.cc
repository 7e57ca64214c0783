#include "apps/godwitd/health_checks.h"

#include <fmt/format.h>

#include "platform/host/link_state.h"

namespace godwit::daemon {
namespace {

using inspection::MakeProblem;
using inspection::Problem;

// File systems refuse writes before their last block is used.
constexpr std::uint64_t kMinAvailableByteCount = std::uint64_t{1} << 20;

}  // namespace

void CheckVolumes(const Configuration& configuration,
                  std::span<const inspection::VolumeState> volumes,
                  std::vector<Finding>& findings) {
  const HealthLimits& limits = configuration.health;
  for (const auto& [share, path, latency, space, is_unavailable] : volumes) {
    const std::string name =
        share.empty() ? "the cluster directory" : fmt::format("share {:?}", share);
    const auto add_finding = [&](std::string_view state, const std::string& text, auto remedy) {
      findings.push_back(
          {state, MakeProblem(Problem::STORAGE, configuration.node_id,
                              fmt::format("the volume of {} {}", name, text), remedy)});
    };
    if (latency >= limits.slow_storage_time) {
      add_finding("storage slow",
                  fmt::format("{} {:.0f} ms", space ? "answered after" : "gave no answer within",
                              ToMilliseconds(latency)),
                  "check the storage's load, and this host's connection to it");
    }
    // `godwit doctor` has its own checks of the directories, which name the cause.
    if (is_unavailable) findings.push_back({"storage unavailable"});
    // Some FUSE file systems report no size.
    if (!space || space->total_bytes == 0) continue;
    const double percent =
        100 * static_cast<double>(space->available_bytes) / static_cast<double>(space->total_bytes);
    if (space->available_bytes < kMinAvailableByteCount) {
      add_finding("storage full", "is full", "free some space, or enlarge the volume");
    } else if (percent < static_cast<double>(limits.min_free_space_percent)) {
      add_finding("", fmt::format("has only {:.1f}% free", percent),
                  "free some space, or lower monitoring.min_free_space_percent");
    }
  }
}

void CheckPublicInterface(const Configuration& configuration, std::vector<Finding>& findings) {
  if (configuration.interface_addresses.empty()) return;
  const std::string& name = configuration.interface_addresses.begin()->second.interface_name;
  if (platform::IsInterfaceRunning(name)) return;
  findings.push_back(
      {"interface down",
       MakeProblem(Problem::NODES, configuration.node_id,
                   fmt::format("public_interface={:?} is missing, down or has no carrier", name),
                   "bring it up, or correct the key and restart the node")});
}

void CheckRequests(const Configuration& configuration, const sessions::ShareStatisticsMap& shares,
                   Time now, std::vector<Finding>& findings) {
  for (const auto& [name, statistics] : shares) {
    const std::size_t count = statistics.CountBlockedOperations(now);
    if (count == 0) continue;
    findings.push_back(
        {"requests blocked",
         MakeProblem(
             Problem::NODES, configuration.node_id,
             fmt::format("in share {:?}, request_count={} have been in progress for over {} s",
                         name, count, sessions::ShareStatistics::kBlockedTime / 1s),
             "look for a node that `godwit status` shows as fencing, or for storage that hangs")});
  }
}

}  // namespace godwit::daemon
