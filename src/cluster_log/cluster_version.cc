#include "cluster_log/cluster_version.h"

namespace godwit::cluster_log {

ClusterVersionRange GetSupportedVersions() {
  return {.min = ClusterVersion{4}, .max = ClusterVersion{4}};
}

}  // namespace godwit::cluster_log
