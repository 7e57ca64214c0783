#pragma once

#include <string>
#include <vector>

#include "apps/godwitd/configuration.h"
#include "platform/tls/tls_context.h"

namespace godwit::daemon {

// The contents of the private files that a configuration names.
struct NodeCredentials {
  // Each loop has its own context, so that a stuck record loop holds none of the other's locks.
  platform::TlsContext control_tls;
  platform::TlsContext peer_tls;
  platform::TlsContext server_tls;
  std::vector<std::string> cluster_secrets;  // The current one, and at most one other.
  std::string bootstrap_password;            // Empty without a [bootstrap] table.
  std::string tls_fingerprint;
};

Result<NodeCredentials, std::string> LoadNodeCredentials(const Configuration& configuration);

// Also fails if the node's own authority does not accept its certificate. A start does not check
// that, because a host's clock can be wrong at boot, and the daemon is not restarted after a
// refusal.
Result<NodeCredentials, std::string> LoadVerifiedNodeCredentials(
    const Configuration& configuration);

}  // namespace godwit::daemon
