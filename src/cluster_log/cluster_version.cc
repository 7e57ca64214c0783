#include "cluster_log/cluster_version.h"

namespace godwit::cluster_log {

ClusterVersionRange GetSupportedVersions() {
  return {.min = kRelease04Version, .max = kRelease05Version};
}

}  // namespace godwit::cluster_log
