#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/ids.h"
#include "platform/tls/certificates.h"

namespace godwit::cli {

inline constexpr char kAuthorityCertificate[] = "tls/ca.pem";  // Relative to the layout's root.

// Relative to a node's directory.
inline constexpr char kCaFile[] = "ca.pem";
inline constexpr char kCertificateFile[] = "node.pem";
inline constexpr char kKeyFile[] = "node.key";

// The paths in the directory that `godwit cluster` manages; see docs/cli.md.
struct ClusterLayout {
  using Path = std::filesystem::path;

  Path GetClientConfiguration() const { return root / "client.toml"; }
  Path GetNodeDirectory(NodeId id) const { return root / "nodes" / std::to_string(ToInteger(id)); }
  Path GetNodeConfiguration(NodeId id) const { return GetNodeDirectory(id) / "godwitd.toml"; }
  platform::CertificateFiles GetAuthority() const {
    return {root / kAuthorityCertificate, root / "tls/ca.key"};
  }
  Path GetNodeAuthority(NodeId id) const { return GetNodeDirectory(id) / kCaFile; }
  platform::CertificateFiles GetNodeCertificate(NodeId id) const {
    return {GetNodeDirectory(id) / kCertificateFile, GetNodeDirectory(id) / kKeyFile};
  }
  Path GetNodeLog(NodeId id) const { return GetNodeDirectory(id) / "godwitd.log"; }
  Path GetSupervisorLock(NodeId id) const { return GetNodeDirectory(id) / "supervisor.lock"; }
  // While this file exists, `start-node` behaves as the latest `start --no-restart` did.
  Path GetNoRestartMarker() const { return root / "no-restart"; }

  // Returns the nodes that have a configuration file.
  std::vector<NodeId> ListNodes() const {
    std::vector<NodeId> ids;
    while (exists(GetNodeConfiguration(static_cast<NodeId>(ids.size())))) {
      ids.push_back(static_cast<NodeId>(ids.size()));
    }
    return ids;
  }

  Path root;  // Absolute.
};

}  // namespace godwit::cli
