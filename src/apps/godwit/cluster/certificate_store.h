#pragma once

#include <span>
#include <string>

#include "apps/godwit/cluster/layout.h"
#include "apps/godwit/errors.h"

namespace godwit::cli {

// Changes the certificates in a cluster's directory. Each method can be repeated after a failure.
struct CertificateStore {
  using NodeIds = std::span<const NodeId>;

  // Equals a daemon's TLS fingerprint if that has loaded this directory's files for node `id`.
  std::string ComputeFingerprint(NodeId id) const;

  CommandResult RenewCertificates(NodeIds ids) const;

  // The steps that replace the authority. From the first until the last, ca.pem has both.
  CommandResult AddNextAuthority(NodeIds ids) const;
  CommandResult SignWithNextAuthority(NodeIds ids) const;
  CommandResult DropPreviousAuthority(NodeIds ids) const;
  bool IsReplacingAuthority() const;

  ClusterLayout layout;
};

}  // namespace godwit::cli
