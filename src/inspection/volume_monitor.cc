#include "inspection/volume_monitor.h"

#include <algorithm>
#include <functional>

namespace godwit::inspection {
namespace {

constexpr Duration kMaxWaitTime = 1s;
// A job that has run this long makes its volume's earlier results outdated.
constexpr Duration kBlockedTime = kMaxWaitTime / 2;

std::optional<SpaceUsage> ReadSpaceUsage(FileSystem& file_system,
                                         const identity::VolumeRoot& root) {
  if (!identity::ProbeRoot(file_system, root).value_or(std::nullopt)) return std::nullopt;
  const auto space = file_system.OpenRoot(root.path).and_then([&](Descriptor directory) {
    return file_system.GetSpaceUsage(*ScopedDescriptor(file_system, directory));
  });
  return space ? std::optional(*space) : std::nullopt;
}

}  // namespace

Task<std::vector<VolumeState>> VolumeMonitor::MeasureVolumes() {
  if (!std::exchange(is_refreshing_shares_, true)) tasks_.Spawn(RefreshShares());
  const identity::VolumeRoot cluster_root{.path = cluster_directory_};
  StartProbes(std::nullopt, {cluster_root});
  Timer timer(scheduler_);
  timer.Start(kMaxWaitTime, [this] { progress_.NotifyAll(); });
  // Callers would otherwise queue for the HTTP server's threads while a volume is blocked.
  const auto is_recent = [limit = scheduler_.GetTime() - kMaxWaitTime](const auto& probe) {
    return probe.second > limit;
  };
  while (timer.IsPending() &&
         (is_refreshing_shares_ || std::ranges::any_of(start_times_, is_recent))) {
    co_await progress_.Wait();
  }
  std::vector<VolumeState> states = {GetState(std::nullopt, cluster_root)};
  for (const identity::VolumeRoot& share : shares_)
    states.push_back(GetState(share.file_system_id, share));
  co_return states;
}

Task<> VolumeMonitor::RefreshShares() {
  co_await identities_.GetVolumes().WaitForLatestRecords();
  shares_ = identities_.GetVolumes().GetRoots();
  std::erase_if(shares_, std::mem_fn(&identity::VolumeRoot::IsNested));
  std::map<std::uint32_t, std::vector<identity::VolumeRoot>> shares_by_id;
  for (const identity::VolumeRoot& share : shares_)
    shares_by_id[share.file_system_id].push_back(share);
  for (auto& [id, shares] : shares_by_id) StartProbes(id, std::move(shares));
  is_refreshing_shares_ = false;
  progress_.NotifyAll();
}

void VolumeMonitor::StartProbes(ProbeKey key, std::vector<identity::VolumeRoot> roots) {
  if (!start_times_.contains(key)) tasks_.Spawn(RunProbes(key, std::move(roots)));
}

// The shares of one volume can differ in their quotas, and in whether their directory exists.
Task<> VolumeMonitor::RunProbes(ProbeKey key, std::vector<identity::VolumeRoot> roots) {
  for (const identity::VolumeRoot& root : roots) {
    const Time start_time = start_times_[key] = scheduler_.GetTime();
    const auto space = co_await storage_.Run(
        [&](FileSystem& file_system) { return ReadSpaceUsage(file_system, root); });
    results_[root.share_name] = {
        .latency = scheduler_.GetTime() - start_time, .space = space, .is_unavailable = !space};
  }
  start_times_.erase(key);
  progress_.NotifyAll();
}

VolumeState VolumeMonitor::GetState(ProbeKey key, const identity::VolumeRoot& root) {
  VolumeState state = results_[root.share_name];
  if (const auto running = start_times_.find(key); running != start_times_.end()) {
    const Duration latency = scheduler_.GetTime() - running->second;
    if (latency >= kBlockedTime) state = {.latency = latency};
  }
  state.share = root.share_name;
  state.path = root.path;
  return state;
}

}  // namespace godwit::inspection
