#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "effects/environment.h"
#include "effects/storage.h"
#include "effects/wait_queue.h"
#include "identity/identity_service.h"

namespace godwit::inspection {

struct VolumeState {
  std::string share;  // Empty for the cluster directory.
  std::string path;
  Duration latency{};               // Of the latest probe, or so far if that is still blocked.
  std::optional<SpaceUsage> space;  // Absent if the probe is blocked or has failed.
  bool is_unavailable = false;  // The probe has failed, or found another volume or no directory.
};

// Measures the free space and the response time of the storage below each share, on demand. At most
// one job runs for each file system, however many callers ask and however long it blocks.
class VolumeMonitor {
 public:
  VolumeMonitor(Scheduler& scheduler, Storage& storage, identity::IdentityService& identities,
                std::string cluster_directory)
      : scheduler_(scheduler),
        storage_(storage),
        identities_(identities),
        cluster_directory_(std::move(cluster_directory)),
        progress_(scheduler) {}

  // Completes within about 1 s, also while the storage blocks or this node has no lease.
  Task<std::vector<VolumeState>> MeasureVolumes();

 private:
  using ProbeKey = std::optional<std::uint32_t>;  // A file system ID, or the cluster directory.

  Task<> RefreshShares();
  void StartProbes(ProbeKey key, std::vector<identity::VolumeRoot> roots);
  Task<> RunProbes(ProbeKey key, std::vector<identity::VolumeRoot> roots);
  VolumeState GetState(ProbeKey key, const identity::VolumeRoot& root);

  Scheduler& scheduler_;
  Storage& storage_;
  identity::IdentityService& identities_;
  const std::string cluster_directory_;
  std::vector<identity::VolumeRoot> shares_;
  bool is_refreshing_shares_ = false;
  std::map<ProbeKey, Time> start_times_;        // Of the jobs in progress.
  std::map<std::string, VolumeState> results_;  // By share; "" for the cluster directory.
  WaitQueue progress_;
  TaskScope tasks_;
};

}  // namespace godwit::inspection
