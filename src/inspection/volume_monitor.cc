#include "inspection/volume_monitor.h"

#include <algorithm>

namespace godwit::inspection {
namespace {

constexpr Duration kMaxWaitTime = 1s;

}  // namespace

Task<std::vector<VolumeState>> VolumeMonitor::MeasureVolumes() {
  if (!std::exchange(is_refreshing_shares_, true)) tasks_.Spawn(RefreshShares());
  StartProbe(std::nullopt, cluster_directory_);
  Timer timer(scheduler_);
  timer.Start(kMaxWaitTime, [this] { progress_.NotifyAll(); });
  const auto is_running = [](const auto& entry) { return entry.second.start_time.has_value(); };
  while (timer.IsPending() && (is_refreshing_shares_ || std::ranges::any_of(probes_, is_running))) {
    co_await progress_.Wait();
  }
  std::vector<VolumeState> states = {GetState(std::nullopt, "", cluster_directory_)};
  for (const proto::ShareEntry& share : shares_) {
    states.push_back(GetState(share.file_system_id(), share.name(), share.path()));
  }
  co_return states;
}

Task<> VolumeMonitor::RefreshShares() {
  shares_ = co_await identities_.ListShares();
  for (const proto::ShareEntry& share : shares_) StartProbe(share.file_system_id(), share.path());
  is_refreshing_shares_ = false;
  progress_.NotifyAll();
}

void VolumeMonitor::StartProbe(std::optional<std::uint32_t> file_system_id,
                               const std::string& path) {
  Probe& probe = probes_[file_system_id];
  if (probe.start_time) return;
  probe.start_time = scheduler_.GetTime();
  tasks_.Spawn(RunProbe(probe, path));
}

Task<> VolumeMonitor::RunProbe(Probe& probe, std::string path) {
  const auto space = co_await storage_.Run([&](FileSystem& file_system) {
    return file_system.OpenRoot(path).and_then([&](Descriptor directory) {
      return file_system.GetSpaceUsage(*ScopedDescriptor(file_system, directory));
    });
  });
  probe.result = {.latency = scheduler_.GetTime() - *std::exchange(probe.start_time, std::nullopt)};
  if (space) {
    probe.result.space = *space;
  } else {
    probe.result.error = space.error();
  }
  progress_.NotifyAll();
}

VolumeState VolumeMonitor::GetState(std::optional<std::uint32_t> file_system_id,
                                    const std::string& share, const std::string& path) {
  const Probe& probe = probes_[file_system_id];
  VolumeState state = probe.result;
  if (probe.start_time) state = {.latency = scheduler_.GetTime() - *probe.start_time};
  state.share = share;
  state.path = path;
  return state;
}

}  // namespace godwit::inspection
