#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "apps/godwitd/configuration.h"
#include "inspection/report.h"
#include "inspection/volume_monitor.h"
#include "sessions/share_statistics.h"

// The conditions that both `/health` and `godwit doctor` report.
namespace godwit::daemon {

struct Finding {
  std::string_view health_state;  // Empty for a warning, which leaves the node healthy.
  std::optional<inspection::Problem> problem;  // For `godwit doctor`.
};

void CheckVolumes(const Configuration& configuration,
                  std::span<const inspection::VolumeState> volumes, std::vector<Finding>& findings);

void CheckPublicInterface(const Configuration& configuration, std::vector<Finding>& findings);

void CheckRequests(const Configuration& configuration, const sessions::ShareStatisticsMap& shares,
                   Time now, std::vector<Finding>& findings);

}  // namespace godwit::daemon
