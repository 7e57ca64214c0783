#pragma once

#include <map>
#include <string>

#include "identity/registry.h"

namespace godwit::identity {

// The first administrator and shares of a new cluster.
struct Bootstrap {
  std::string administrator;
  std::string password;
  std::map<std::string, std::string> shares;  // Names and directories.
};

// Creates them, unless the cluster has been bootstrapped. The administrator gets the daemon's own
// UID, and is on each share's write list.
Task<RequestResult<>> BootstrapCluster(const Dependencies& dependencies, Registry& registry,
                                       const Bootstrap& bootstrap);

}  // namespace godwit::identity
