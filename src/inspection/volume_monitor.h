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
  std::errc error{};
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
  struct Probe {
    std::optional<Time> start_time;  // Of the job in progress.
    VolumeState result;
  };

  Task<> RefreshShares();
  void StartProbe(std::optional<std::uint32_t> file_system_id, const std::string& path);
  Task<> RunProbe(Probe& probe, std::string path);
  VolumeState GetState(std::optional<std::uint32_t> file_system_id, const std::string& share,
                       const std::string& path);

  Scheduler& scheduler_;
  Storage& storage_;
  identity::IdentityService& identities_;
  const std::string cluster_directory_;
  std::vector<proto::ShareEntry> shares_;
  bool is_refreshing_shares_ = false;
  // By file system ID; the cluster directory has none.
  std::map<std::optional<std::uint32_t>, Probe> probes_;
  WaitQueue progress_;
  TaskScope tasks_;
};

}  // namespace godwit::inspection
